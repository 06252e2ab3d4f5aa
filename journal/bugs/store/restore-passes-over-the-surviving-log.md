# A restore said nothing of a log that had survived

**How it showed.** The backup was taken while the log's disk was unmounted, or the old folder was still there on a disk that had gone read-only. `restore` neither linked to the log nor named it, so the base started without confirmed changes.

**Found by.** An independent check.

**Cause.** A backup noted the log only if it could see a link on that log's own disk. And a log that another folder still had was passed over in silence.

**Fix.** The folder's own link says where the log is, and [there is no backup while its disk is away](backup-of-an-edited-folder-cannot-start.md). `restore` names a log that another folder has, and says how to take it over.

**Test.** `tests/backup/test_folder.py::test_the_restore_says_how_to_take_that_over`

**Cost.** None.

**Tried and failed.** To take the log by itself from a folder that is read-only was not built. A sandbox or a container can show a live folder so, and a drill would then take the real base's log.
