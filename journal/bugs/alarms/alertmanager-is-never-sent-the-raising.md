# Alertmanager got an alarm only as an alert that had ended

**How it showed.** So it was when the raising and the clearing were in one message.

**Found by.** An independent check, on real processes.

**Cause.** Only each alarm's last event was sent.

**Fix.** A message only makes alerts fire. [They are ended apart](late-alarm-pages-nobody.md).

**Test.** `tests/serve/test_callouts.py`: `test_so_does_one_that_came_and_went_while_alertmanager_was_away`.

**Cost.** None.

**Tried and failed.** Nothing.
