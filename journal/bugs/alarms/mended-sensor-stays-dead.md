# The alarm of a mended sensor never cleared while its node sent only statuses

**How it showed.** A probe failed in a storm and was mended in dry weather. Three hours later `mesh.dead_sensor` was still open, though `status` said `ok`. So it was for a gauge whose only query was paused.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** [Counting skips across restarts](restart-puts-off-a-dead-sensor.md) caused it. Only a reading ended the count, and a dormant node sends none.

**Fix.** The count also ends when a status proves a reading since the last blank round.

**Test.** `tests/stories/test_mesh_alarms.py::test_a_mended_sensor_is_cleared_though_its_node_sends_only_statuses`.

**Cost.** None.
