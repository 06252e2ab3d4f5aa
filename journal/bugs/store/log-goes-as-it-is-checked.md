# Resuming could fail if a reader closed the store at that very moment

**How it showed.** With garbage collection forced at random file operations, a resumed run raised `FileNotFoundError` for `base.sqlite-wal`. Nothing was changed or lost.

**Found by.** An independent check, in a search for [tests that race](../verify/tests-that-race.md).

**Cause.** The check of the store's log asked whether it existed, and then opened it. The last reader to close a store removes its log.

**Fix.** It is opened without asking, and one that is not there is no log.

**Test.** `tests/base/test_store_file.py::test_a_log_that_its_last_reader_removes_just_as_it_is_looked_at_is_no_error`

**Cost.** None.

**Tried and failed.** Nothing.
