# Loading a table discarded the slices of gauges that it did not touch

**How it showed.** Another gauge's threshold was changed in mid-window. A gauge that was destroyed later lacked all its readings from before the load.

**Found by.** An independent check.

**Cause.** Slices passed to a renewed text only across a change of the fleet.

**Fix.** Evidence passes [by what a block means to each source](../../decisions/inheritance.md).

**Test.** `tests/stories/test_inheritance.py::test_slices_outlast_two_loads_and_a_restart_unless_the_sources_own_threshold_changes`

**Cost.** As for [a new text](new-having-after-a-battery-change-cuts-long-totals.md).

**Tried and failed.** Nothing.
