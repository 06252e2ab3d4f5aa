# A join was admitted whose rows overflowed in the very burst that the scenario declared

**How it showed.** The README's join, in ten-minute windows over 8 gauges and 8 probes, had 4.6 million rows once the
gauges sampled 20 times faster. The storm's window could not be answered.

**Found by.** The audit of `fc189c9`.

**Cause.** The base's budget counted each table's readings at the usual rate. It also let a narrow listing have more
rows than a window may.

**Fix.** `query/answers/counting.py` counts each join again with the worst cluster of one table in its burst, on both
sides of a join of that table with itself. That cluster is taken to be the first to pass the filters. Rows are priced by
the share of pairs that history shows matching, and at four columns at least.

**Test.** `tests/base/catalog/test_budget.py::test_a_join_whose_rows_would_overflow_in_the_declared_burst_is_refused`

**Cost.** Such a join needs a shorter window. Pricing a query over a table that can burst takes two more calls of the
sandbox for each join. Three clusters that burst at once can still overflow a window, which is then reported as incomplete
with the reason.

**Independent check.** Small seed 5224 is now refused a five-minute join of gauges with each other. That is right: with no
history all its pairs may match, and in the declared burst they make over 4 million rows. Its own storm makes 286,000, so
`meshjoin swarm` fails that seed. Two clusters at once overflowed, and are
[now priced](second-cluster-overflows.md).
