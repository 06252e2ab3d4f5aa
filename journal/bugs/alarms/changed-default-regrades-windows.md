# A new fallback severity lowered windows that had named their own

**How it showed.** The rule's `severity` was changed before `raise_after` was reached. Extreme windows then raised a warning.

**Found by.** An independent check of the fixes to alarms.

**Cause.** A stored severity that equalled the old fallback was forgotten, though the column might have named it.

**Fix.** With a `severity_column`, it is kept.

**Test.** `tests/serve/test_alarm_acts.py`

**Cost.** Windows that had the old fallback keep it.
