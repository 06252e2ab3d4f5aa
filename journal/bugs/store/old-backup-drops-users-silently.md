# An earlier release's backup came back with no users, and no word of it

**How it showed.** So it did with a surviving log, and even with `--keep-users`.

**Found by.** An independent check of the fixes.

**Cause.** That release left `users.id` out of its backups, and without it no list was taken up.

**Fix.** The list that was written last is taken up. `--keep-users` keeps it. Otherwise its users are removed and named, even with a log.

**Test.** `tests/backup/test_restored.py::test_users_that_a_log_cannot_vouch_for_are_named_or_kept`

**Cost.** With such a backup and such a log, users still need `--keep-users`.

**Tried and failed.** To trust a store that has only one list was not built. An earlier restore by that release ends the list without a trace in the store, so removed users would come back.
