# A self-join's alarm cleared when the place's only partner was retired

**How it showed.** It rained on. So it was with a probe whose gauge only a later text of the query had needed.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** The keeper compared the names of the tables that reached a place, and only with the text under which the alarm began.

**Fix.** It counts the uses of each table that have no source for the place, now and when that last matched. If there are more, the place is unwatched.

**Test.** `tests/base/test_unwatched_places.py`: `test_nor_does_a_gauge_whose_partner_in_its_own_table_is_retired`, and the next.

**Cost.** None.
