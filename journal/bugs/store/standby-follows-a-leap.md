# A running standby followed a leap of its clock

**How it showed.** An hour ahead, it exported no rows for the last half hour. 100 s behind, it took over only after 90 s.

**Found by.** An independent tester of the operator's tools.

**Cause.** It read the machine's clock as it was.

**Fix.** It ignores a leap for as long as the commits that it has seen bear out its own count, and keeps that count as it takes over.

**Test.** `tests/standby/test_follower.py::test_a_successors_clock_does_not_go_back_to_the_last_commit_or_follow_a_leap`

**Cost.** None.

**Tried and failed.** To ignore every leap would strand a standby that had started with a wrong clock.
