# A restored base destroyed the surviving log when its disk was mounted late

**How it showed.** After a restore the base was started before the log's disk was mounted, and made a new log in the bare mount point. Once the disk was mounted, the base took the real log for a replaced file, and deleted it.

**Found by.** An independent check.

**Cause.** The note of where that disk belongs was left out of backups. And a running base removed whatever had taken a copy's place, where a start sets it aside.

**Fix.** The backup holds the note, `restore` renews it, and `--commit-log` heeds it too. So no base starts until the disk is there, or the operator has deleted the note. A running base keeps a file that is not its own as `.replaced`, and says so.

**Test.** `tests/backup/test_proof.py::test_a_restored_base_waits_for_its_logs_disk` and `test_a_running_base_keeps_a_file_that_turns_up_in_a_copys_place`.

**Cost.** A displaced file takes up room until it is deleted.

**Tried and failed.** Nothing.
