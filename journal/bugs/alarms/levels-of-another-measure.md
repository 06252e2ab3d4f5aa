# New thresholds judged an old text's other measure, and rounding hid a filter

**How it showed.**

- One request changed `level` from metres to centimetres, and its threshold from 2 to 200. A river at 3 m got the all-clear. The change back paged a river at 0.4 m. A total over a shorter span, with a lower threshold, paged a drizzle.
- A query showed `round(sum(mm))` and had `HAVING sum(mm) >= 10`. Its rule was lowered to 3 with no objection, and 4.5 mm gave an all-clear.

**Found by.** [An independent check](../../checks/2027-01-10-fixes-to-alarms.md).

**Cause.** A replaced text got the new thresholds whenever it had a column of that name. And a filter was found only if it was spelt as the value was.

**Fix.** A rule is kept with its *measure*: the value's formula, and the window's length if that is a total. A replaced text with another measure keeps its own levels. A filter's number is followed through `round`, and through a positive factor or divisor.

**Test.** In `tests/base/test_levels.py`: `test_so_it_does_if_its_value_keeps_its_name_and_changes_its_unit`, `test_a_total_over_another_span_is_another_measure`, and three more texts for `test_a_filter_hides_the_levels_that_are_milder_than_it`.

**Cost.** If a formula is only spelt anew while its levels change, the old levels last until the new text's first window. More stored rules are found to contradict their filter, and stay unknown until they are set again.
