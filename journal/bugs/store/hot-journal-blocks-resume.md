# A kill as the base first opened its store left a run that could not be resumed

**How it showed.** The run was killed within the few syncs in which a new store, or a restored backup, is opened. Every `--resume` then ended in "attempt to write a readonly database".

**Found by.** An independent tester of the operator's tools.

**Cause.** SQLite changes a file over to a write-ahead log by way of a rollback journal. A reader that may not write cannot undo one that is left behind.

**Fix.** That change, which is to the file's first page alone, is made with its journal in memory.

**Test.** `tests/base/test_store_file.py::test_a_store_is_opened_without_a_rollback_journal_which_a_kill_would_leave_behind`

**Cost.** None.
