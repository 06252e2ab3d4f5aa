# Millions of rows were admitted if they came through a subquery that joins or groups

**How it showed.** A join over `(SELECT DISTINCT * FROM rain)`, or a filter on a `WITH` that joins, had 4.7 million rows
in each window. It was admitted, and no window could be answered. So was a plain join that began with `FROM`.

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** For pricing, only a subquery that picks from one table was merged into its reader. The rest were tables of
unknown size, and were left out. Where `FROM` comes first, the parser hangs the joins on the first table.

**Fix.** `query/answers/unnesting.py` also merges a subquery that joins, ranks, or groups by station or by time. Each of
its tables is marked with how many of a station's readings the grouping leaves. The reader's conditions then count as
they would in one SELECT. A SELECT that reads a `UNION` is priced as one for each side, and [they add up](union-is-priced-by-one-side.md). **Still not counted:** a subquery with `LIMIT`, one that groups
several stations together, or one whose ranking the reader tests. A window of theirs that overflows is reported as
incomplete, with the reason.

**Test.**
`tests/base/catalog/test_budget.py::test_millions_of_rows_are_refused_though_they_come_through_a_subquery_that_joins_or_groups`,
and `test_a_summary_of_the_same_readings_with_few_rows_is_admitted` for the reverse. For unions:
`test_a_join_that_reads_a_union_is_priced_by_its_rows` and the next. What is open: `test_a_join_that_reads_a_subquery_with_a_limit_is_priced_by_its_rows`, an expected failure.

**Cost.** Such a statement is refused where its flat form is. A condition on an aggregate is taken to pass.

**Independent check.** The fix erred both ways. It refused "the latest reading of each gauge" when that was written as a join on `max(ts)`, which now leaves one reading.
And it still admitted a named `WINDOW`, a `QUALIFY` that ranks nothing, and `GROUP BY ts // 1000`. A second check found two `QUALIFY`s that this refused, and three more that were admitted. All are now among those tests' cases.
Where the text does not show that a `QUALIFY` keeps many rows, it is taken to keep one of each partition.

**Independent check.** Since a union's sides are added up, each is priced as the whole join. So twelve thresholds written as a union of constants, or ten bands of values, are refused at ten times their size (`test_a_union_of_constants_does_not_multiply_the_price_of_a_join`, expected to fail). The sum stays, since without it an admitted window was lost. A lookup table does the same job.

**Since then,** the constants of such a union are written into its reader's conditions, so that test passes. Bands of values are still priced many times (`test_nor_does_one_whose_parts_share_the_readings_by_value`). [Rankings, groups and limits](subquery-rows-are-not-counted.md) are counted.

**Bands of values** now count once. `query/answers/bands.py` writes a `UNION ALL` as one SELECT if its parts read one table, differ only in constants, and compare a measured column, or one expression of it, with numbers so that no reading is in two (`test_named_bands_count_once_unless_a_reading_can_be_in_several`). Parts that the text does not show to be apart still add up, so the issue stays listed (`test_so_do_parts_that_list_their_values`).
