# The verifier excused an unlisted stopped sensor under `WHERE 1`

**How it showed.** By reading: a true constant that did not simplify to `TRUE` was taken to rule stations out, so the looser test applied.

**Found by.** An independent review of [an earlier fix](verify-wants-a-sensor-for-where-false.md).

**Cause.** The constant was reduced by sqlglot, which knows neither casts to boolean nor calls.

**Fix.** DuckDB evaluates it.

**Test.** `tests/verify/test_stopped_sensors.py`

**Cost.** None.
