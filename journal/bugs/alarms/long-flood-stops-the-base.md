# A flood cost more the longer it lasted, and its revisions stopped the base

**How it showed.** `long-flood-slows-every-window`: with 300 places in showers, each window cost the loop more than the last. `flood-revisions-stop-the-base`: after two hours of partition, it was held for 155 s in one piece. And a flood that was learnt late showed its last value, and nowhere its peak.

**Found by.** An independent check.

**Cause.** Each match, revision and all-clear read its place's whole flood. All revisions that had their answers were judged in one commit.

**Fix.** [Each flood has a stored summary](../../decisions/flood-summaries.md). A turn leaves further reports of alarms to the next, once they have taken 0.1 s. An alarm has `peak` and `peak_ms`.

**Test.** `tests/base/test_flood_summaries.py`.

**Cost.** Two tables, and one more row written for each matching place in each window. Where many places are in alarm, a rule's report may come a few turns later. A flood that is open at the upgrade is read whole once. A change of `clear_after` or `raise_after` no longer regroups a flood's distant past.
