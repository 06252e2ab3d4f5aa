# People were mailed the raising of an alarm that was on the shelf

**How it showed.** So it was in a greeting, and when one digest held both the raising and the shelving.

**Found by.** An independent check, on real processes.

**Cause.** Each event was judged by the state that it left.

**Fix.** A message leaves out each alarm that is on the shelf as of its end.

**Test.** `tests/serve/test_callouts.py`: `test_nobody_is_mailed_the_raising_of_an_alarm_that_is_on_the_shelf_by_then`.

**Cost.** None.

**Tried and failed.** Nothing.
