# An infinite value raised nothing, and hid its place's other rows

**How it showed.** `infinite-ratio-raises-nothing`: rain over a guidance of 0 mm is infinity. The catchment's other gauge had a ratio of 3, over a threshold of 1. No alarm was raised.

**Found by.** An independent check.

**Cause.** A place's worst value was taken first, and then made None if it was not finite, since JSON has no infinity.

**Fix.** Infinity becomes the greatest double, so it passes each threshold and sorts first. NaN, as of 0 over 0, counts as NULL before the worst is taken.

**Test.** `tests/base/test_levels.py`: `test_an_infinite_value_is_the_worst_and_one_that_is_no_number_hides_no_other`.

**Cost.** Such an alarm's value reads 1.797e308.
