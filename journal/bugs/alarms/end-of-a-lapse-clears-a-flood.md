# The window with the last seconds of a long lapse gave the all-clear

**How it showed.** A gauge revived 20 s into a minute, and that total fell short.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** A lapse was cut to the window before it was measured.

**Fix.** It is measured from its own start. For its first seconds there is no fix: when that window is reported, a sensor that has died looks just like a sound one that has skipped two samples. That was wrong: [two skipped samples can count too](short-lapse-clears-a-flood.md).

**Test.** `tests/stories/test_lapses.py`: `test_the_last_seconds_of_a_long_lapse_count_too`.

**Cost.** None.
