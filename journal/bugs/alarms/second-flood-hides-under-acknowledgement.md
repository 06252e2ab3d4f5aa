# A second flood hid under the first one's acknowledgement

**How it showed.** An alarm was acknowledged, and its gauge was cut off. After 25 dry windows a new flood began, and the gauge returned. Nobody was told.

**Found by.** An independent check of the fixes to alarms.

**Cause.** Only the newest windows clear an alarm, and every later match went to the open one.

**Fix.** When a report shows a calm that would have cleared it, between two of its matches, the alarm is escalated, whichever of those windows comes last. To clear it and raise another was not chosen: that would send an all-clear in the middle of a flood.

**Test.** `tests/serve/test_alarm_acts.py`. The seeded model has not been taught this.

**Cost.** If one silence hid several floods, the alarm asks again only once.

**Still open.** An independent check found two more cases, both expected failures in `tests/serve/test_alarm_limits.py`. If the alarm clears before the calm is proved, the second flood is never told, since only open alarms are looked at.
And the fix takes one match for a flood, whatever `raise_after` is. It stays, as a needless page is the lesser harm.
