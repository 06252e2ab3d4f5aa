# A query that was new in `queries.sql` stopped when a gateway's journal came

**How it showed.** A deployment was restored from a backup, and a query was added to its `queries.sql`. It ran until a gateway brought back a lost change, and then vanished with no notice. It came back at the next start, unless it had reported: then never.

**Found by.** [A review of deleted tests](../../checks/2027-01-10-deleted-tests.md). One of them held that a query which is still being planned is not forgotten.

**Cause.** What the base submits by itself gives way to the journal's catalog, which is right for a query that the journal knows. The folder's queries were submitted only at a start, and a record that had given way counted as one that the store had heard of.

**Fix.** After a replay, the base submits each query of the folder that the catalog then lacks.

**Test.** `tests/service/changes/test_replay.py::test_a_query_that_is_new_in_the_folder_runs_on_when_the_journal_comes`

**Cost.** It begins again as a new query, so it owes no window that starts within two minutes of the replay. The replay begins an epoch.
