# Each change of the fleet or restart put off a silent node's alarm

**How it showed.** With a battery recorded every four minutes, a dead gauge had none after 25.

**Found by.** An independent check, on real processes.

**Cause.** The timers were in memory.

**Fix.** Each round's commit stores their ages, so the time in which no base runs does not count.

**Test.** `tests/stories/test_mesh_alarms.py`: `test_a_dead_node_is_an_alarm_in_time_however_often_the_base_begins_anew`.

**Cost.** Each round's commit has a number more for each node.

**Tried and failed.** The test's two runs of 140 minutes pass without the fix too, so only the five minutes are shown.
