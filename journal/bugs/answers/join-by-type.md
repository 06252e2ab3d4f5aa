# A join of one of DuckDB's internal types was admitted, and returned corrupt values

**How it showed.** `JOIN BY (TYPE right_semi)` gave the invalid text of
[corrupt-answer-crashes-base](corrupt-answer-crashes-base.md). Corruption that happened to be valid would have been
published.

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** The screening allowed kinds of table by name, but any type of join. DuckDB has this syntax to test its own
joins.

**Fix.** The syntax is refused, whatever the type. The screening also allows types of join only by name, on DuckDB's own
tree.

**Test.** `tests/query/pushdown/test_statement.py::test_a_join_by_type_is_refused` and
`tests/query/sandbox/test_session.py::test_only_the_joins_of_sql_reach_the_engine`

**Cost.** None.

**Independent check.** Eleven spellings, with comments, odd spaces, subqueries, an unused `WITH` and `query()`, were each refused, also by the screening alone. Natural full joins and `ASOF LEFT JOIN` are still admitted.
