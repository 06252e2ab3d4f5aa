# Under wide damage, 10,000 nodes are more than the base's loop can serve

**How it showed.** With 500 nodes destroyed, a restart left 1,315 reports late, 731 named reachable nodes, and over a thousand windows were not revised in ten minutes. No row was wrong. The machine was overloaded too.

**Found by.** [Province-damage on the wall clock](../../checks/province-on-the-wall-clock.md).

**Cause.** One interpreter repairs and judges the whole mesh, and has no time left. After a start it also judges every open window again.

**Fix.** None: it is listed as `province-overloads-the-base`.

**Test.** `test_a_start_does_not_judge_again_the_windows_that_wait_only_for_the_dead`, which is expected to fail. It counts only that last part.
