# A new base with `--commit-log` never copied a store

**How it showed.** It said that the log's disk was not mounted, though it was.

**Found by.** An independent check, on real processes.

**Cause.** The link led to a log that did not exist yet. For a lone base that must stop the start, as an empty store would outrank the log.

**Fix.** A standby with no copy fetches one. It still waits if the log's disk is known to be away.

**Test.** `tests/standby/test_follower.py::test_a_new_base_may_have_its_commit_log_on_another_disk`

**Cost.** None.

**Tried and failed.** Nothing.
