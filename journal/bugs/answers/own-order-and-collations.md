# Breaking ties changed what a query means, and a collation left ties open

**Found by.** An independent check, as `lead-with-its-own-order-is-wrong`, `collate-anywhere-turns-asof-ties` and `another-query-changes-a-collated-group`. Drawn queries found a fourth.

| how it showed | cause | fix |
|---|---|---|
| `lead(mm ORDER BY ts) OVER (PARTITION BY node)` was NULL in every row. `row_number`, `lag` and `ntile` went the same way | A call with an order of its own heeds the frame. The tie-breaker gave `OVER` an `ORDER BY`, which shrank the default frame to the rows so far | Such a call keeps its frame, and only its own order is made total. The verifier had the same mistake |
| A `COLLATE` in a filter gave an `ASOF` tie to another probe | A sort key knows no collation, so any `COLLATE` in the text turned the tie-break off, with no objection. `arg_max` with a count had the same hole | Only a key that may be collated is left alone: one that says `COLLATE`, or any text in a query that has a collated column. That is refused |
| A group under `COLLATE NOCASE` changed its spelling when another query was added | The readings were trimmed to those that every strategy brings only if the text went by an order | They are trimmed for every answer that can follow the order of rows, so sums of doubles keep their last digit too. A new query that shows a collated value for several rows is refused, as its spelling could still change from window to window, and with it an alarm's place |
| `row_number(ORDER BY ts DESC) OVER ()` numbered the rows as they lay, but only when every reading passed the filter | DuckDB drops a filter that is always true, and over a bare scan it ignores the call's own order | The order moves into `OVER`, where it means the same |

**How it was judged.** `tests/support/drawn_orders.py` draws window calls, frames, ordered aggregates, limits, `ASOF` joins and collations, over readings in which nothing that decides a row ties.
It compares the base, the most frugal strategy and the verifier with DuckDB on the text as written. Before the fix 21 of 400 seeds were wrong.
Of 2,400 fresh seeds from 10,000, 1,971 agreed, 206 were refused and DuckDB had no such form for 222. In the last one, 10,540, plain DuckDB met its own bug of the fourth row, and the base was right. The drawn windows now have a reading that fails the filters.

**Tests.** `tests/query/sandbox/test_ties.py`, from `test_drawn_orders_with_no_ties_mean_what_they_do_to_duckdb` on.

**Cost.** Some queries with a collation are refused when they are submitted, with the advice to use `lower(...)`. Stored ones run on. A query with a collation or a sum of doubles has its readings joined once more in each window, which was not timed.

**Left.** A `lag` or `fill` over a `RANGE` with an offset is refused needlessly, as before. Readings are not trimmed while any mark exists, so the last digit of a sum of doubles can then follow the plan.
