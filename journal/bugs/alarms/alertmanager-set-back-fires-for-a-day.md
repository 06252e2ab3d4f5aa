# A receiver that was narrowed and set back left an alert firing for a day

**How it showed.** A young alarm cleared while its receiver did not want it. Its alert was never ended.

**Found by.** An independent check of the fixes.

**Cause.** The end was left to the present receiver, which wanted the alarm again but had passed its last event.

**Fix.** That of [the widened receiver](widened-receiver-is-not-greeted.md): one that is changed records that it is owed nothing of what was over by its place. So its former self ends the alert.

**Test.** `tests/serve/test_callouts.py`, the last.

**Cost.** None.
