# A count that was written with `row_number` cleared on one lost sample

**How it showed.** `QUALIFY row_number() OVER (PARTITION BY node ORDER BY ts) = 3` gave the all-clear in steady rain when one sample of three was skipped. `count(*) >= 3` went unknown.

**Found by.** An independent check, on real processes.

**Cause.** Only functions that add or gather were taken to need every sample.

**Fix.** So is a rank that is tested, unless the test takes the first row or the first few, which are there whatever is lacking.

**Test.** `tests/query/answers/test_adding.py`.

**Cost.** Such an alarm may clear two windows later.
