# Queries kept their price for steady links, though bursts of loss had shown before their first window

**How it showed.** Of 180 [drawn workloads](../../checks/drawn-workloads.md), three with bursts of half a second lasted 141 to 164 days, as 5059 lasted 128. In each the air had been harsh since the first half of the warm-up.
And where bursts of 3 s began in a silent mesh, its first query ran on in seven runs of eight.

**Found by.** It was left open by [an undone price](repairs-are-not-priced.md), and by [the fix for silence](silence-passes-for-calm.md).

**Cause.** One passing fault makes the air harsh too, so a second judgement counted only wearing air. To find that, the base threw away the first minute's news, and the rest came too late.

**Fix.** A fault's news comes at one time. So bursts are `LASTING` once as many nodes as it takes to make the air harsh have met one over a minute later. New queries are then judged again, at the price of repairs.
The first minute's news then counts too: the air is wearing if half of the sources have met a burst in two minutes. Wearing air that showed while no source spoke is no longer forgotten when they begin (8156).

**Test.** `tests/planner/test_drawn_workloads.py::test_so_is_one_whose_bursts_show_only_after_its_query_is_admitted`, and in `tests/base/test_silence.py`, `test_the_first_query_is_refused_for_bursts_that_began_while_the_mesh_was_silent`. For the reverse, `test_nor_does_the_sleep_of_a_few_relays`.

**Cost.** Two faults that come over a minute apart, before a query's first window, count as bursts. On 900 nodes, 40 queries are priced at 0.87 of 1.06 mW in lasting bursts, and at 1.12 if they all share one region.

**Still open.** Bursts that begin or first show after a query's first window stop nothing, since the base never ends a query that has reported (`bursts-show-too-late`).
And a query that is submitted while the air is harsh is priced for repairs, though one fault may have done that (`passing-fault-delays-a-query`). Its refusal now says to try again in five minutes.

**Tried and failed.** Not built: to admit that query, and judge it again if the bursts last. A query that seldom speaks would have its first window before they showed, and a wrong admission is worse than a wait.
