# A reader that came after the run's end lacked the open windows, and was not told

**How it showed.** It had no report on ten windows, and got 200.

**Found by.** An independent check of the fixes.

**Cause.** Only unmade stand-ins counted, and those windows come afresh instead.

**Fix.** It gets 410 for those too, and for the last windows of a dropped query.

**Test.** `tests/stories/test_wiped_readers.py::test_a_reader_that_comes_after_the_end_is_told_of_windows_that_were_to_come_afresh`

**Cost.** None.

**Tried and failed.** Nothing.
