# `node` and `ts` gained no place or time through `UNPIVOT`, or an alias that was used again

**How it showed.** `SELECT node, ts, v FROM rain UNPIVOT (...)` had no `_utc` or `_latitude` columns. Nor had `again`, in `SELECT node AS gauge, gauge AS again`.

**Found by.** [An independent check](../../checks/2027-01-09-bugs.md), as a lead.

**Cause.** `query/sql/lineage.py` knew nothing of any column after a pivot, and looked names up only in tables.

**Fix.** The columns that an `UNPIVOT` does not name pass through it. A name that no table bears is looked up among the earlier items of its select list.

**Test.** `tests/query/answers/test_lineage.py`, which also has the names that must gain nothing.

**Cost.** Those queries' rows have more columns. A `PIVOT`, and an `UNPIVOT` that names its columns by a pattern or as strings, still give none.
