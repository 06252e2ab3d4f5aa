# Probes that one query kept awake sent their readings for another, and admission took them to sleep

**How it showed.** A [drawn workload](../../checks/drawn-workloads.md) on 900 nodes had a total over a join with no filter, and a
listing that filters only the gauges. It was priced at 277 days, and lasted 111, or 124 with no rain.

**Found by.** The drawn workloads of the tests.

**Cause.** Each query was priced by itself for who is awake. But a node that is awake serves every query.

**Fix.** A source that leads in any query counts as awake in all. That workload is now priced at 98 days.

**Test.**
`tests/planner/test_drawn_workloads.py::test_probes_that_one_query_keeps_awake_are_priced_for_what_they_send_to_another`

**Cost.** None for the scenarios and presets that were priced again. A follower that is only woken by another query's
weather is still not counted for this one.

**Independent check.** The change was only read, and no flaw was seen. No other workload was run.
