# Frequent restarts put off the alarm for a failing receiver

**How it showed.** With a restart every 20 s, it came after 540 s, not 60. For a receiver that hung, it never came.

**Found by.** An independent check gave the lead, and a test showed it.

**Cause.** The mesh's timers are stored once a round, so each base lost the time since. And a try counted as failing only after 20 s of one base's life.

**Fix.** The rest of the round in which a base ended counts. A message that an earlier base left unanswered counts as failing after 2 s.

**Test.** `test_so_is_a_failing_receiver_though_no_base_lives_for_a_whole_round` in `tests/stories/test_mesh_alarms.py`, and `test_a_receiver_that_hangs_is_failing_though_no_base_lives_to_wait_for_it` in `tests/serve/test_callouts.py`.

**Cost.** After a restart, one of the mesh's own alarms can come up to a round early. Its cause must still be there.
