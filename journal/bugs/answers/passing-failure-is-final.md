# A window that had an answer was failed for good, because its sandboxes were killed or it was never tried

**How it showed.** In an independent check, two workers were killed in mid-answer. The window was reported as failed and
final. So were those that [a run of overruns](../lateness/overruns-pile-up.md) had passed over.

**Found by.** An independent check.

**Cause.** A failed window was tried again only if more readings came.

**Fix.** A crash, an untried window and an error that nobody foresaw leave the report not final. The window is tried again
after as long as it has been over, so ever more rarely, and past the horizon it waits on the `Shelf` for the base itself.
At most 40 failed windows of a query wait for an answer at once. A limit, or an error of the SQL, would recur, and stays final.

**Test.** `tests/stories/test_failed_windows.py::test_a_window_whose_sandboxes_were_killed_is_answered_later`,
`tests/base/results/test_windows.py::test_a_window_that_was_passed_over_is_tried_later_and_one_that_overran_is_not`,
`tests/base/results/test_windows.py::test_a_window_that_crashes_the_sandbox_is_tried_ever_more_rarely_and_never_given_up`,
`tests/base/results/test_windows.py::test_few_failed_windows_of_a_query_wait_for_an_answer_at_once`

**Cost.** A query that always overruns spends 15 s on every window in the end, even after it is dropped. Until then, and for
good if a window always crashes the sandbox, the base keeps evidence as it does for an absent source. Past the horizon, the tries
grow no rarer: the oldest hour of such windows is tried every five or ten minutes.

**Independent check.** In 37 stories with random crashes of the answer, of nodes and of the base, half with a short horizon, 3,471 failed
reports were all made good, with no row twice and nothing after `complete`. But on the shelf, a window that always crashed kept those of later
hours from ever being tried. The base now moves on a slice each time:
`tests/base/results/test_windows.py::test_a_window_that_always_crashes_the_sandbox_keeps_no_later_one_on_the_shelf`.
