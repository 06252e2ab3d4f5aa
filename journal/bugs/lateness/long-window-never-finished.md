# The base asked for the same span for ever, and always got the same newest readings

**How it showed.** A gauge slept through a two-hour window: 100 minutes of rain, a freeze, and dry weather. Once it was back, the older readings never
came.

**Found by.** The audit of `fc189c9`.

**Cause.** An answer goes from the newest to the oldest, and is cut when it is full. The dry stretch was answered by its bounds, which leave it
lacking. So the next request ended where the last had.

**Fix.** An answer that has to be cut is made again without the band. It then holds only readings and holes, so the next request ends earlier.

**Test.** `tests/stories/test_long_answers.py::test_a_long_window_whose_newest_readings_lie_within_the_band_is_still_finished`

**Cost.** In such a span, readings that could not have matched are fetched too.

**Independent check.** Its tests fail without the fix, and no random backlog was left unfinished.
