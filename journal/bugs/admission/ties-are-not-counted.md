# A join of the highest rows was admitted, though in dry weather all rows tie

**How it showed.** `QUALIFY mm = max(mm) OVER (PARTITION BY node)` under a join was priced at one row for each gauge, and has 4.7 million with no rain. A join of three tables on `dense_rank() OVER (ORDER BY node)` was admitted, and the same on `node` was refused.

**Found by.** It was left open by [an earlier fix](subquery-rows-are-not-counted.md). An independent tester added the second.

**Cause.** Rows were taken not to tie.

**Fix.** Only a bare `node` or `ts` in the ranking's order or partition is sure to break a tie. Whichever of a table's two is missing becomes a key of the rows that are kept.

**Test.** `tests/base/catalog/test_budget.py`: `test_a_ranking_is_priced_for_its_ties` and the next two. Three older cases wanted such a ranking by `mm` admitted at 4.7 million rows. They now rank by time.

**Cost.** A large join that keeps the highest rows must break their ties, as by `ORDER BY mm DESC, ts`. An equality of ranks that can tie is taken to pass. No query of the saved trials is refused.
