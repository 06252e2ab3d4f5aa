# A store that is deleted under the running base takes the whole run with it

**How it showed.** `base.sqlite` and its log were deleted during a run. A new query was still confirmed, and the run ended with exit code 0, no store and no window at all.

**Found by.** An independent tester of the operator's tools, by reading the code.

**Cause.** SQLite went on committing to the files that it had open. The emulator's copy of the catalog, the backups and the export all read the path, and found nothing.

**Fix.** Before each event the base's process checks that the path still leads to its files. If not, it says so and dies. The emulator takes that for a crash, notices the loss as it would a restore by hand, and gives the new base the catalog.
A confirmation takes an event after the copy has been made, so none gets past.

**Test.** `tests/emulator/processes/test_restored_by_hand.py::test_a_store_that_is_deleted_under_the_running_base_is_made_good`

**Cost.** Two `stat` calls for each event of the base.

**Tried and failed.** Nothing.

**A second hole.** An independent check took the files one at a time. Deleting the `-wal` ended the run with a traceback. Deleting the store alone destroyed its `-wal`. A backup that was copied or moved over the store was opened under the old log, and spoilt.
The log was checked only at `--resume`, a copy keeps the inode, and the display's connection kept the old `-shm` in force. Now a `StoreWatch` also reads the count of commits in the file's first page, and the emulator has one too.
Once that sees a change, the emulator makes no backup and shows no result until the base has died and the log has been checked. A lost log is made good as a restore. A log without its store stops the run, with both left as they are, and says what to move before `--resume`.
The display leaves no connection open. The tests are in `tests/emulator/processes/test_store_disturbed.py`. It costs one small read for each event of the base, and four connections a second.
A copy that lands in the midst of one of the base's checkpoints [can still be spoilt](copy-in-a-checkpoint.md), so keep the backup itself.
