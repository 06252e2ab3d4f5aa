# A join on a condition that no node can test named nodes that are no source

**How it showed.** With `ON ST_Distance(r.pos, s.pos) / 1000 <= 0.2` or `ON lower(r.district) = lower(s.district)`, the crash of a probe with no partner left whole windows incomplete for good, though no row was lacking.

**Found by.** An independent tester of the core.

**Cause.** A static condition on two tables that could not be lowered was taken for true, so every station was paired with every other.

**Fix.** DuckDB finds the true pairs once. The block pairs only stations that those link, and that are no farther apart than the farthest of them (`query/pushdown/partners.py`).

**Test.** `tests/query/pushdown/test_rules.py::test_a_static_condition_that_no_node_can_test_still_chooses_the_pairs`, and the test after it.

**Cost.** Planning such a query lists its pairs of stations, and the plan gains up to two columns. Where the condition is neither an equality nor a distance, some sources are still paired needlessly.

**Independent check.** Only a short list of functions was asked about, so `split_part`, a collation or a great-circle distance still paired everyone. Now any condition is, unless it has a lambda or a correlated subquery. Those may read other values than the two stations', and remain as an expected failure.

A third check found **wrong answers** from these mends, before they were released: a comprehension's variable was taken for a column or an alias, and so was a table's own name, which left true pairs out of complete windows. A condition is now asked about only if every part of it is of a kind that is known to be safe (`test_a_name_that_duckdb_binds_to_something_else_takes_no_source_away`).

**Lambdas and correlated subqueries, later.** DuckDB is given such a condition as it was written, over the two sides' stations. That is done only if they are all that the outermost SELECT reads,
and no word of the condition is spelt like a measured column, `ts`, an alias, a sensor table or a whole row. The first attempt gave a wrong answer in `tests/query/pushdown/test_names.py`:
an `ON` that does not see every table can resolve a name otherwise. So it must stand in `WHERE` or in the last `ON`. Inside `WITH` or a subquery every station was still a source.

**Wherever it stands.** Those limits on the query's shape have given way to one on the condition's words. DuckDB takes a name's innermost meaning, so an outer SELECT matters only for a name that the two sides lack, and then the question does not bind, and nothing is assumed.
Each word that a side's table bears must be in plain view, and borne by no other table. So the condition may now stand in a subquery, under `WITH`, in any `ON`, beside a third table, or in an `EXISTS`. An alias is written out too, in any SELECT that sees no outer names.
`test_also_within_another_query_or_beside_another_table` failed in all 9 cases. Of 874 random texts that were drawn for clashing names, 257 took this path, and none lost a row.
Such a text gets a new block at an upgrade, so its open windows are proved again from the logs. A condition that reads a table made by `WITH` is still left to the base, as are the joins that no rule understands.
