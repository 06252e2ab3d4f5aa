# A lost move undid a later move back

**How it showed.** On a restored base a gauge was moved back to where the backup had it. That changed nothing, so the lost move won when the gateway connected.

**Found by.** An independent check of the fixes.

**Cause.** Only what differed from the store counted as a later word.

**Fix.** The store notes when each node was last given a place, even its own.

**Test.** `tests/service/test_lost_fleet.py::test_a_move_back_overrules_it_though_the_store_has_the_node_there`

**Cost.** A move that changes nothing is a commit.

**Tried and failed.** A node that replaces the gauge meanwhile still gets the old place (`replacement-misses-a-lost-move`). A change does not record who replaced whom, and no fix was tried.
