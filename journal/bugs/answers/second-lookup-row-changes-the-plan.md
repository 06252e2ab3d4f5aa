# A station that alone has two rows in a lookup table changes the others' plan (open)

**How it showed.** `sum(mm * factor)` over a table that lists one gauge twice. When that gauge is retired it is `excluded` from the windows under way. By reading, to load the second row costs a dead gauge its panes.

**Found by.** An independent check.

**Cause.** A lookup table's column is a constant of each station only if every station has one row. Otherwise the base joins readings, and its SQL cannot take some sources as sums.

**Fix.** None.

**Test.** `tests/stories/test_inheritance.py::test_a_leaver_counts_though_it_alone_has_two_rows_in_a_lookup_table`, expected to fail.

**Tried and failed.** [The mend of empty cells](empty-cell-changes-the-plan.md) does not reach it, since each row may have its own filter and group.

**Not built.** To prove the leaver's windows from every source's readings. That would fetch the whole window from the whole mesh, and cost each dead source its panes. Or one block for each further row, which the rewriting over partials cannot take yet.
