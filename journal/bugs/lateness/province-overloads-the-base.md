# Under wide damage, 10,000 nodes are more than the base's loop can serve

**How it showed.** With 500 nodes destroyed, a restart left 1,315 reports late, 731 named reachable nodes, and over a thousand windows were not revised in ten minutes. No row was wrong. The machine was overloaded too.

**Found by.** [Province-damage on the wall clock](../../checks/province-on-the-wall-clock.md).

**Cause.** One interpreter repairs and judges the whole mesh, and has no time left. After a start it also judges every open window again.

**Fix.** In part: it is still listed as `province-overloads-the-base`. [A round](../../decisions/window-states.md) and [a restart](../../decisions/restart-under-damage.md) cost less, by tapes. So do [health and repair](../../decisions/zones-by-news.md). [On the wall clock](../../checks/province-with-three-bases.md), with three bases and 200 clients, the process is still full, and reports still name reachable nodes.

**Test.** `test_nor_should_it_judge_those_in_which_they_died`, which is expected to fail. It counts only the windows that a start still judges.
