# Under `IN`, an alarm cleared when its place's only gauge was retired

**How it showed.** `catchment IN (SELECT catchment FROM rain ...)` stopped matching, and the windows passed for quiet.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** Tracing leaves out what it does not understand. That is safe for saying which sources could matter, but not for saying that one still watches a place. Such a subquery's gauges were traced to every place.

**Fix.** `IN` and `= ANY` over static columns are traced as joins, also with `GROUP BY`. Where any condition that may pair stations is left out, as under `OR`, `LIMIT` or a lookup inside the subquery, the tracing says so. The place is then judged as if it could not be traced.

**Test.** `tests/base/test_unwatched_places.py`: `test_nor_does_a_gauge_elsewhere_however_the_join_is_spelt`.

**Cost.** Under those other forms, a retired gauge keeps other places' open alarms unknown too.
