# An `INTERVAL` beside a window function that is ordered by `ts` became milliseconds

**How it showed.** `lag(a_date) OVER (ORDER BY ts) + INTERVAL 1 DAY` gave a date in the year 238,525. A gap between timestamps, compared with an interval, was refused.

**Found by.** An independent tester of the core.

**Cause.** The `ts` of a window's `ORDER BY` counted as an operand of the sum.

**Fix.** A window's value is its function's. Only a bound of its frame is measured along its `ORDER BY`.

**Test.** `tests/stories/test_unusual_sql.py::test_an_interval_is_milliseconds_only_beside_a_number_of_them`

**Cost.** A text is bound once more for each such interval, and may have at most 40 of them.

**Independent check.** The `ORDER BY` of an aggregate still counted, and so did a date that was merely named `ts`. `last_value(ts)` no longer did. A second check
mixed both kinds in one text. Now each interval that DuckDB binds as written is left alone, and all those are among the test's cases.
