# A resume that was refused had already deleted the run's rows

**How it showed.** An independent check resumed a run whose store was of another version. The refusal said that nothing had
been changed, but `rows/` was gone, and `run.json` rewritten.

**Found by.** An independent check.

**Cause.** The store was first read after the folder had been made ready for the new run.

**Fix.** The lock, the store, the log, the scenario and the whereabouts of the nodes' logs are all checked before the folder
is touched.

**Test.** `tests/emulator/processes/test_run_log.py::test_so_is_a_store_of_another_version`

**Cost.** None.

**Independent check.** The two refusals that were added since, of an old log and of a `-wal` without its store, also come before any change.
