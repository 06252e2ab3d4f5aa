# A lookup table's column took a series out of a PI file

**How it showed.** A query selected `total` from a subquery. A table that it did not read had a column of that name, and the file had no series of `total`.

**Found by.** An independent test of the released programs.

**Cause.** A column counted as static, and so as part of a place, by its bare name.

**Fix.** It is [followed to its table](filtered-total-is-exported-as-instantaneous.md).

**Test.** `tests/serve/test_export_changes.py`: `test_a_total_is_accumulative_however_it_is_written`, whose deployment has such a table.

**Cost.** `x` and `y` now count as columns of `nodes.csv`, and get no series.
