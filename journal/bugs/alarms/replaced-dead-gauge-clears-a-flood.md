# Replacing a dead gauge gave the all-clear in a flood

**How it showed.** Its total lacked the minutes in which it had been dead. So it was if a place's only gauge was retired, and another added later.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** Lapses were not looked for in a node that had left. And a place passed for watched if it had a source now.

**Fix.** A leaver's lapses count up to its leaving. A place is unknown while its window has a time in which one of its uses had no source.

**Test.** `tests/base/test_unwatched_places.py`: `test_a_new_gauge_gives_no_all_clear_for_the_time_before_it`.

**Cost.** A new place's first alarm cannot clear until its gauge has served a whole window.
