# An `ORDER BY` after a SELECT in parentheses was run over partial totals

**How it showed.** `(SELECT r.node, count(*) ... GROUP BY 1) ORDER BY count(*) DESC LIMIT 2` named the wrong gauges in a complete window.

**Found by.** An independent tester of the core.

**Cause.** DuckDB takes that clause into the SELECT. Our parser hangs it on the parentheses, where the rewriting never looked, so it counted one row for each source.

**Fix.** Such a SELECT is not summarised in the mesh.

**Test.** `tests/stories/test_unusual_sql.py::test_an_order_that_follows_the_parentheses_counts_matches`

**Cost.** Its matching readings come to the base.
