# A restore lost every user, though the commit log had survived

**How it showed.** The log brought back a table that was loaded after the backup, but every user's token got 401.

**Found by.** An independent check.

**Cause.** Users were stored under a name that lay in one file, `users.id`. Its absence stood for "this is a restore, and some may have been removed since". But it is absent as well when the log knows better, or when only that file is lost.

**Fix.** Users have one fixed key, and need no file. The backup's store carries a mark instead, which is written without a commit (`store/restored.py`). A log that holds all of its commits takes its place, mark and all.
Otherwise the first base removes the users, in the commit that removes the mark, and names them in a notice. An earlier release's users are moved at the first start. That also brings back those of a store from before there was a `users.id`.

**Test.** `tests/backup/test_restored.py::test_a_log_that_has_survived_brings_back_exactly_its_users`, and the four tests after it.

**Cost.** With a surviving log the restored store is always rebuilt, where a short gap was replayed. A backup and a log that both come from an earlier release still give no users, since neither says which list was in force.

**Tried and failed.** To put `users.id` in the backup, for use with the log, was worked through. After an earlier restore that log holds two lists, and the backup would name the one with the removed users.
