# Deleting the store's backups ended the run, or made a rollback empty the store

**How it showed.** `base.backups/` was deleted in a live run, which ended at the next commit with a bare "No such file or directory". With only its files deleted the run went on, but a later rollback of 60 s emptied the store, and was recorded as 60 s.

**Found by.** An independent check of the fixes.

**Cause.** The backups went on adding to a generation whose copy was gone. And a rollback that found no generation old enough took that to mean that there had been no store yet.

**Fix.** A generation counts only while both its files are there. If the newest does not, another begins, in a new folder if need be. A rollback goes back no further than the oldest, unless it goes to before the run's first backup. `run.json` notes how far it went, and `verify` judges by that.

**Test.** `tests/emulator/test_backups.py::test_backups_that_were_deleted_do_not_make_a_rollback_empty_the_store`, and `tests/stories/test_restores.py::test_a_rollback_to_before_the_backups_were_deleted_is_judged_by_what_it_took`.

**Cost.** A rollback soon after such a deletion takes less than its `back_s`, which `outages.csv` does not show. Two looks at the folder for each second of mesh time. Not covered: whoever deletes newer generations and leaves an older one makes a rollback into that gap go back to the older one's end.

**Tried and failed.** To shorten the rollback without noting it: `verify` then blamed the base for the reports that it had kept.
