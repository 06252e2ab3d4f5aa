# `meshjoin verify` blamed a report for a sensor that its query rules out

**How it showed.** The sensor of a gauge outside `WHERE x > 200` died, and a sound run failed. A healthy gauge with a period of several windows did it too.

**Found by.** An independent check of the fix that caused it.

**Cause.** [The check for dead sensors](verify-misses-a-dead-sensor.md) took every node of the table for a source.

**Fix.** It judges only queries that filter by measurements alone, and sensors that have missed two periods.

**Test.** `tests/verify/test_excuses.py::test_a_sensor_that_is_ruled_out_or_slow_is_not_taken_for_a_hidden_one`. Only its first case fails without the fix: the slow sensor was reported, and not reproduced.

**Cost.** None, since the check has learnt to tell which other sources are needed.

**Tried and failed.** Nothing.
