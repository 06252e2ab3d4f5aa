# A query that overran in every window would have exhausted the base

**How it showed.** By reading, after the fix for [bad-window-ends-query](../answers/bad-window-ends-query.md). Such a query is no
longer suspended, and takes 15 s for each window, however often they come.

**Found by.** The author, by reading.

**Cause.** Each window that waits for its answer holds its readings in memory, and nothing bounded the queue.

**Fix.** After three overruns in a row, a query that is 40 windows behind has some windows failed untried, with that
reason. Their number grows with the run of overruns, and one answer ends it. An error of the SQL itself never counts.
A window that was passed over is tried later: see [passing-failure-is-final](../answers/passing-failure-is-final.md).

**Test.** `tests/base/results/test_overruns.py::test_a_query_that_keeps_overrunning_catches_up_and_reports_every_window`

**Cost.** A few windows at the end of a long run of overruns get their answer only in a revision.

**Independent check.** Untried windows were final, and revisions could pile up like first reports; both mended. Ten endless lanes with a 1 s advance,
on the real threads with time scaled, had at most 2,600 windows waiting. But a window that is passed over is quick, so its lane's next try took
an ordinary thread, and the other queries' answers waited up to 20 s. Now only a quick window that was really tried brings a lane back
(`tests/base/results/test_workers.py::test_so_do_slow_lanes_that_have_just_passed_over_a_window`).

**First overruns.** Eight of those at once still took every thread for 15 s. Any other answer now gets a try of half a second meanwhile, on one of two spare threads, and waits only if it needs more
(`test_so_do_lanes_that_overrun_for_the_first_time`, and the test after it). That costs up to two more sandboxes, and the tries that are cut short. More threads would only have moved the limit, and each may need a sandbox's memory.
