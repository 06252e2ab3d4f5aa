# An act that named only an event answered more than had been seen

**How it showed.** An operator saw a warning that had been extreme. It turned extreme again, which in a raised alarm is no event, and `alarm ack --event` answered that.

**Found by.** An independent check of the fixes to alarms.

**Cause.** The command names no severity, and the alarm's present one was taken.

**Fix.** An alarm keeps the mildest that it has been since its latest event, and such an act answers that. The next window that is worse asks again.

**Test.** `tests/serve/test_alarm_acts.py`

**Cost.** The act is not refused, as the first case demands, so it stands until the next such window. That is part of `unnamed-act-covers-the-unseen`. One who did see the worse state is asked once more.

**Replaced.** [Such an act is now refused](unnamed-act-covers-the-unseen.md).
