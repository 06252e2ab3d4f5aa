# A sleeping probe made a sound summary fail, and that ended the query

**How it showed.** Leaving the excluded probe out made a count zero, and a division by it failed. The probe returned
with every reading, and nothing more was reported.

**Found by.** The audit of `fc189c9`.

**Cause.** As in [bad-window-ends-query](../answers/bad-window-ends-query.md): the failure was blamed on the query.

**Fix.** The window is reported with the reason and the excluded node, stays open, and is completed when the node
returns. A question about the past that fails now names the nodes that it lacked.

**Test.**
`tests/stories/test_failed_windows.py::test_a_summary_that_fails_only_without_a_sleeping_probe_is_completed_when_it_wakes`

**Cost.** None.

**Independent check.** Failing windows were shelved, reopened and revised across kills and rollbacks of the base. No promise broke.
