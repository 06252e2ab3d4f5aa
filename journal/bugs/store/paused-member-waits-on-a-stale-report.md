# A member of etcd that had paused could wait for a machine that had since died

**How it showed.** Only in a test with made-up reports. After a cut, member b hears both others. Neither it nor a has the longest log, so it gives way to a, which then dies. b and c are a quorum, but b waits for ever.

**Found by.** Reading, in an independent check.

**Cause.** Uptimes let a paused member go on only if it had heard exactly one other. With two, it fell back on the rule for a restart, and gave up what it knew.

**Fix.** It goes on if none of those that it has heard has lost time. If one has restarted and then dies, it still waits, as after any restart with a machine down.

**Test.** `tests/standby/test_gone_back.py::test_a_member_that_has_paused_does_not_wait_on_the_last_report_of_a_machine_that_then_dies`

**Cost.** None.
