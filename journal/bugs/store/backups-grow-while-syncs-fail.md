# While the store's syncs failed, its backups grew by a whole copy each second

**How it showed.** `base.backups` reached 435 MB in a few minutes. In a test, a store of 0.6 MB had 50 MB of backups after 100 s.

**Found by.** An independent check of [the write-over](write-over-is-not-synced.md).

**Cause.** The write-over takes the place of only the first frame of a failed commit. The rest stays in the log, with the right salt and the mark of a commit, so it was backed up as one.
The next try wrote over that, and a log that is written over begins a new generation: a copy of the store, and of all its log.

**Fix.** A commit counts only if the checksum of its first frame goes on from the frame before, as it must for SQLite.

**Test.** `tests/base/test_store_file.py::test_the_backups_grow_no_faster_than_the_store_while_its_syncs_keep_failing`

**Cost.** One page is summed for each commit. While syncs fail, no checkpoint can be made, so the log still grows by one page of 4 KB for each failed commit, and so does its backup.

**Tried and failed.** Nothing.
