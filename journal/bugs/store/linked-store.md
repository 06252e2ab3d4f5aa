# A store that was a link had no working backups, and no check of its log

**How it showed.** `base.sqlite` was moved to another folder and linked, and the run was resumed. A rollback of 60 s then took all 320 s since the link was made, so `verify` found late windows, and a file took the link's place. After a kill, a sound backup beside a stale log was called damaged.

**Found by.** An independent check of the fixes.

**Cause.** SQLite keeps the `-wal` beside a link's target. The backups, the check of the log and the watch on the store all look for it beside the link.

**Fix.** The check that comes before each resume and each start of the base refuses a link, and says what to do. The whole run folder can still be moved or linked.

**Test.** `tests/emulator/processes/test_restored_by_hand.py::test_a_store_that_is_a_link_is_refused_until_it_is_put_back`

**Cost.** The store cannot lie on another disk than its run folder. No guide offered that.

**Tried and failed.** Nothing. To follow the link, the checks for room and the renaming of a restored copy would have had to follow it too.
