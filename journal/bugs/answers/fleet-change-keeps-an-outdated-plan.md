# A change of the fleet just after a restore was confirmed, and then ignored

**How it showed.** A gauge was added to a restored base before its gateway had dialled. Later windows were `complete` without it.

**Found by.** An independent check, on real processes.

**Cause.** The change was planned, and then waited for the gateway. That made the store's numbers leap, so the change got a later version than its plans bore, and they left it out.

**Fix.** Plans are made again if the change's own version has changed, as they are for any other table's. A load of a table had no such fault: it is planned anew after the wait.

**Test.** `test_a_change_that_was_planned_before_the_numbers_leapt_is_planned_again`.

**Cost.** None.
