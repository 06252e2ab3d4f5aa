# A second flood hid under the first one's acknowledgement

**How it showed.** An alarm was acknowledged, and its gauge was cut off. After 25 dry windows a new flood began, and the gauge returned. Nobody was told.

**Found by.** An independent check of the fixes to alarms.

**Cause.** Only the newest windows clear an alarm, and every later match went to the open one.

**Fix.** When a report shows a calm that would have cleared it, between two of its matches, the alarm is escalated, whichever of those windows comes last. To clear it and raise another was not chosen: that would send an all-clear in the middle of a flood.

**Test.** `tests/serve/test_alarm_acts.py`. The seeded model has not been taught this.

**Cost.** If one silence hid several floods, the alarm asks again only once.

**Replaced.** This fix [missed a flood whose alarm had cleared](second-flood-is-untold-if-it-clears-first.md), and [paged for a shower](shower-after-a-late-calm-pages.md). It is deleted: [each spell now has a page of its own](../../decisions/alarm-spells.md#a-page-for-each-spell).
