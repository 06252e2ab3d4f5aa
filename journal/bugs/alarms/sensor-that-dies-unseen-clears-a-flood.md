# A sensor that dies while its node is cut off gives the all-clear (open)

**How it showed.** The node returned, its totals were complete and low, and the alarm cleared.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** [The fix for a stopped sensor](stopped-sensor-clears-a-total.md) goes by `mesh.dead_sensor`. That is raised after the windows are judged, and is dated when the base heard of it.

**Fix.** None was tried. The report should say which sources skipped samples, from the window's own evidence.

**Test.** `tests/stories/test_mesh_alarms.py`, expected to fail.

**Cost.** None.
