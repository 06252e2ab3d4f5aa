# Two mends for lateness had the neighbours of a dead relay try it until they missed the season

**How it showed.** One relay of a line died for good. The node behind it lasted 164 days, where it had lasted 294. In another mesh the relay before it lasted 141, where it had lasted 295.

**Found by.** An independent tester of the mends for [stranded batches](../lateness/stranded-batches.md) and [spells](../lateness/reachable-sources-named-late.md).

**Cause.** Both took every failure for a spell. A node with a parked copy tried its neighbour every 8 s for ever, as the count that doubled its pause stops at 8.
And a verdict lasts for one round, so in each the base sent a district's requests through the dead relay, where it had sent one probe.

**Fix.** After two minutes a failure is no spell. The node's pause is then half of the time that it has waited, and the base sends only the probe. Those meshes now last 213 and 259 days.

**Test.** `tests/stories/test_stranded_waves.py::test_a_relay_that_is_dead_for_good_is_not_tried_at_the_cost_of_its_neighbours_season`, and the one after it

**Cost.** When such a relay returns, the district behind it takes one more round trip, as it did before those mends.
