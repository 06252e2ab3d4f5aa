# A replacement was admitted that did not fit the air beside the text that it replaced

**How it showed.** Each text took most of a round by itself. While both ran, every window was incomplete.

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** The old text runs until its last window ends, and was left out of its replacement's judgement.

**Fix.** It counts for memory and air, as any text that is ending does, and not for energy. Since that passes, and a late
wave still arrives, they may together take a tenth more than a round. A refusal that is only for the overlap says so,
and says to drop the old text first. A preview, and a new version of a lookup table, are judged in the same way.

**Test.** `tests/planner/test_prices.py::test_a_replacement_that_fits_only_alone_is_told_to_drop_the_old_text_first`

**Cost.** A query that takes over half the air, replaced by one that shares none of its readings, must be dropped first, and
loses two minutes of windows. Judging a replacement takes up to twice as long.
