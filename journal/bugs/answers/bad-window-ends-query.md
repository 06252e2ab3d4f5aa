# One window's division by zero ended a query for good

**How it showed.** One reading of 0.0 made `100 // mm` fail. No later window was reported, and an earlier incomplete one
was never completed.

**Found by.** The audit of `fc189c9`.

**Cause.** The publisher answered any failure by suspending the query, which gave up every window that it owed.

**Fix.** A failure belongs to one report, which is incomplete, brings no rows and has the reason in `failure`. Revisions
and later windows are tried afresh, and suspension is gone. A query may now overrun in every window, so slow lanes have
threads of their own, and questions do not wait for its answers. `meshjoin verify` believes a failure only if the SQL
fails for it too, or the query could have been refused and the reason is one of the base's limits.

**Test.**
`tests/stories/test_failed_windows.py::test_one_division_by_zero_costs_neither_later_windows_nor_the_revisions_of_earlier_ones`,
`tests/base/results/test_workers.py::test_lanes_that_are_slow_every_time_leave_threads_for_the_others`,
`tests/verify/test_failures.py`

**Cost.** Reports gain `failure`, queries lose `suspended`, and the store's schema is version 3, so an older store is
refused, and left as it is. A query that always overruns spends 15 s of one core on each window, and is itself late if they come faster
than that.

**Independent check.** Hopping listings that fail in a revision kept every promise. The verifier believed any reason from an
operator's query, and the outside checker ignored `failure`; both are stricter now. See also [passing-failure-is-final](passing-failure-is-final.md).
