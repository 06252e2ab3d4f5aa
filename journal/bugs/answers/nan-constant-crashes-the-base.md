# A NaN constant crashed the check of casts

**How it showed.** `SELECT avg(mm) * 'NaN'::DOUBLE FROM rain` gave 500 over the API. In `queries.sql` it stopped the base at every start.

**Found by.** An independent check of [the fix](impossible-cast-fails-every-window.md) that caused it.

**Cause.** DuckDB writes a NaN in its plan as `NAN`, which Python's JSON reader refuses, and nothing caught that.

**Fix.** Both checks that read a plan share one reader (`query/sandbox/session.py`). It mends that spelling, and lets through a plan that it still cannot read.

**Test.** `tests/base/catalog/test_casts.py::test_a_nan_in_the_plan_neither_breaks_the_check_nor_hides_a_cast`

**Cost.** None.

**Tried and failed.** Nothing.
