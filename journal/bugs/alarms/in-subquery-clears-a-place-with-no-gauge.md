# Under `IN`, an alarm clears when its place's only gauge is retired (open)

**How it showed.** `catchment IN (SELECT catchment FROM rain ...)` stopped matching, and the windows passed for quiet.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** By reading: such a subquery's gauges are traced to every place, so one elsewhere seems to watch this one.

**Fix.** [That for other joins](probe-alone-passes-for-a-watched-place.md) did not reach it. To call a place unknown after the loss of any gauge that reaches all places was rejected, as it would keep sound alarms open. The tracing should read `IN` as a join.

**Test.** `tests/base/test_unwatched_places.py`, expected to fail.

**Cost.** None.
