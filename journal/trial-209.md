# Trial 209: a district that was cut off was asked again and again, and 19 living sources not at all

**How it showed.** At `2f1e556`, 14 reports of the windows to 840 s named up to 19 reachable sources, 8 to 12 hops out. A revision followed after 132 s. With 6 other seeds of the air for that minute, 5 runs were late.

**Found by.** The saved trial, when [two mends for energy](dead-relay-drains-its-neighbours.md) changed its air.

**Cause.** The base started again at 824 s, while about 250 nodes were cut off. Its roll call went on for 59 s and gave [no verdict](roll-call-condemns-the-living.md), because detours kept coming.
So the base took those nodes for reachable. Each dispatch to them met another dead node at the edge, which freed its orders, and they were sent again at once, in the order of a walk round the mesh.
They filled the congestion window, and living sources that came later in that walk were still being asked with 4 s left. It is the first cause of [trial 641](trial-641.md) as well.

**Fix.** Two mends that were built for that trial.

1. Busy air does not excuse a silent district if neighbours have given up over 30% of its edge. A radio acknowledges however full its queues are, so no load produces that.
2. Sources that have been heard since the latest roll call are asked first, and in dispatches of their own.

**Test.** The saved trial, unchanged. `tests/base/health/test_roll_call.py::test_busy_air_does_not_excuse_a_silent_district_whose_edge_has_failed` and
`tests/base/test_scheduler.py::test_those_that_answered_the_roll_call_are_asked_first_and_apart`.

Each incident below was run from one saved state, with other seeds of the air from there on. "After" includes [one more mend](requests-hold-up-the-wave-they-ask-for.md), and in the first three rows a shorter jam, which is no part of this fix.

| incident | late runs before | after | slack before | after |
|---|---|---|---|---|
| 209, at 840 s | 5 of 6 | 0 of 5 | 2 s at best | 16 to 20 s |
| 641, at 1020 s | 0 of 4 | 0 of 4 | 1 to 21 s | 21 s or more, with 29% fewer frames |
| 641, at 1350 s | 0 of 4 | 0 of 4 | 11 s or more | 6 s or more |
| 120, at 720 s | 0 of 10 | 1 of 10 | 11 s or more | the late run was held back as [jammed](trial-120.md) |

The first mend alone gives 209 the same slack.

**Cost.** A living district is suspected if 30% of its edge has died and its answers are still queued. The share is a first guess, and no other was measured.

**Tried and failed.** Judging these mends by whole runs, as was done at first: one changed frame changes every later incident, which hid the gain.
