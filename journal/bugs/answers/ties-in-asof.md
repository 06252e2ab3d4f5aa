# The strategy decided ties in ASOF joins and unusual calls of arg_max

**Replaced.** [Ties are now broken](../../decisions/ties.md). The code and tests named here have gone, and so has whatever was left open.

**How it showed.** With 2,000 dry readings that the query filters out, an `ASOF` join of subqueries took another of two tied probes. So did `arg_max` under a join with `FILTER`, `OVER`, a third argument or `COLLATE`, and `arg_max_null`.

**Found by.** An independent check.

**Cause.** Readings that only some strategies send change the sizes of the tables, and so [DuckDB's plan](ties-under-a-join.md).

**Fix.** Such a query is answered from the readings that have a match in one of its blocks (`query/answers/needed.py`). Every strategy brings those, so DuckDB gets the same tables.

**Test.** `tests/query/sandbox/test_ties.py::test_any_other_tie_is_broken_alike_whatever_else_has_reached_the_base`

**Cost.** The base joins such a window once more, which admission does not price. `meshjoin verify` runs the text over all readings, so it may blame such a tie under any strategy, `ship-all` too.

**Tried and failed.** Nothing.

**Limits.** With over 150 million pairs to test, all that pass their own predicates are kept, which a strategy could still change. A tie in a query around flags or totals that the mesh has worked out was not looked into.
