# A query that overran in every window would have exhausted the base

**How it showed.** By reading, after the fix for [bad-window-ends-query](bad-window-ends-query.md). Such a query is no
longer suspended, and takes 15 s for each window, however often they come.

**Cause.** Each window that waits for its answer holds its readings in memory, and nothing bounded the queue.

**Fix.** After three overruns in a row, a query that is 40 windows behind has some windows failed untried, with that
reason. Their number grows with the run of overruns, and one answer ends it. An error of the SQL itself never counts.

**Test.** `tests/base/results/test_overruns.py::test_a_query_that_keeps_overrunning_catches_up_and_reports_every_window`

**Cost.** A few windows at the end of a long run of overruns may be failed although they had an answer. Their readings
are kept, and a question about the past can give it.
