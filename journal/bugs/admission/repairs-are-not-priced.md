# On bursty links, a quiet mesh spent up to five times its price

**How it showed.** Of 174 [drawn workloads](../../checks/drawn-workloads.md), three with bursts of half a second were admitted and lasted 128 to 162 days. One with bursts of 3 s, which were known, was priced at 0.09 mW and drew 0.48.

**Found by.** The drawn workloads, once they had bursty links.

**Cause.** Brief bursts were not priced at all, and long ones only for each wave. But where bursts are known, waves are acknowledged, and failures bring polls, enrolments and orders. That hardly depends on how much is sent. Where brief bursts had shown by the end of the warm-up, the hottest radio drew 1.25 to 2.9 times its price.

**Fix.** The allowance for orders is six times as large once bursts have shown, and twelve times in wearing air, for every node that sends at all. A new query is judged again when they first show. Both figures were fitted to these workloads, and then tried on fresh ones. One of those, 6048, still lasted only 175 days, as its waves themselves cost more. So on sound links with bursts, a wave is priced three times.

**Test.** `tests/planner/test_drawn_workloads.py::test_a_quiet_mesh_is_priced_for_the_repairs_that_bursts_of_loss_take`

**Cost.** On small batteries or a slow radio, bursty links refuse even a light query. One node's report of a burst is enough in a small mesh, for four minutes, and a passing fault can cause that. An operator can override it.

**Tried and failed.** The survey cannot tell brief bursts from lopsided links. Where none has shown yet, they are still not priced: such meshes drew 0.55 to 1.85 times their price.

**Partly undone, and open.** One node's report no longer counts, and brief bursts no longer have a query judged again, since [a passing fault cost admitted queries](one-spell-refuses-an-admitted-query.md). Workload 5059 is an expected failure.

**Since then,** [bursts that last](lasting-bursts-are-not-priced.md) are told from a fault, and 5059 holds.
