# An exercise passed for real once one of its gateways was lost

**How it showed.** The second of two emulated gateways crashed. Later alarms had CAP's status `Actual`.

**Found by.** An independent check of the fixes to alarms.

**Cause.** Each gateway in turn set the exercise's end to when it had last been heard.

**Fix.** The latest counts.

**Test.** `tests/serve/test_alarm_acts.py`

**Cost.** None.
