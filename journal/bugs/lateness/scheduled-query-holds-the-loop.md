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

**Second fix.** The loop still waited for the plan after 60 s of mesh time, or when a drop was scheduled meanwhile. Now an order of another name that needs no plan goes first, and after those 60 s
a fast clock is only slowed to real time (`test_the_loop_never_waits_for_the_plan`, and the three after it).

**Cost.** A text that takes over a minute of real time to plan may be late with its own first windows. It still reports them all.

**Independent check.** An operator's change that came meanwhile held the loop too. It now waits beside it, for one more call of the loop in each change
(`tests/serve/test_backend.py::test_a_change_that_comes_while_that_is_planned_waits_beside_the_loop`).
