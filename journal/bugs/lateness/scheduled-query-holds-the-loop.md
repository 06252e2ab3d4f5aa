# A very large join in a scenario's own queries held the base's loop while it is admitted

**How it showed.** An independent check submitted joins of 600 probes with each other. Admission took 7 s with a plain
condition, and 29 s with ten. No other query gets a report meanwhile.

**Found by.** An independent check.

**Cause.** Each condition is tried for each pair on the snapshots of the past season. For a client's request that is
now done beside the loop: see [parser-hangs-base](../answers/parser-hangs-base.md). A query of `queries.sql` was still planned and
judged on the loop, at its time in `schedule.csv`, so that a seed gives one run.

**Fix.** It is planned on another thread. In real time the loop waits for one second, and then goes on with the other queries. The text keeps the
time at which it was given, so it owes the same windows. In virtual time the loop waits, which takes no mesh time, so a seed still gives one run.

**Test.** `tests/serve/test_backend.py::test_nor_is_that_of_a_scheduled_one`, `tests/base/catalog/test_orders.py`

**Cost.** Such a query may be admitted up to 60 s of mesh time after it is given, which is half of its time for installing. Then the loop waits for the plan, and the
emulator's clock with it. So it does for a scheduled drop that comes meanwhile, which may not overtake it (`test_the_loop_never_waits_for_the_plan`, expected to fail).

**Independent check.** An operator's change that came meanwhile held the loop too. It now waits beside it, for one more call of the loop in each change
(`tests/serve/test_backend.py::test_a_change_that_comes_while_that_is_planned_waits_beside_the_loop`).
