# A gauge that was moved took its alarm along

**How it showed.** Rain at Ford showed under Mill's acknowledged alarm, with no event.

**Found by.** An independent check, on real processes.

**Cause.** A place was known by its node alone.

**Fix.** If both its name and its position have changed, it is another place. The old alarm is unknown, or is withdrawn for a new one.

**Test.** `tests/base/test_unwatched_places.py`: `test_a_gauge_that_is_carried_to_another_station_leaves_its_alarm_behind`.

**Cost.** None.

**Tried and failed.** Nothing.
