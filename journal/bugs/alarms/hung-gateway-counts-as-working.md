# A gateway that only pinged counted as working

**How it showed.** After 150 s with no `State` there was no alarm or warning.

**Found by.** An independent check, on real processes.

**Cause.** The age of the last `State` was never looked at.

**Fix.** It lapses after 30 s of listening. A stall of the base counts for 5 at most.

**Test.** `tests/stories/test_mesh_alarms.py`: `test_a_gateway_that_only_pings_is_not_connected`.

**Cost.** None.

**Tried and failed.** Nothing.
