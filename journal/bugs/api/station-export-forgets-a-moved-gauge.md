# A station's export had another station's rain

**How it showed.** After gauge 2 was moved from Weir to Mill, Mill's export of an earlier span had Weir's readings, and Weir's was refused.

**Found by.** An independent test of the released programs.

**Cause.** The route turned a name into node ids once, by the present fleet.

**Fix.** The export looks for the name in each version of the fleet, among the nodes then in it. A name is refused only if no node of that table has ever had it.

**Test.** `tests/serve/test_export_changes.py`: `test_a_stations_readings_are_those_of_the_gauge_that_was_there`

**Cost.** What a node logged before it was added, or after it was retired, is no longer in its station's export. It is still in the node's, and in the table's.
