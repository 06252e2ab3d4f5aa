# A second long total called its working sensors dead

**How it showed.** Two totals of over a day, of different tables, had the same windows. After a day's outage of the base, the second listed all its sensors in `no_reading`, beside rows that counted their readings.

**Found by.** An independent check.

**Cause.** Blocks that ran in the same way shared a view. A long total's view has only its own sources' readings.

**Fix.** Each long total has its own.

**Test.** `tests/base/evidence/test_panes.py::test_two_long_totals_of_other_sources_each_see_their_own_sensors_work`

**Cost.** None.

**Tried and failed.** Nothing.
