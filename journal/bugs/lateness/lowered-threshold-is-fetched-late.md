# After a threshold was lowered, hours of readings were fetched for a few flags

**How it showed.** [On 900 nodes](../../decisions/changed-table.md), a window of 12 hours by five minutes was complete only after 169 s.

**Found by.** Measuring that design.

**Cause.** Only panes of over five minutes had subtotals, so a source with one reading that now passed sent them all.

**Fix.** In a window of half an hour or more, a request [names the fragment](../../decisions/named-fragments.md), and gets runs of subtotals.

**Test.** `tests/stories/test_changed_table.py::test_the_first_window_is_on_time_however_much_now_passes`. The 900 nodes were not run again.

**Cost.** See that decision.
