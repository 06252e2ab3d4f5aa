# Summaries and DISTINCT queries were admitted whose answers could never be reported

**How it showed.** A `LEFT JOIN`, a `DISTINCT` of every column and a join through `WITH` each had 4.7 million rows in
steady weather. All were admitted, and no window of theirs could be answered.

**Found by.** The audit of `fc189c9`.

**Cause.** Admission took the answer of any summary or `DISTINCT` query to be empty, and saw no join through `WITH`, a
subquery or `FULL JOIN`.

**Fix.** Every answer is priced by its rows: one for each combination, or for each group that its keys could tell apart,
and no more than its `LIMIT`. For pricing, a subquery that only picks from one table is merged into its reader
(`query/answers/unnesting.py`). Where the rows cannot be told from the text, as after a filter on a ranking, the query
is admitted, and a window that overflows is reported as incomplete with the reason.

**Test.**
`tests/base/catalog/test_budget.py::test_a_summary_with_a_row_for_each_pair_of_readings_is_priced_by_its_rows`, and
`test_a_summary_of_the_same_readings_with_few_rows_is_admitted` for the reverse.

**Cost.** Up to one more call of the sandbox for each join when a query is submitted. `HAVING` is not counted, so a
query with millions of groups is refused however few it keeps.

**Independent check.** Of 85 odd statements none took a second to price. One, a subquery over `range()`, raised an error
on the base's loop. `UNION`, `EXCEPT`, `INTERSECT`, `FETCH FIRST`, `LEFT JOIN ... IS NULL` and listings that tie two times
were refused for rows that they do not have, and a summary with `r.ts <= s.ts` was priced at one partner a reading. All
are mended and among the tests; conditions on times are now tried on a grid. Rows that come through a subquery that
joins or groups were not counted, and [now are](rows-through-a-subquery.md).
A second check found that `LEFT JOIN ... WHERE s.saturation IS NULL` was taken to keep no pair even if that column is
nullable. That is mended: `test_rows_that_are_chosen_for_a_gap_in_a_nullable_column_are_counted`.
