# A zoned window kept 24 hours on a day of 23 or 25

**How it showed.** `HOPPING (SIZE 1 DAY, ADVANCE BY 7 DAYS, OFFSET 6 DAYS, TIME ZONE 'Europe/London')` took in the first hour of Monday in March, and left out the last of Sunday in October.

**Found by.** An independent reading of the code.

**Cause.** Only whole advances were counted on the clock. The rest of the size was elapsed time, in the verifier too.

**Fix.** A window ends when the clock shows its size more. One that is no longer than the change itself keeps its length, or it could end before it began.

**Test.** `tests/query/test_windowing.py::test_a_window_whose_size_is_no_multiple_of_its_advance_ends_by_the_clock_too`

**Cost.** Such windows end an hour sooner or later than they did, on two days of the year.

**Tried and failed.** Nothing.
