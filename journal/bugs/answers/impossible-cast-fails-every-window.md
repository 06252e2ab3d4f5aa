# `ts = INTERVAL '1 minute 30 seconds'` was admitted, and failed in every window

**How it showed.** No window had an answer. So it was with `ts = DATE '2027-01-01'`, `ts::TIMESTAMP`, `epoch_ms(ts) = 5` and `pos = 1`.

**Found by.** An independent tester of the core.

**Cause.** DuckDB binds any `=`, `IN` or cast, and finds that it has no such cast only when a row comes. Admission runs a query over no readings.

**Fix.** Admission reads DuckDB's plan, and refuses a cast between any two of numbers, intervals, dates, lists and structs, with what to write instead (`query/sandbox/casts.py`). A text that was admitted earlier goes on.

**Test.** `tests/base/catalog/test_casts.py`

**Cost.** A new text is bound once more. Such a cast is refused even on a branch that no row takes. A cast from text depends on the value, so it can still fail in a window, which then says why.

**Tried and failed.** Nothing.
