# A query that a restore revived kept a change of the fleet from coming back

**How it showed.** A query was dropped because its cast would fail on a new gauge's name. A restore brought the query back, and the gauge stayed away. Another query's windows were `complete` with two gauges of three.

**Found by.** An independent check.

**Cause.** A change that had been confirmed was judged again, and the base trusted its fleet though it had refused it.

**Fix.** The change always comes back. A text that objects stops at the change's time, in the same commit. If it is its query's newest, the query is paused. The notice says why, and `meshjoin status` warns of it as of any lost change to a query.

**Test.** `tests/service/test_returning_fleet.py::test_a_text_that_cannot_run_on_it_does_not_keep_it_away`

**Cost.** That query reports nothing until the operator repeats what had made way for the change. `meshjoin verify` finds no request for the stop, since that was lost too.

**Other ways.** To let the text run on is not always possible: it may have no plan on that fleet, or be too much for the base.
