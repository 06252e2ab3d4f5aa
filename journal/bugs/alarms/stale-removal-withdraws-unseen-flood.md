# The removal of a rule covers what its maker has not seen (open)

**How it showed.** The console asked whether to withdraw 0 alarms. One was raised meanwhile, and OK withdrew it.

**Found by.** An independent check of the fixes.

**Cause.** The removal takes no precondition, as saving a rule does.

**Fix.** None was tried.

**Test.** `tests/serve/test_alarm_limits.py`, expected to fail.

**Cost.** None.
