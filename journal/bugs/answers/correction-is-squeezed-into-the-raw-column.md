# A correction was squeezed into the raw column

**How it showed.** The manual's own gain of 1.08 changed no total of a gauge that tips 0.2 mm: each 0.216 became 0.2 again (`gain-is-rounded-away`).
A datum of 41.5 m on a `DECIMAL(5,3)` made every level 32.767 (`datum-offset-flattens-the-river`). Both answers were complete.
Corrected totals went to FEWS with flag 0, as originals (`corrected-total-is-flagged-as-original`).

**Found by.** An independent check.

**Cause.** A corrected value was put back into the raw column's integers, so that the mesh's predicates and terms could be run on it. Only an export of readings had a column that said "corrected".

**Fix.** To a query, a column that any mark corrects has the places and range that make every correction exact. [The decision](../../decisions/corrected-columns.md) says how totals from the mesh still serve.
An export of results has the column `calibrated`, which gives flag 1.
Marks that an earlier release stored keep their arithmetic, since a listing's published rows are made again from its readings. The base stores them again as exact ten minutes after it starts.

**Test.** `tests/stories/test_corrections.py`, `tests/query/test_marks.py`, and `tests/serve/test_marks.py::test_a_corrected_total_is_exact_and_goes_to_fews_as_corrected`.

**Cost.** A total or a listing of a corrected table is planned twice. Results and exports of that table have more places at every station, so 25.0 reads 25.000. A node's table of marks has one more column. The radio's work is unchanged.

**Tests that changed.** Two pinned the bug: that corrected values are rounded and clipped, which now holds only for an earlier release's marks, and that an offset beyond the raw range is refused.
