# Half-hourly summaries fall due together and make other windows late

**How it showed.** With no fault, 39 half-hourly summaries were admitted, and made the flood warning beside them 207 s
late.

**Found by.** The audit of `fc189c9`.

**Cause.** Admission checked the air for the mean round, which has a 60th of the rows of the round in which they fall
due. Besides, a wave that outlasts its round is lost, and asking for its sources makes the next one later.

**Fix.** The air is checked for a round in which every window ends. On 900 nodes that price is about what the round
really takes. On a long road of single relays it takes up to three times its price. The base
[now waits for it](late-wave-is-lost.md), and the 9 summaries that are admitted there are home in 41 to 46 s.

**Test.**
`tests/planner/test_prices.py::test_summaries_that_the_air_could_not_carry_in_the_round_when_all_fall_due_are_refused`.
And `test_the_summaries_that_are_admitted_on_a_long_road_leave_the_flood_warning_on_time`.

**Cost.** On 900 nodes a second summary for each probe is about at the limit of the air, however long its window.

**Tried and failed.** Doubling the price of those rows would do for the road. It would also refuse a single such summary
on 900 nodes, which is home in 17 s.

**Independent check.** No [drawn workload](../../checks/drawn-workloads.md) with windows of up to an hour was late on the hour.
