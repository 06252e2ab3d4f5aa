# A query was admitted whose window failed when three clusters burst at once

**How it showed.** Three villages made 4.9 million rows between them, and a window may have four.

**Found by.** It was left open by [an earlier fix](second-cluster-overflows.md).

**Cause.** Nothing says how many clusters can burst, and admission supposed two.

**Fix.** One cluster's burst must fit the budgets, as before. A window is now also counted with every sensor in its burst, and that need only stay within the limits at which a window fails.
The filters count for the share that passed on history's wettest day. A running query that an earlier release priced lower holds up no change of the fleet, nor a new table that leaves it no dearer.

**Test.** `tests/base/catalog/test_budget.py`: `test_a_join_whose_rows_would_overflow_if_three_clusters_burst_at_once_is_refused` and `test_each_limit_of_a_window_holds_though_every_sensor_bursts`. `tests/base/catalog/test_dearer_prices.py`.
`test_only_one_cluster_is_taken_to_burst_at_a_time` wanted ten villages admitted that can make 11.5 million rows. Its successor wants them refused, and admitted at half the window.

**Cost.** Long joins of a table with a large `burst` may need a shorter window. None of the 131 saved trials loses a query: the nearest takes 83% of a limit. The 40 queries on 900 nodes take under 20% with every gauge at 20 times its rate.
The nodes' queues and the air are still priced for one cluster, so more can make a window late.

**Tried and failed.** Pricing the air with every wet gauge in its burst refuses the five queries of a cloudburst on 900 nodes: 82 gauges would need 39.5 s of each round of 30. So that stays open as `many-clusters-fill-the-air`, which an independent check found unlisted.
Four clusters of twelve gauges on one road were admitted, and had no late window at 15 times their rate, four at 20 and five at 23 (`tests/planner/test_prices.py::test_so_are_the_bursts_of_four_clusters_at_once`).

A second attempt held a burst of every source to a looser limit, as is done for the base's budgets. No limit tells the late from those that must be admitted:

| | one cluster's price, in s of a round of 30 | every source's | late windows, if all burst |
|---|---|---|---|
| two clusters at 35 times their rate; three at 23; four at 15 | 23; 24; 26 | 25; 30; 34 | none |
| three at 28; four at 17, 20 and 23 | 26; 27 to 30 | 34; 36 to 42 | 3; 2 to 5 |
| the brief's cloudburst on 900 nodes, with 32 KB and with 8 | 25; 29 | 71; 75 | not run |
| the saved trials of 900 nodes that have bursts | 15 to 36 | 23 to 88 | not run |

Counting only the sources that send in history's worst weather leaves those cloudbursts at 35 and 67. `burst` is said of a whole table, so admission is given the same for a storm over one cluster as for one over all.
To tell them apart, a deployment would have to say how many clusters can burst at once.
