# A backup that SQLite itself restored into the running store was never noticed

**How it showed.** After `.restore`, the base ran on without two confirmed changes, seven windows never came again, and the export ended in a traceback.

**Found by.** An independent tester of the operator's tools.

**Cause.** Such a restore is a commit like any other. No file is replaced, and the base's next commit made the store look up to date.

**Fix.** The store knows its own count of commits. It makes no commit on top of another count, and the base's process dies at its next event. The emulator then finds the restore, and makes it good.

**Test.** In `tests/emulator/processes/test_store_disturbed.py`, `test_a_backup_that_sqlite_restores_into_the_running_store_is_made_good` and the one after it.

**Cost.** One read of the store's first page for each event of the base, and for each commit.

**Tried and failed.** Nothing.
