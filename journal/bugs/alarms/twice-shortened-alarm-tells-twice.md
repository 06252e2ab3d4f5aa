# An alarm that is shortened twice can tell one flood twice (open)

**How it showed.** Its windows went from 10 minutes to 2, and then to 30 s, while six gauges were cut off. One or two of them were raised twice, as the order of the revisions decided. In a simulation the second call is an escalation.

**Found by.** An independent check, on real processes.

**Cause.** Not traced. Probably one page must stand for two nested long windows, and is moved from one before the other is joined.

**Fix.** None was tried, for want of time.

**Test.** `tests/stories/test_shortened_windows.py`: `test_a_cut_off_gauges_flood_that_three_texts_have_is_told_once`, expected to fail.

**Cost.** None.
