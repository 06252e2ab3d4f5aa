# The verifier called true rows false, if an operator started a scheduled query early

**How it showed.** `schedule.csv` submitted a query at 540 s, and an operator added the same text at 200 s. The base rightly reported from 360 s. The verifier said "this window is not owed", and exited 1.

**Found by.** An independent tester of the operator's tools.

**Cause.** The first submission with a scheduled text was taken for the scenario's own, and given the scenario's time.

**Fix.** Where an operator could reach the base, a submission from before that time is the operator's, and owes windows from its own time. If the name is running when the scenario's order comes,
that leaves no record, so a later submission is the operator's too. If the early one has stopped by then, the scenario's must be there. The scenario's drop ends either.

**Test.** In `tests/verify/test_submissions.py`, the six from `test_a_query_that_an_operator_starts_early_owes_its_windows_from_then` on. They also show that a window too many or too few, an ignored drop and an ignored order are still caught.

**Cost.** None.

**Tried and failed.** Nothing.

**Independent check.** Seven histories of an early start passed. By reading, a base that started a scheduled query early by itself would now pass for an operator's act, in a run that had an operator. A simulated run still catches that.
