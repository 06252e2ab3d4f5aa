# An extreme flood caused no event if a later, milder alarm was open

**How it showed.** Revisions gave a catchment 80 mm while it had an advisory from its other gauge. Nobody was told.

**Found by.** An independent check, on real processes.

**Cause.** A match from before the open alarm began could neither raise nor escalate.

**Fix.** [Every match that counts has an alarm](late-flood-keeps-its-mildest-severity.md). The open one takes it in, and names the window in `severity_ms` and `severity_value`.

**Test.** `tests/serve/test_alarm_spells.py`: `test_an_old_flood_escalates_a_milder_alarm_that_is_open`.

**Cost.** An old flood that is no worse than the place's open alarm has no event of its own.

**Tried and failed.** Nothing.
