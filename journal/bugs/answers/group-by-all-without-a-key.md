# `GROUP BY ALL` with no column and no aggregate gave one row for each source

**How it showed.** `SELECT count(*) OVER () FROM rain WHERE mm >= 0 GROUP BY ALL` gave 8 rows of 8 in a complete window. DuckDB gives 24 rows of 24.

**Found by.** An independent tester of the core.

**Cause.** Any `GROUP BY` was taken to group, so the readings were replaced by flags. When `ALL` finds nothing to group by, DuckDB does not group.

**Fix.** Such a SELECT is not summarised in the mesh.

**Test.** `tests/stories/test_unusual_sql.py::test_a_select_that_is_not_grouped_after_all_keeps_a_row_for_each_reading`

**Cost.** Its matching readings come to the base.
