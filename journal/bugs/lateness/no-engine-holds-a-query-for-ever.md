# While no SQL engine could start, a query had no reports at all

**How it showed.** By reading. With no memory or processes to spare, an answer was tried again without end, and nothing said so.

**Found by.** An independent reading of the code.

**Cause.** An `OSError` is no fault of the query, so it never counted as a failure.

**Fix.** After half a second the window is reported as failed, with the cause, and is tried again like any whose failure may pass. Time in which the store takes no commits does not count, so a full disk gives no such report.

**Test.** `tests/base/results/test_publisher.py::test_a_window_is_reported_as_failed_while_no_engine_starts_and_is_answered_later`

**Cost.** A shortage of a few seconds gives a failed report and a revision, where it gave one later report.

**Tried and failed.** Nothing.
