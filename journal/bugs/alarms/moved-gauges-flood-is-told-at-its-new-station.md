# A moved gauge's late flood was told of its new station

**How it showed.** The new station was in alarm, and escalated for the old one's flood.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** A match that no other alarm took went to the node's open one, wherever that was.

**Fix.** It gets an alarm of its own, which is withdrawn at once, as it would have been when the other was raised.

**Test.** `tests/base/test_unwatched_places.py`: `test_a_moved_gauges_late_flood_is_told_of_its_old_station_though_the_new_one_is_in_alarm`.

**Cost.** Each worse window of that flood is another alarm.
