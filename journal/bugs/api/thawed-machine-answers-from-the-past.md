# A machine that had been paused answered with a table that had been replaced

**How it showed.** The machine whose member led etcd was paused for some seconds. On thawing, its base answered 200 with the old table.

**Found by.** An independent check, on real processes.

**Cause.** The barrier made a plain read, which a thawed leader of etcd 3.4 can answer from the past. The design knew that, and had let it pass as unlikely.

**Fix.** `EtcdLog.look` has a write in it by default, so it goes through Raft. Only a standby's own polling is still a plain read, and nothing is answered on its word.

**Test.** `tests/standby/test_follower.py::test_a_member_that_answers_reads_from_the_past_lets_no_base_answer_from_there`

**Cost.** The barrier before an answer takes 1 to 2 ms longer, and a sync on each member. In two runs of 500 alternating pairs on a busy machine, the medians went from 5.3 to 7.2 ms and from 5.0 to 6.3.

**Tried and failed.** Nothing.
