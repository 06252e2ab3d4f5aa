# A rolling join that is seldom due was priced at a third of what it drew

**How it showed.** On 900 nodes, the `DISTINCT` pairs within 300 m in every two minutes (the first query of drawn workload 942) were priced at 0.054 mW with all margins. Over an hour, the hottest radio drew 0.167.

**Found by.** [The study of the prices](../../decisions/energy-prices.md).

**Cause.** Rolling flags were priced at 0.2 bits for a source, as only their changes travel. But a link forgets a window after three rounds, so these go in full. And a source's pairs were priced as one flag, however many it had.
That was inferred from the code, and from which queries drew more than their price. The frames were not decoded.

**Fix.** Where the window is forgotten, the forecast adds 4 bits for each source that passes, and 7 for each pair, all the way to the base. Both were fitted to these runs, and no others were tried. The draw is over 40 minutes, after the first ten, except in the first row.

| nodes | result | window | drew, in mW | price before | price now |
|---|---|---|---|---|---|
| 900 | pairs | 120 s | 0.167 | 0.054 | 0.343 |
| 300 | pairs | 120 s | 0.077 | 0.052 | 0.106 |
| 100 | pairs | 120 s | 0.029 | 0.051 | 0.060 |
| 300 | pairs, filtered | 180 s | 0.055 | 0.049 | 0.070 |
| 300 | pairs | 300 s | 0.044 | 0.048 | 0.061 |
| 900 | flags | 120 s | 0.051 | 0.052 | 0.062 |
| 600 | flags | 120 s | 0.039 | 0.052 | 0.065 |
| 900 | totals | 120 s | 0.053 | 0.055 | 0.074 |
| 300 | totals | 120 s | 0.050 | 0.053 | 0.055 |

**Test.** `tests/planner/test_drawn_workloads.py::test_a_rolling_join_that_is_seldom_due_is_priced_for_sending_every_pair`.

**Cost.** On 900 nodes such pairs are priced at twice their draw, so small batteries may refuse one that would fit. Traffic is unchanged.

**Tried and failed.** One bit of each gave the first row 0.076. Workload 943 was a wrong lead: its 0.14 mW over 16 minutes was mostly 134 mJ for laying the tree, once. In the rest of the hour that node drew about 0.015, against a price of 0.048.
