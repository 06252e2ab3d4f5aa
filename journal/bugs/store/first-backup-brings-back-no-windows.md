# A backup from before the first start brought back no windows

**How it showed.** The base that was restored from it took the queries of `queries.sql` for new, and never reported the windows since, though the nodes' logs held them.

**Found by.** An independent check.

**Cause.** The first `serve` stores those queries, as of its own time. A restored store that lacked them looked like one that had never run.

**Fix.** A backup's store is [marked as one](restore-with-the-log-loses-users.md). A query that its folder has and its store lacks then runs from the store's last time, or from the commissioning, but from no further back than the nodes' logs reach.

**Test.** `tests/backup/test_restored.py::test_a_backup_from_before_the_first_start_owes_the_windows_since`

**Cost.** A deployment that is moved by a backup before it has ever run reports windows from before its nodes were on.

**Tried and failed.** To refuse such a backup is simpler, but that is just when an operator wants the key in a safe place.
