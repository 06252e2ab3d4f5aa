# A new query made an hourly total late, with no fault

**How it showed.** 100 gauges gave hourly totals. Five minutes before the hour, a listing over the same table was submitted, which matched nothing. The hour's first report named 20 gauges. With 300 gauges it named 238, and was complete after 293 s.

**Found by.** An independent tester of the core.

**Cause.** A summary is left to the base if other queries bring its sources' readings anyway. That took effect in the middle of the window, so no source summed the hour, and 55 minutes of readings had to be fetched within 60 s.

**Fix.** A summary whose panes are longer than five minutes stays at its sources, whatever else runs. The tester's case is now complete within 9 s.

**Test.** `test_a_query_that_comes_late_in_a_long_window_leaves_its_totals_in_the_mesh` in `tests/stories/test_summaries.py`.

**Cost.** Beside such a listing, each source also sends its totals once in each pane.

**Still open** (`new-round-moves-long-totals`). Sources can sum only panes that are a whole number of rounds. A new window of 7 s makes the rounds 21 s, and the hour goes to the base as before. No window of a multiple of 5 s that was tried does that.
The mend would be to fetch an open window's readings before it ends, which the protocol cannot do. It was not tried.
