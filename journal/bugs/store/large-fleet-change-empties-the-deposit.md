# One large change of the fleet took all others from the gateways

**How it showed.** A node was moved, and 2,000 were then added at once. A restored base did not get the move back.

**Found by.** Reading. The test then showed it.

**Cause.** A deposit leaves out the earliest changes until the rest fit in 32 KB. A change that is larger by itself was left out only after all before it.

**Fix.** Such a change is left out by itself.

**Test.** `tests/service/test_lost_fleet.py::test_a_change_that_no_deposit_can_hold_does_not_take_the_others_with_it`

**Cost.** Each change is compressed once more for each receipt. The large change itself still does not come back, which is part of `lost-store-loses-changes`.

**Tried and failed.** Nothing.
