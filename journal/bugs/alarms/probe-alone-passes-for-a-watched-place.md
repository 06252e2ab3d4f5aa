# A join's alarm cleared when the place's only gauge was retired

**How it showed.** The join was spelt with `EXISTS`, `IN` or `LEFT JOIN`, or its windows rolled and still held the retirement.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** A place counted as watched if any source reached it, and the probe still did.

**Fix.** Each table that reached the place when its alarm began must still do so, if the query still reads that table.

**Test.** `tests/base/test_unwatched_places.py`: `test_a_probe_alone_does_not_watch_a_place_whose_gauge_is_retired`.

**Cost.** After a restart, the earlier text's sources are traced once more, on the base's loop. That was not timed.

It did not reach [`IN`](in-subquery-clears-a-place-with-no-gauge.md), or [self-joins](lost-partner-clears-an-alarm.md).
