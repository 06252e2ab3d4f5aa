# A tie in `arg_max` was broken another way when an unrelated gauge returned, so a row that was not provisional changed

**How it showed.** Two saturated probes tied as the wettest of a catchment. The row named one while a gauge of another
catchment slept, and the other once it woke.

**Found by.** The audit of `fc189c9`.

**Cause.** A row was firm if no excluded node could take part in it. But DuckDB chooses its join order by the sizes of
the tables, and a tie goes to whichever row it meets first. So any reading can change any row that depends on the order
of rows, which includes the last digit of a sum of doubles.

**Fix.** `query/sandbox/steadiness.py` lists what is known not to depend on that order: counts, extremes, quantiles,
ranks, sums of exact numbers, and choices in which no tie is possible, such as by `ts` within one node of one table.
`DISTINCT ON` is not trusted beside `unnest`, nor beside a star that may put another column under the name `ts`.
With anything else, every row is provisional while a source is excluded.

**Test.** `tests/query/answers/test_influence.py::test_where_the_order_of_rows_may_matter_every_row_is_provisional`

**Cost.** More rows are provisional while a source is missing: all those of `stddev`, of `arg_max` over a join, and the
like. No answer changes.

**Independent check.** Aliases called `ts` or `node`, doubles inside `sum`, and unusual trees were tried. `* REPLACE` and `unnest` under `DISTINCT ON` were wrongly trusted, and were mended. For the verifier, see [verify-blames-a-tie](../verify/verify-blames-a-tie.md).
