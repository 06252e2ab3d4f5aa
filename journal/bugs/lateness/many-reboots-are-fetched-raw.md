# After eight reboots in one long window, its earlier part is fetched as readings

**How it showed.** By reading. Six gauges that rebooted ten times in a window of six hours were still reported after 20 s. A day of dozens of gauges would not be on time.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** A source gives subtotals of only its last eight stretches, so that it cannot fill its queue, and no request can ask for those before.

**Fix.** A request can [name a fragment](../../decisions/named-fragments.md), and is answered with the subtotals of just its span.

**Test.** `tests/stories/test_named_fragments.py::test_a_gauge_that_has_often_rebooted_in_a_window_sends_only_subtotals_of_the_time_before`

**Cost.** See that decision, which also has the attempt that failed.
