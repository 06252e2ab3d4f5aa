# The list of days left missed the nodes that ran out first

**How it showed.** With `--battery-spread 0.5`, none of the six nodes in the list was among the first six to run out.

**Cause.** The list was sorted by radio power, which gives the same order only if all batteries are alike.

**Fix.** It is sorted by days left, and is called "First to run out".

**Test.** `test_the_battery_list_has_the_nodes_that_run_out_first`

**Cost.** None.
