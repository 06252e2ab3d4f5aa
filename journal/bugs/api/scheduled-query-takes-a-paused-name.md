# A scheduled submission took the name of a paused query

**How it showed.** An operator paused a query, the scenario submitted another text under its name, and the paused text could no longer be resumed.

**Found by.** The author of [the fix before](submission-over-a-paused-query.md).

**Cause.** The rule was the web service's, and scheduled orders do not pass through that.

**Fix.** The catalog has the rule. It records the refusal, so that the order counts as done, and is not given again after a drop and a restart.

**Test.** `tests/base/catalog/test_orders.py::test_a_scheduled_submission_does_not_take_the_name_of_a_paused_query`

**Cost.** Such a submission through the API now leaves a refused record in the history too, as most refusals do.

**Tried and failed.** Nothing.
