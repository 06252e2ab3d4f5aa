# A new season overstated every node's drain

**How it showed.** After a new `commissioned`, the drain was 27 times the true one, and healthy batteries raised alarms.

**Found by.** An independent check of the operator's tools.

**Cause.** All that had ever been spent was divided by the time since the new date.

**Fix.** The accounts name their season, and are dropped with its batteries.

**Test.** `tests/base/health/test_batteries.py::test_a_new_season_does_not_inherit_the_last_ones_accounts`

**Cost.** None.
