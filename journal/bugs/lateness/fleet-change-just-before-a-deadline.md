# A change of the fleet just before a deadline made that report late

**How it showed.** A node was retired 5 s before the deadline of a window that waited for a sleeping gauge. The report came 2.6 s late. The API waits for a lull before a change, but not for ever.

**Found by.** Seed 50056 of [the combinations](../../decisions/combinations.md).

**Cause.** The rebuilt base kept the deadlines, but opened its windows again only after waiting for a wave.

**Fix.** It opens at once those that were open, as after a takeover.

**Test.** That seed, in `tests/stories/test_combinations.py`.

**Cost.** None.
