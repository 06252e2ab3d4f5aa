# A new query makes a short hopping join late, with no fault

**How it showed.** In hard seed 9750066, and then in a story with no fault. 280 sources run flags over 60 s, every 30 s, by digests. A listing is submitted at 305 s. The flags' report for 330 s names 83 sources.

**Cause.** The listing brings every reading to the base, so the flags move there too, at once. The base then lacks the earlier readings of their open windows, and asks each source for them.
Only joins of over a minute stay where they run. To hold shorter ones for good would keep them from the cheaper plan.

**Fix.** Keep the digests until the new query has brought readings for one whole window, and then move. No source is then named, and the longest wait is 20 s.
It costs one more version of the plan.

**Test.** `tests/stories/test_moved_joins.py`.
