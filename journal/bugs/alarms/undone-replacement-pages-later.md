# A text that was undone within seconds still reported a window, and paged every gauge

**How it showed.** An alarm's window was changed from 1 minute to 30 by mistake, and back at once. The minutes went on without a gap. At the end of the half hour the withdrawn text reported its total of a drizzle, over the threshold.

**Found by.** An independent check.

**Cause.** A replaced text finishes a window that began before its successor's first, so that no time goes unwatched. Nothing asked whether the text before it had watched that time.

**Fix.** A text that has had no window needs none, if an earlier one covers the time at least as soon.

**Test.** `tests/stories/test_shortened_windows.py`: `test_a_longer_text_that_is_undone_before_its_first_window_never_has_one`.

**Cost.** None.

**A second bug of the replaced text.** While it finished its last window, each table's load and each mark was refused, if its successor's rule named a column that it lacked. Its renewal was held to that rule, and no longer is. An independent check found it. The test is `test_a_replaced_text_that_lacks_the_new_value_does_not_hold_up_a_table`, in `tests/base/test_levels.py`.
