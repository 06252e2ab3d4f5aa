# A river above its rating raised nothing, and a drowned sensor cleared what it had raised

**How it showed.** With `covered_by`:

- `cut-off-river-above-its-rating-raises-nothing`: a gauge topped its rating while it was cut off, and no alarm ever came. Nor did one for the time in which the base was down.
- `empty-side-column-hides-river-above-its-rating`: a station with no thermometer was never checked.
- `drowned-sensor-clears-the-uncovered-alarm`: the sensor fell to 0, below its `least`, and the only alarm of that flood cleared.

**Found by.** An independent check.

**Cause.** The check looked at the last two minutes, waited a minute for the logs, and then counted them as done, in memory. It dropped a reading with a NULL in any column. And it cleared on any covered reading, by a second path that knew no limits.

**Fix.** Each source has a cursor in the store, which passes only what has been examined, in the commit of the alarms. A backlog is read half an hour at a time, and held against the tables that the query had then, so a fuller rating that is loaded later hides nothing. Its alarm is `late`.
Only the columns that a cover names count for NULL. Only the newest span clears, and only if the all-clear's own `Source` believes its samples, and they are not marked as bad. Otherwise the alarm says why it is unknown.

**Test.** `tests/stories/test_coverage.py`.

**Cost.** A commit of about 4 bytes a source in every two minutes. A source that returns sends the readings that were skipped before. A pause of the query forgets the cursors.
