# A long burst off the sampling grid was admitted, and was late in nearly every window

**How it showed.** Twelve gauges behind four relays sampled 50 times faster for five minutes. The round was priced at 21 s
of 30, and 10 of 12 windows were late, even after [a late wave was let arrive](../lateness/late-wave-is-lost.md).

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** A burst's readings were priced twice over, but with no times, which off the grid take more bits than the values.

**Fix.** They are priced with their times, and the dearest cluster's for half as much again. With 28 gauges:

| relays on the road, burst | 2, 10 | 2, 15 | 2, 20 | 4, 10 | 4, 15 | 4, 20 | 7, 10 | 7, 15 | 7, 20 |
|---|---|---|---|---|---|---|---|---|---|
| price before, in seconds | 12 | 14 | 17 | 15 | 18 | 20 | 21 | 23 | 26 |
| price now | 18 | 23 | 28 | 21 | 26 | 32 | 27 | 33 | 38 |
| slowest report | 18 | 24 | 27 | 23 | 27 | 33 | late | late | late |

**Test.** `tests/planner/test_prices.py::test_a_long_burst_off_the_grid_is_refused_unless_the_air_can_carry_it`

**Cost.** Less is left for other queries where a table can burst, with no override. The preset `cloudburst` is priced at
23 s of 30, from 19. `ragged`, in which both tables burst, keeps its 40 queries at 29.7 s, from 24, and has room for little more.
