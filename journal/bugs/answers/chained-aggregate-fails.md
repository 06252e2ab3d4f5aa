# The checks on a query overlooked the column before the dot of a chained call

**How it showed.** An independent check found that `SELECT node, mm.sum() ... GROUP BY node` failed in every window that
excluded a node, once ties were judged. `mm.first()` had always been admitted, though `first(mm)` is refused.

**Found by.** An independent check.

**Cause.** DuckDB's parser takes `mm` there for the name of a schema, and leaves it to the binder to make it an
argument. The checks read the parser's tree.

**Fix.** As the tree is read, the column becomes the call's first argument, so every check sees both spellings alike.

**Test.** `tests/query/sandbox/test_session.py::test_a_chained_call_is_screened_like_any_other`, and
`tests/query/answers/test_influence.py::test_where_it_cannot_the_other_gauges_rows_stay_firm`

**Cost.** None.

**Independent check.** Chains on qualified columns, on expressions and on a table called `main` were exact with sleeping nodes.
