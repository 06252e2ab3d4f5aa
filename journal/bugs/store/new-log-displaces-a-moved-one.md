# A restored base began a new log where its old one had yet to be mounted

**How it showed.** The log's disk had moved, and was not yet mounted at the path given to `--commit-log`. The base started on the backup. Once the disk was mounted, its log was replaced, and a confirmed table was gone.

**Found by.** An independent check of recent fixes.

**Cause.** Only the new path was held against the noted mount point.

**Fix.** No new log is made while the old one's disk is away, whatever the path. Its owner gives it up by deleting the link.

**Test.** `tests/service/test_moved_log.py`

**Cost.** One more step to replace a dead second disk.
