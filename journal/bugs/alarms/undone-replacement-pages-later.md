# A text that was undone within seconds still reported a window, and paged every gauge

**How it showed.** An alarm's window was changed from 1 minute to 30 by mistake, and back at once. The minutes went on without a gap. At the end of the half hour the withdrawn text reported its total of a drizzle, over the threshold.

**Found by.** An independent check.

**Cause.** A replaced text finishes a window that began before its successor's first, so that no time goes unwatched. Nothing asked whether the text before it had watched that time.

**Fix.** A text that has had no window needs none, if an earlier one covers the time at least as soon.

**Test.** `tests/stories/test_shortened_windows.py`: `test_a_longer_text_that_is_undone_before_its_first_window_never_has_one`.

**Cost.** None.
