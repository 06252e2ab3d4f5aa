# A total whose window ended in mid-round was never completed

**How it showed.** A gauge slept for two minutes over the end of such a window. The window named it for good, though its log was whole.

**Found by.** An independent check.

**Cause.** Its subtotal ended with the round, so the base refused it as malformed, and asked for the same again.

**Fix.** As for [the total that lacked a reading](complete-total-lacks-a-reading.md).

**Test.** `tests/stories/test_subtotals.py::test_a_window_that_ends_in_mid_round_is_completed_by_a_subtotal`

**Cost.** None.

**Tried and failed.** Nothing.
