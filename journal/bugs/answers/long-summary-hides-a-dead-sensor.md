# A summary of several rounds never lists a dead sensor in `no_reading`

**How it showed.** Two gauges ran, and their sensors had stopped. A summary of 30 s listed them in `no_reading`. The same in windows of 60 s did not, so a blind catchment passed for a dry one. No row was wrong, and `/status` said `no readings`.

**Found by.** An independent tester of the core.

**Cause.** A batch says who took no reading in its own round. A source that only sums is silent in the pane's earlier rounds, so the base cannot know that of the whole window.

**Fix.** None. It is open. It takes one more set in every batch, which changes the wire's format. It was found too late for that, and was not tried.

**Test.** `test_a_stopped_gauge_is_listed_by_a_summary_of_several_rounds` in `tests/stories/test_no_reading.py`, expected to fail.

**Cost.** None.
