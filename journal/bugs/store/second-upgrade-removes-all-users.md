# After going back to the earlier release, the next upgrade removed every user

**How it showed.** A backup by the new release was restored, the earlier release ran on it and added users, and the new one then removed them.

**Found by.** An independent check of the fixes.

**Cause.** The earlier release leaves [a backup's mark](restore-with-the-log-loses-users.md) where it is, and it was obeyed however old.

**Fix.** A mark is void if that release has committed since.

**Test.** `tests/backup/test_restored.py::test_a_backups_mark_is_void_once_an_earlier_release_has_run_on_it`

**Cost.** None.

**Tried and failed.** Nothing.
