# A sensor that stops for some minutes gives the all-clear when it works again (open)

**How it showed.** It rained on, but the rolling total lacked those minutes, and the alarm cleared.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** [The fix for a stopped sensor](stopped-sensor-clears-a-total.md) goes by the open `mesh.dead_sensor`, which the first new reading clears.

**Fix.** None was tried. The report should say which sources skipped samples, from the window's own evidence.

**Test.** `tests/stories/test_mesh_alarms.py`, expected to fail.

**Cost.** None.
