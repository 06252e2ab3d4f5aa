# After a rollback, the console showed no data over windows that were complete

**How it showed.** A rollback took the revisions of eight windows, and not their first reports. The base revised them again, but an open console showed a gap until it was reloaded.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The console forgot a whole window with its latest report, and ignores a revision of a window that it does not hold.

**Fix.** It falls back on the report that it held before. If there was none, it takes the window's next revision.

**Test.** `tests/serve/test_console.py::test_windows_whose_revisions_a_rollback_took_are_filled_in_again`

**Cost.** None.
