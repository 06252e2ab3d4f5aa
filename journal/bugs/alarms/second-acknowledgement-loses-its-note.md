# A second acknowledgement was confirmed, and its note was not kept

**How it showed.** `alarm ack --note` on an alarm that was already acknowledged succeeded, and the history had no trace of it.

**Found by.** An independent check gave the lead, and a test showed it.

**Cause.** It passed for a repeat.

**Fix.** It is refused, unless it has no note or really is a repeat.

**Test.** `tests/serve/test_alarm_acts.py`: `test_a_note_that_would_not_be_kept_is_refused`.

**Cost.** None.
