# A move of the commit log that failed left no log

**How it showed.** `--commit-log` named a disk with no room. The old log was gone, and when the folder was then lost, a restore lacked a confirmed change.

**Found by.** Reading. The test then showed it.

**Cause.** `place_log` deleted the old log, and then had the new one made from the store.

**Fix.** The new log is made and synced first.

**Test.** `tests/backup/test_proof.py::test_a_move_of_the_log_that_fails_leaves_the_old_one`

**Cost.** A move within one disk needs room for both logs.

**Tried and failed.** Nothing.
