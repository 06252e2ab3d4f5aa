# A name that a star's `RENAME` gave was taken for another, and complete windows were wrong

**How it showed.** In `NOT EXISTS (SELECT * RENAME (saturation AS mm) FROM soil s WHERE ... AND mm > 40)`, each complete window had nine false rows. A join whose star gave the name of a written alias lacked 63 rows of 81.

**Found by.** An independent tester, after the last fixes.

**Cause.** A scope knew only the aliases that are written with `AS`. So it took `mm` for the outer table's column, and pushed a condition down that the query does not have.

**Fix.** Where a select list has `COLUMNS`, `RENAME` or a star inside an expression, any name that no table of its own has may be an alias, and nothing is assumed of it.

**Test.** `tests/query/pushdown/test_rules.py::test_a_name_that_a_star_gives_is_neither_an_outer_column_nor_a_written_alias`

**Cost.** Such a subquery's conditions on the outer table are left to the base.
