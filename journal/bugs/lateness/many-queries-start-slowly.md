# A base with 400 queries took 31 s to start

**How it showed.** After the restart in [a run of 6,000 processes](../../decisions/bounded-turns.md), on a busy machine, 60 reports reached the client up to 2.6 s late, and 28 named reachable nodes.

**Found by.** That run.

**Cause.** Every text is planned again before the first turn. On 1,200 nodes that was 70% of a start, mostly in round trips to the sandbox.

**Fix.** None, but that the start no longer puts the deadlines off. Plans could be kept in the store, or be made as they are needed. Neither was tried. A standby has them ready.

**Test.** `tests/stories/test_open_issues.py::test_a_base_that_starts_takes_its_first_turn_before_it_has_planned_every_query_again`, expected to fail.
