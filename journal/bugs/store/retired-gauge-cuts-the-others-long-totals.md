# Retiring one gauge cost the others their long totals

**How it showed.** The only gauge with a threshold of 6.5 was retired. The others, at 7 and 8, lost their earlier panes.

**Found by.** An independent check.

**Cause.** Panes passed on only if the compiled code was the same. Its scale, and whether a threshold is a constant, depend on the stations that are present. The retired gauge's own part was dropped for the same reason.

**Fix.** Evidence passes [by what a block means to each source](../../decisions/inheritance.md). Totals are converted where the scale has changed.

**Test.** `tests/stories/test_inheritance.py::test_panes_outlast_the_gauge_whose_threshold_shaped_the_code`, and `tests/base/evidence/test_meaning.py`

**Cost.** A retired source's evidence has a new key, to which a start copies what an older store has.

**Tried and failed.** Nothing.
