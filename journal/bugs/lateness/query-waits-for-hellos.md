# A new query waits for a wiped base's hellos

**How it showed.** In hard seed 9760001 the base is wiped. For eight minutes after its return some 275 followers were requested for every window, and 15 of 36 window ends waited over 45 s. One was late.

**Found by.** [Storm mode](../../decisions/storm-mode.md), which hid it by waking every follower.

**Cause.** A query was submitted just after the base had made its first plan. The planner did not run during a roll call, and one that asks 900 nodes for hellos lasts minutes. So the mesh never got the query, and its windows were fetched source by source.
That traffic then made the base put the hellos off, which prolonged the roll call.

**Fix.** While a base that has started again waits for hellos after the warm-up, a change of the queries is planned at once. That plan has no tree.
A base in its first life still waits, if its hellos outlast the warm-up. That was not seen, and to change it reaches saved trials that were not run.

| one run each | late ends | waits over 30 s | all radios | hottest radio |
|---|---|---|---|---|
| 9760001 | 1, then 0 | 16, then 0 | 539 J, then 253 | 3.5 mW, then 1.7 |
| 9760031, the other of those twelve seeds with a fault of the base's disk | 0, then 0 | 1, then 0 | 556 J, then 536 | 7.5 mW, then 6.7 |

**Test.** `tests/stories/test_query_during_hellos.py`.

**Cost.** None was seen.
