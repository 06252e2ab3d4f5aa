# `query watch` called a report lost that had been removed as old

**How it showed.** After the number of another query's report that the base no longer kept, it said that the base had lost reports. This was shown with a stand-in for the base.

**Found by.** An independent check of the clients and connectors.

**Cause.** `Gone` is a kind of `NotFound`. The first guess, that it was not caught at all, was wrong.

**Fix.** A report that is `Gone` counts as having been stored.

**Test.** `tests/serve/test_export_edges.py::test_a_watch_does_not_call_a_report_lost_that_was_removed_as_old`

**Cost.** None.
