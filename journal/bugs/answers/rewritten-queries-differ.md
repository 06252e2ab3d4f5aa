# Three kinds of query got other rows from the mesh than from DuckDB

**How it showed.** With no fault: `HAVING avg(mm) > 12.7` when every reading was 12.7, `ST_DWithin` with a distance of
16 digits, and grouping sets that spelt one column as both `zone` and `r.zone`.

**Found by.** The audit of `fc189c9`.

**Cause.** With no groups, or beside a `sum`, a `count` or another `avg`, DuckDB's optimiser turns `avg` into a rounded sum over a
count, which can differ from the true quotient in the last digit. `ST_DWithin` squares its distance as a double, and the
nodes exactly. And the rewriting over partials gave every column its table's name, though DuckDB takes two spellings in
grouping sets for two columns.

**Fix.** `pushdown/averages.py` divides as DuckDB does in the three everyday cases where that is known. Elsewhere an
average is folded only if it is merely shown. A distance is tested in the mesh only up to 2^24 units of its last digit,
as for `ST_Distance`. Grouping sets with two spellings are not folded.

**Test.** `tests/query/pushdown/test_rules.py::test_nothing_is_pushed_down_that_would_round_or_group_in_another_way`

**Cost.** The queries that are no longer pushed down send their readings instead of totals. Outside the known cases, an
average that is merely shown may differ from DuckDB's in the sixteenth digit.

**Independent check.** 977 random queries had `HAVING avg(...)` on its threshold, and 163 were folded. Three had wrong rows, since a second average also changes how DuckDB divides. Such a query is now folded only if its averages are merely shown.
A second check drew 749 more, with repeated, `DISTINCT` and otherwise spelt averages. All 91 that were folded were right.
