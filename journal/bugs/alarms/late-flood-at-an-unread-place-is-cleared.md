# A late flood at a place that was no longer read got the all-clear

**How it showed.** A gauge was cut off, was retired, and returned with a flood. Its alarm cleared at once.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** A finding says that a place is unwatched only if that was then in alarm.

**Fix.** When a revision raises or would clear an alarm, the newest window's text is asked whether it reads the place.

**Test.** `tests/base/test_unwatched_places.py`: `test_a_late_flood_at_a_place_that_is_no_longer_read_gets_no_all_clear`.

**Cost.** None.
