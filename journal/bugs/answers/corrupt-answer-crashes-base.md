# One query's corrupt answer took the base down

**How it showed.** For one rare kind of join DuckDB returns bytes that are not text. The base died when it revised that
window, and the other queries got no more reports.

**Found by.** The audit of `fc189c9`.

**Cause.** The sandbox passed its answers on unchecked, and any exception but `QueryFailed` in an answer was raised
again on the base's loop.

**Fix.** The sandbox validates each answer, and a worker that gave a corrupt one is not used again. Any error while an
answer is worked out, to a window or to a question about the past, becomes that answer's `failure`.

**Test.** `tests/query/sandbox/test_worker.py::test_bytes_that_are_not_text_do_not_leave_the_sandbox_as_text`,
`tests/base/results/test_answers.py::test_an_error_that_nobody_foresaw_fails_its_own_report_and_no_other`

**Cost.** One more pass over each answer, inside the sandbox.

**Independent check.** An error that nobody foresaw failed its window for good, even if it would have passed. It is now tried again.
