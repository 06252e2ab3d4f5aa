# A slice that was lost on its way was never asked for

**How it showed.** A gauge was out of reach for three minutes of a rolling join's window, and was destroyed a quarter of an hour after its return. The report also lacked the five minutes before that outage. So it was after an outage of a relay or of the base, and for the earlier part of a join that began at once.

**Found by.** An independent check.

**Cause.** A slice rides in one round's batch. No window that is owed need end then, so nothing missed it.

**Fix.** A deadline after its end, the base asks for each slice that it lacks, with the air that is left over (`base/results/lost_slices.py`).

**Test.** `tests/stories/test_lost_slices.py`

**Cost.** Each lost slice takes a request and a digest. [The measurement](../../decisions/slices.md#fetching-slices) is with the design.

**Tried and failed.** Nothing.
