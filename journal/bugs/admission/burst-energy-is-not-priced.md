# Gauges that burst whenever it rained emptied a relay within the season

**How it showed.** It rained for half of the history and half of the run, the gauges sampled 20 times faster when it
did, and the admitted query did not last the season.

**Found by.** The audit of `fc189c9`.

**Cause.** The energy forecast took every sensor at its usual rate.

**Fix.** For each table that can burst, the cluster with most to carry home is priced at its burst in every round in
which history has it send readings.

**Test.** `tests/planner/test_prices.py::test_a_cluster_that_bursts_whenever_it_rains_is_priced_in_full`

**Cost.** A query with no filter pays for a cluster that bursts all season. Several clusters that burst as often are
still not priced.

**Independent check.** No [drawn workload](../../checks/drawn-workloads.md) emptied a battery by uneven samples or bursts.
