# An upgraded join by a subquery names a source that is no partner

**How it shows.** A total by gauge has `EXISTS (SELECT 1 FROM factors WHERE gauge = r.node AND factor > 0)`, and was admitted by `a52fd728`. A gauge with no factor dies. The window names it, and has a gap for it, as under that release. After a table is loaded it does not.
The rows are right, the node is truly unreachable, and `verify` finds nothing.

**Found by.** The cost of [keeping an old text's blocks](upgrade-voids-a-totals-panes.md), then reproduced in the simulator.

**Cause.** The old blocks pair that gauge, and the base proves a window by its blocks.

**Open** (`upgraded-join-names-strangers`). Today's blocks were tried for such texts, and are what that fix took back: a dead gauge lost its proved past.
To renew these texts at the upgrade would hand the evidence on, but gives them a new `query_id` that nobody asked for. That was not tried.

**Test.** `tests/upgrade/test_old_rules.py::test_a_dead_gauge_that_the_subquery_rules_out_is_not_named`, which holds for a renewed text.
