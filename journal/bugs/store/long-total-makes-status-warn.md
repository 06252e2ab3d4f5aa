# A total that outlasts keep_days made status warn for ever

**How it showed.** With `keep_days = 2` and a healthy total of four days, `status` said that old windows were still being fetched, and exited with 1.

**Found by.** An independent tester of the operator's tools.

**Cause.** A window that is under way holds the same floor as one that is being fetched.

**Fix.** That warning counts from the start of the longest window under way.

**Test.** `tests/base/test_retention.py::test_a_window_under_way_that_outlasts_the_period_is_no_cause_for_a_warning`

**Cost.** None.

**Tried and failed.** Nothing.
