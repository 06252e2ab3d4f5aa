# Retention gave up a window that had only just ended

**How it showed.** With `keep_days = 2`, a total of 52 hours began at once and lacked a gauge. After a restart it was never revised.

**Found by.** An independent check.

**Cause.** A window was given up if it started below the floor. One that begins at once can start there, however young it is.

**Fix.** A window goes by its end, at a restart and on the shelf. No report on it is older than that, so it has them all. The shelf knows only starts, so it reaches below the floor by the longest window that has a report.

**Test.** `tests/base/test_retention.py::test_a_young_window_that_starts_below_the_floor_is_still_revised`
The script that first showed it edited `keep_days = 400`, which `init` now writes as a comment. It was run with that line made live, and no other change.

**Cost.** The evidence for windows that wait for a retired node stays for up to a window and a day longer.

**Tried and failed.** Nothing.
