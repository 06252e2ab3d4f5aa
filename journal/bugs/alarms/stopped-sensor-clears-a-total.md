# A sensor that stopped in a flood gave the all-clear

**How it showed.** Its rolling total fell below the threshold, and the alarm cleared while it rained on.

**Found by.** An independent check gave the lead, and a test showed it.

**Cause.** Only a window with no reading at all left the place unknown.

**Fix.** So does one in which the sensor stopped, while `mesh.dead_sensor` is open for it. The swarm's model no longer demands a clearing by such a window.

**Test.** `tests/stories/test_lapses.py`. [Lapses](../../decisions/lapses.md) have since replaced this fix.

**Cost.** Such an alarm stays open until the sensor reads again. From then on its totals count, though they lack the time between.
