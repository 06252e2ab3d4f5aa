# A question about a span with a reboot waited out its patience, and called the hole `late`

> The fix was replaced: see [two-blocks-ask-a-hole-for-ever](../lateness/two-blocks-ask-a-hole-for-ever.md).

**How it showed.** A dry gauge rebooted once. Asked about those ten minutes, it answered at once: a hole, and nothing over 8 mm. It was asked
the same for five minutes, and then named as `late`.

**Found by.** The audit of `fc189c9`.

**Cause.** The hole kept the source among those that might hold a match, and the readings that it had only bounded kept it among those that could say more.

**Fix.** A source with a hole is asked no more once everything else that it holds back fails its own predicates. It is then named for the hole.
Asking without a band would also end the wait, but would fetch readings that cannot matter.

**Test.** `tests/stories/test_questions.py`

**Cost.** None.
