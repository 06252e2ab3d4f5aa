# The form for a new alarm overwrote a colleague's rule

**How it showed.** Two people made the same threshold an alarm at once, with different severities. The second was accepted.

**Found by.** An independent check gave the lead, and a test showed it.

**Cause.** Only the form that changes a rule sent `replaces`.

**Fix.** This one does too.

**Test.** `tests/serve/test_console_acts.py`: `test_a_new_alarm_does_not_overwrite_one_that_a_colleague_has_just_made`.

**Cost.** None.
