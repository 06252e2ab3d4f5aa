# A very large join in a scenario's own queries holds the base's loop while it is admitted

**How it showed.** An independent check submitted joins of 600 probes with each other. Admission took 7 s with a plain
condition, and 29 s with ten. No other query gets a report meanwhile.

**Cause.** Each condition is tried for each pair on the snapshots of the past season. For a client's request that is
now done beside the loop: see [parser-hangs-base](parser-hangs-base.md). A query of `queries.sql` is still planned and
judged on the loop, at its time in `schedule.csv`, so that a seed gives one run.

**Fix.** None: this is still open. The budgets bound the wait to about a minute, and no answer is wrong or lost.

**Test.** `tests/serve/test_backend.py::test_nor_is_that_of_a_scheduled_one`, which is expected to fail

**Cost.** None.
