# `<> INTERVAL 10 SECONDS` beside a timestamp that is called `ts` failed in every window

**How it showed.** A query for skipped samples, over `epoch_ms(ts) AS ts`, was admitted and never gave an answer.

**Found by.** An independent tester of the core.

**Cause.** An interval on one side of `=` or `<>` became milliseconds by the name `ts` alone, as DuckDB binds any `=`.

**Fix.** DuckDB is asked with `<` in the place of that sign, so the type decides there too.

**Test.** `tests/query/pushdown/test_statement.py::test_an_interval_that_is_equated_goes_by_the_type_of_the_other_side`

**Cost.** Planning such a query binds it once or twice more.

**Independent check.** `meshjoin verify` had the same flaw, and called the right answers broken. It is mended in the same way (`tests/verify/test_summaries.py`).
