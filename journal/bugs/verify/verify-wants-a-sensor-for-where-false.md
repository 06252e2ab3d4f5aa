# The verifier wanted a stopped sensor listed by a query that reads no station

**How it showed.** Odd seed 8300017 failed: `SELECT count(*) FROM rain WHERE false` did not have a stopped gauge in `no_reading`. The other queries did.

**Found by.** Fresh seeds of the swarm.

**Cause.** The verifier takes every source to be needed if a query tests only measured columns. One that tests no column passed for that. The engine is right: such a query has no source.

**Fix.** With a conjunct that names no column, and does not simplify to `TRUE` as `1 = 1` does, the verifier makes its exact test of whether a reading would change the answer.

**Test.** `tests/verify/test_stopped_sensors.py`

**Cost.** None.
