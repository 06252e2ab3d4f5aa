# A window was admitted that the log could not hold once samples came a little late

**How it showed.** With no fault, a gauge whose samples were up to 3 ms off the grid overwrote the start of a 40-minute
window before the window had closed. The count was never complete.

**Found by.** The audit of `fc189c9`.

**Cause.** The timer writes a blank record when a period passes with no sample, so a sample that is 1 ms late takes two
records. Admission counted one.

**Fix.** Admission counts two records a period, or the table's burst if that is more. No order of gaps can take more. It
also counts the record before the window, which shows that there is no hole.

**Test.**
`tests/planner/test_admission.py::test_the_longest_window_that_is_admitted_is_complete_though_every_sample_comes_late`

**Cost.** The longest window over a table with no burst is halved: 57 hours with the default flash and a sample every 10
s.

**Independent check.** Six orders of late, missing and bursting samples, at bursts of 1 to 3, each in the longest window
that is admitted: all complete.
