# One query that is now refused stopped every resume

**How it showed.** A run of `fc189c9` had a `DISTINCT` listing of an interval. `run --resume` upgraded the folder and then ended, at every try.

**Found by.** An independent test of the released programs.

**Cause.** An admitted text was spared only some of the newer refusals.

**Fix.** It is spared all of them: spellings under `DISTINCT`, ties, `JOIN BY` and DuckDB's own kinds of join, the parser's budgets, and the limits on columns, intervals and the size of the tree. The checks that keep out files, the clock and chance still apply, and every release made those. [A comparison of 837 texts](../../decisions/windows-across-releases.md) found 12 that `fc189c9` planned and `a52fd728` would not. It now finds none.

**Test.** `tests/upgrade/test_open_windows.py`: `test_a_text_that_fc189c9_admitted_goes_on_though_it_would_now_be_refused`.

**Cost.** None for new texts. An old one is still judged afresh, and refused with the reason, if it is resumed after a pause or its lookup table is loaded again.
