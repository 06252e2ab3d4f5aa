# A rain total was exported as a value at one moment

**How it showed.** `sum(mm) FILTER (...)`, and a sum that was named in a `WITH`, had the type `instantaneous` in a PI file.

**Found by.** An independent test of the released programs.

**Cause.** Only the outermost item of the select list was looked at.

**Fix.** `query/sql/lineage.py`, which follows nodes and times through subqueries, follows totals too: through filters, casts, rounding, a constant factor, a default, and sums of totals. A column that is a total in only some texts has a series of each type.

**Test.** `tests/serve/test_export_changes.py`: `test_a_total_is_accumulative_however_it_is_written`

**Cost.** Such series change their type, which a FEWS import may have to be told.
