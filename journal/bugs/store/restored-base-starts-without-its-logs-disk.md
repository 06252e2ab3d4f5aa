# A base that was restored before its log's disk was mounted started on the old backup

**How it showed.** The first disk was lost, and the backup was restored while the second was not mounted. `serve` started, and served a table that had been replaced. The two copies had then diverged, so the log was refused.

**Found by.** An independent tester of the operator's tools.

**Cause.** `restore` linked only to a log that it could see, and a start heeds the note of the log's disk only if there is a link. [The earlier fix](late-mount-destroys-the-surviving-log.md) was tested only with `--commit-log`.

**Fix.** `restore` also links to a log whose disk is not mounted, and says so.

**Test.** `tests/backup/test_proof.py::test_a_base_that_is_restored_before_that_disk_is_mounted_waits_unasked`

**Cost.** On a machine that lacks that disk, the link must be deleted before the first start. A backup of `a52fd728` has no note of the disk, so its restore only names the log.

**Tried and failed.** Nothing.
