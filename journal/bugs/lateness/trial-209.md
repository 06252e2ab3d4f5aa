# Trial 209: a district that was cut off was asked again and again, and 19 living sources not at all

**How it showed.** At `2f1e556`, 14 reports of the windows to 840 s named up to 19 reachable sources, 8 to 12 hops out. A revision followed after 132 s. With 6 other seeds of the air for that minute, 5 runs were late.

**Found by.** The saved trial, when [two mends for energy](../admission/dead-relay-drains-its-neighbours.md) changed its air.

**Cause.** The base started again at 824 s, while about 250 nodes were cut off. Its roll call went on for 59 s and gave [no verdict](roll-call-condemns-the-living.md), because detours kept coming.
So the base took those nodes for reachable. Each dispatch to them met another dead node at the edge, which freed its orders, and they were sent again at once, in the order of a walk round the mesh.
They filled the congestion window, and living sources that came later in that walk were still being asked with 4 s left. It is the first cause of [trial 641](trial-641.md) as well.

**Fix.** Sources that have been heard since the latest roll call are asked first, and in dispatches of their own.

**Test.** The saved trial, unchanged, and `tests/base/test_scheduler.py::test_those_that_answered_the_roll_call_are_asked_first_and_apart`.

Each incident below was run from one saved state, with other seeds of the air from there on. "After" includes [one more mend](requests-hold-up-the-wave-they-ask-for.md).

| incident | late runs before | after | slack before | after |
|---|---|---|---|---|
| 209, at 840 s | 5 of 6 | 0 of 4 | 2 s at best | 2, 19, 22 and 23 s |
| 641, at 1020 s | 0 of 4 | 0 of 4 | 1, 4, 12 and 21 s | 8, 11, 21 and 22 s |
| 940112, at 990 and 1020 s | 2 of 4, by 17 sources in all | 2 of 4, by 55 | | |

**Cost.** Dormant sources whose answers to the call are only queued are asked last.

**Tried and failed.** Suspecting a silent district, however busy the air, if neighbours have given up over 30% of its edge. It gives 209 at least 16 s of slack, and 641 at least 21 s with 29% fewer frames.
But living nodes whose answers are queued lie next to the dead, and count as the same district. In trial 940112 it suspected about 110 of them, and in 940036 both runs with it were late, and none of four without.
A rule that tells the two apart would be worth having.

Judging such mends by whole runs, as was done at first, hid their gain: one changed frame changes every later incident.
