# A base went on without its announcer

**How it showed.** An unexpected error ended that thread alone. The base then seemed absent, and the log was not trimmed.

**Found by.** Reading.

**Cause.** Nothing watched the thread.

**Fix.** Its failure ends the term, or is raised on the standby's loop.

**Test.** `tests/standby/test_follower.py::test_a_base_whose_announcer_fails_does_not_go_on_without_it`

**Cost.** None.

**Tried and failed.** Nothing.
