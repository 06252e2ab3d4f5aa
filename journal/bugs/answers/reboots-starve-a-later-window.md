# Reboots in a long window kept a later, short one incomplete

**How it showed.** Totals of 30 and of 10 minutes ran side by side. A gauge rebooted eight times early in the long window. The last short one, in which nothing had failed, named it for good.

**Found by.** An independent check.

**Cause.** The source read from the start of the longest window that was due, and kept its oldest eight stretches. None of them reached the short window.

**Fix.** As for [the total that lacked a reading](complete-total-lacks-a-reading.md). The limit of eight stretches holds for each window, and keeps the newest. The readings of any earlier ones are fetched.

**Test.** `tests/stories/test_subtotals.py::test_reboots_early_in_a_long_window_cost_nothing_to_a_short_one_that_ends_with_it`

**Cost.** None.

**Tried and failed.** Nothing.
