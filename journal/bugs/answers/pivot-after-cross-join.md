# A `WHERE` was pushed beneath an `UNPIVOT`, and a complete window had a wrong count

**How it showed.** `FROM rain r CROSS JOIN (SELECT 50 AS cap) t UNPIVOT (mm FOR what IN (mm, cap)) WHERE mm > 8` counted
nothing in dry weather.

**Found by.** The audit of `fc189c9`.

**Cause.** DuckDB applies the `UNPIVOT` to the whole join, so `mm` is no longer the gauge's column. sqlglot hangs it on
the last table, and prints it back in the same place, so the check of fidelity saw no difference.

**Fix.** A SELECT is understood only if every item of its `FROM` has nothing but known parts. Otherwise none of its
readings stay at home.

**Test.** `tests/query/pushdown/test_rules.py::test_no_condition_is_pushed_beneath_an_unpivot_of_the_whole_join`

**Cost.** Such a query ships all its readings.

**Independent check.** Some fifteen unusual `FROM` clauses, with nested, natural and lateral joins, lists of aliases and ordinality, were held against DuckDB. All that were admitted were exact.
