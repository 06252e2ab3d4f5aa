# A listing was admitted whose rows overflowed when two clusters burst at once

**How it showed.** Two villages had 2.1 million rows each in a burst. A window may have four million.

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** Admission counts one cluster in a burst. Every other limit of the base is at least twice its budget, but a
narrow listing of pairs was admitted right up to its limit of rows.

**Fix.** Its rows must also fit with a second cluster like the worst, as far as the join has that many pairs besides.
**Still open:** three or more at once. Such a window is reported as incomplete with the reason, and the query goes on.
Nothing in a deployment says how many clusters can burst, and to price every gauge at its burst would refuse everyday
joins on any large mesh.

**Test.** `tests/base/catalog/test_budget.py::test_a_join_whose_rows_would_overflow_if_two_clusters_burst_at_once_is_refused`.
The same for three is an expected failure.

**Cost.** A listing of under eight columns whose burst makes over two million rows may need a shorter window.

**Tried and failed.** Pricing a listing's rows with every cluster in its burst mends three, but refuses ten small villages, which
`test_only_one_cluster_is_taken_to_burst_at_a_time` wants admitted. Pricing three only moves the limit to four. It takes a setting that says how many can burst.

**Since then,** [any number may burst](every-cluster-can-burst.md).
