# A worsening that was learnt by revisions stayed acknowledged

**How it showed.** An alarm eased, was acknowledged, and was extreme again while its gauge was cut off. That caused no event.

**Found by.** An independent check of the fixes to alarms.

**Cause.** Only the latest match was compared with what had been answered.

**Fix.** So is every match that is new, or worse than it was, however old its window.

**Test.** `tests/serve/test_alarm_acts.py`

**Cost.** An old window that is learnt late can ask again, though it is from before the act.
