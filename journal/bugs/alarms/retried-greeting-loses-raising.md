# A greeting that was tried again lost the alarms that had ended meanwhile

**How it showed.** The receiver got a clearing with no raising.

**Found by.** An independent check, on real processes.

**Cause.** Each try was built from the alarms that were open then.

**Fix.** [The greeting is now the start of the queue](greeting-exceeds-500-events.md).

**Test.** `tests/serve/test_callouts.py`: `test_a_greeting_that_is_not_taken_waits_though_its_alarm_ends`.

**Cost.** None.

**Tried and failed.** Nothing.
