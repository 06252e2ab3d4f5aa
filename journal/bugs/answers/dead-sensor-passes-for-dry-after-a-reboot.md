# A dead sensor passed for dry in a window that ended with a longer one

**How it showed.** A gauge rebooted early in a window of 30 minutes, and its sensor later stopped. The window of 10 minutes that ended with it did not list the gauge in `no_reading`.

**Found by.** An independent check.

**Cause.** The source said that it had no reading only if that was so of the longest window that was due.

**Fix.** As for [the total that lacked a reading](complete-total-lacks-a-reading.md).

**Test.** `tests/stories/test_subtotals.py::test_a_short_window_lists_a_dead_sensor_that_rebooted_in_a_longer_one`

**Cost.** None.

**Tried and failed.** Nothing.
