# A rollback of the base lost far more than was asked, if the base had once been killed in the middle of a commit

**How it showed.** `test_so_too_with_summaries_and_a_base_that_is_rolled_back` failed by itself, twice in 78 runs.

**Found by.** The audit of `fc189c9`.

**Cause.** A kill can leave a commit whole in SQLite's write-ahead log, but unknown to the log's index. The emulator's backup copied it, and the next
base wrote over it. The backup's log then had a break in its chain of checksums, and a restore stopped there.

**Fix.** Each backup first checks that the piece which it copied last is still in the log. If not, it begins a new generation.

**Test.** `tests/emulator/test_backups.py::test_a_commit_that_a_kill_cut_short_does_not_spoil_a_later_rollback`

**Cost.** The emulator reads the last piece again once a second, and makes a full copy of the store after such a kill.

**Independent check.** A writer was killed 3,014 times, in commits and checkpoints, with backups and rollbacks between. No store was spoilt. The test fails without the fix.
