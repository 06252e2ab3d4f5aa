# A dormant node's first failed ping could raise its alarm

**How it showed.** It is not shown on real processes.

**Found by.** An independent check, by reading.

**Cause.** The five minutes counted from when it was last heard, which may be an hour ago.

**Fix.** They count from the round in which it was found out of reach.

**Test.** `tests/stories/test_mesh_alarms.py`: `test_a_dormant_node_that_is_cut_off_for_a_moment_is_no_alarm`.

**Cost.** A dormant node that has died is an alarm five minutes later than before.

**Tried and failed.** Nothing.
