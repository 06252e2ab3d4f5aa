# A restart or a change of the fleet took a dead sensor out of `status`

**How it showed.** It showed as `unknown` until the dormant node's next hourly word, and the metric fell to 0. Its alarm stayed open.

**Found by.** An independent check, on real processes.

**Cause.** What the node had said was only in memory.

**Fix.** While nothing newer is known, `status` goes by the alarm, which is stored.

**Test.** `tests/stories/test_mesh_alarms.py`: `test_a_dormant_probes_dead_sensor_shows_until_it_reads_though_the_base_begins_anew`.

**Cost.** None.
