# The fleet took more sensor tables than a packet can name

**How it showed.** 300 tables were added, where the wire allows 64.

**Found by.** An independent check of the operator's tools.

**Cause.** Only a scenario's manifest was held to the limit.

**Fix.** So is a change of the fleet.

**Test.** `tests/serve/test_fleet_repeats.py::test_no_more_tables_are_added_than_a_packet_can_name`

**Cost.** None.
