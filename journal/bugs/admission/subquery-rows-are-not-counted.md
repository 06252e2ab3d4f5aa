# A join of millions of rows was admitted if a subquery had a `LIMIT`

**How it showed.** `(FROM rain ORDER BY ts, node LIMIT 1000000)` joined to the probes was admitted, where the same join of `rain` is refused.

**Found by.** It was left open by [an earlier fix](rows-through-a-subquery.md).

**Cause.** A subquery with a `LIMIT` was not merged into its reader for pricing, so its rows counted as none.

**Fix.** One that reads a single sensor table is merged into a reader that joins. Its limit is shared among the stations that have a partner.
**Still open:** a subquery whose ranking the reader tests, one that groups several stations together, and a `LIMIT` over a join. To take the test of a ranking to pass would refuse "the latest reading of each gauge".

**Test.** `tests/base/catalog/test_budget.py::test_a_join_that_reads_a_subquery_with_a_limit_is_priced_by_its_rows`, and `test_a_join_of_the_few_rows_that_a_limit_leaves_is_admitted` for the reverse. The test of a ranking is expected to fail.

**Cost.** A burst is priced on top of the limit, though it cannot pass that.

**Tried and failed.** Nothing.
