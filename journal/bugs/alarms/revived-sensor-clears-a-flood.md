# A sensor that had stopped for some minutes gave the all-clear when it worked again

**How it showed.** It rained on, but the rolling total lacked those minutes, and the alarm cleared.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** [The fix for a stopped sensor](stopped-sensor-clears-a-total.md) went by the open `mesh.dead_sensor`, which the first new reading clears.

**Fix.** [Lapses](../../decisions/lapses.md) are part of each window's evidence. The swarm's model no longer takes the word of `mesh.dead_sensor`: it goes by when each sensor truly sampled, and also forbids a clearing by a window with a long lapse.

**Test.** `tests/stories/test_lapses.py`. It replaces a test that demanded this very bug: a clearing five minutes after the sensor's return, by windows of ten.

**Cost.** An alarm stays open until its window has passed the lapse.
