# A gauge whose query was dropped while it slept came back unnoticed

**How it showed.** It slept for 50 minutes, in which its query was dropped and nine others were added. The dropped query's windows were still incomplete
900 s after its return.

**Found by.** The audit of `fc189c9`.

**Cause.** The base had written it off as GONE. Its one batch was of a plan that the base had forgotten, and under the new plan it had nothing to say.

**Fix.** The same as for [the hourly gauge](hourly-source-written-off.md): no node that is waited for goes untried.

**Test.** `tests/stories/test_silent_returns.py::test_a_gauge_whose_query_was_dropped_while_it_slept_is_fetched_when_it_returns`

**Cost.** None beyond that.
