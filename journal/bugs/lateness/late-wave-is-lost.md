# A load that the air could carry made window after window late, with no fault

**How it showed.** On 221 nodes with a slow radio, 33 of 35 windows named healthy nodes, a cheap query's too. So did
admitted summaries on a long road, fast sampling off the grid, and a burst.

**Found by.** The audit of `fc189c9`.

**Cause.** Five faults fed each other.

- A wave went unacknowledged however late it was, and was forgotten when the next round ended.
- The base took a wave to be in when its children had spoken, although relays had only stopped waiting. It then asked
  for up to 50 sources at once, however long their readings, which doubled the load.
- It did not know that a summary of several rounds was due, and asked for all its sources while they were on their way.
- A tree that was due more than 30 s late was taken for a loop, and its top gave up its parents.
- A join was placed in the mesh although another join brought all its readings to the base.

**Fix.** A wave that is sent or due in the second half of its round is acknowledged, and does not overtake the one
before. While nothing has failed, the base asks for no speaking source until the wave has been quiet for half its
lateness. A round with such summaries is given 27 s. Past 20 s a level of the tree adds only its least to the time that
is due. A block runs at the base if nine in ten of its sources are shipped anyway.

| late windows | before | acknowledged | all the mends |
|---|---|---|---|
| 221 nodes | 64 of 70 | 0 of 140 | 0 of 175 |
| sampling off the grid | 8 of 16 | 17 of 32 | 0 of 80 |
| summaries on a road | 18 of 84 | 40 of 168 | 0 of 210 |
| a burst off the grid | 3 of 8 | 5 of 16 | 0 of 40 |

**Test.** `tests/stories/test_full_air.py::test_a_load_that_the_air_can_carry_is_on_time_with_no_fault`, four in
`tests/planner/test_prices.py` that were expected to fail, and one for each rule in `tests/node/test_collection.py`,
`tests/base/test_scheduler.py` and `tests/planner/test_placement.py`.

**Cost.** Late waves are acknowledged. A batch that is lost with no failure reported is asked for up to 7 s later, or after
27 s in a round with long summaries. The frames' format is unchanged, and the hottest node in these stories spends a quarter to a half less.

**Tried and failed.** Waiting only while batches came less than 3 s apart left 5 of the burst's 40 windows late.
