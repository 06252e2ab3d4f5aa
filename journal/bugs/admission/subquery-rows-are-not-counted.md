# A join of millions of rows was admitted if a subquery had a `LIMIT`

**How it showed.** `(FROM rain ORDER BY ts, node LIMIT 1000000)` joined to the probes was admitted, where the same join of `rain` is refused.

**Found by.** It was left open by [an earlier fix](rows-through-a-subquery.md).

**Cause.** A subquery with a `LIMIT` was not merged into its reader for pricing, so its rows counted as none.

**Fix.** One that reads a single sensor table is merged into a reader that joins. Its limit is shared among the stations that have a partner.
A reader's test of a ranking becomes the subquery's `QUALIFY`. That keeps so many rows of each partition as its text shows, and all if it shows nothing, where it used to be one.
A subquery that cannot be merged, such as one that groups several stations or has a `LIMIT` over a join, multiplies the join by its rows, less those that an equality rules out.
**Still open:** rows are taken not to tie, though in dry weather every reading is its gauge's highest. To count ties would refuse every long "wettest reading" query, which other tests want admitted.

**Test.** `tests/base/catalog/test_budget.py::test_a_join_that_reads_a_subquery_with_a_limit_is_priced_by_its_rows`, and `test_a_join_of_the_few_rows_that_a_limit_leaves_is_admitted` for the reverse. For the rest, `test_rankings_limits_and_groups_leave_as_many_rows_as_their_text_allows`. `test_a_ranking_is_priced_for_its_ties` is expected to fail.

**Cost.** A burst is priced on top of the limit, though it cannot pass that. A distance to a subquery that cannot be merged is not counted, so such a join may be refused needlessly. No price changed in the saved trials or the standard scenarios.

**Tried and failed.** Nothing.

**Since then,** [ties are counted](ties-are-not-counted.md).
