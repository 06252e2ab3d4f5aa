# A station that was NULL when an alarm was raised was excused for good

**How it showed.** It began to measure, the flood came to rest on it alone, and it turned NULL again. The alarm cleared.

**Found by.** Reading what follows from [dating an alarm back](since-stays-late.md), and then a test. The dating is not at fault: it picks the window that reports in order would have picked.

**Cause.** Only the window that raised the alarm was asked whether the station had a part in it.

**Fix.** It must also have lacked the column in the window of the last match.

**Test.** `tests/stories/test_lapses.py`: `test_a_station_that_was_null_at_the_raising_is_not_excused_once_the_flood_rests_on_it`.

**Cost.** None. A station that measured only between those two windows was still excused, [until the next fix](brief-measure-clears-a-flood.md).
