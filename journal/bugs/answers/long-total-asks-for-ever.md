# A total of over a day asked a gauge for the same minute for ever

**How it showed.** A filtered total began at once. A listing had brought in all but two dry minutes. The gauge was asked for the first every 2 s for hours, the window stayed incomplete, and questions about that gauge starved.

**Found by.** An independent check.

**Cause.** A long window asks for one stretch at a time, the first. An answer of bounds leaves its span lacking, so that stayed the first.

**Fix.** It asks first for the stretches of which nothing is known. If only bounds are left and do not settle it, it asks for readings. So each answer changes the next request.

**Test.** `tests/stories/test_subtotals.py::test_a_long_total_gets_past_a_short_span_that_was_answered_with_bounds`. [The combinations](../../decisions/combinations.md) now fail any run in which one request is answered again and again.

**Cost.** None.
