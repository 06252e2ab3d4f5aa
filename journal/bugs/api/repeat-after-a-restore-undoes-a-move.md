# A repeated change of the fleet undid a later one, after a restore or an upgrade

**How it showed.** A gauge was retired and another moved, and the move was then corrected. After a restore, a gateway gave both changes back. The first was sent again, and undid the correction.

**Found by.** An independent check of recent fixes.

**Cause.** [A fix](new-fleet-change-passes-for-a-repeat.md) knew a repeat only by a digest of its steps, which neither a deposit nor an earlier release's store has.

**Fix.** A change with no digest is known by its effect, as before that fix.

**Test.** `tests/serve/test_fleet_repeats.py::test_a_change_that_has_come_back_from_a_gateway_is_known_by_its_effect`

**Cost.** For such a change alone, other steps that add the same node with the same effect pass for its repeat.
