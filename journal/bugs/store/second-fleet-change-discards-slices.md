# A second change, or a restart, took back inherited slices

**How it showed.** A probe was renamed twice in one window, and a gauge that was then destroyed lacked its rain from before the first change. After one change, a restart revised its published total down in the same way.

**Found by.** An independent check.

**Cause.** Inherited slices were looked up under the previous text's key each time. The text before that one was forgotten, and at a start so was the previous one, once the window had a report.

**Fix.** They are stored under the heir's key, as panes are.

**Test.** `tests/stories/test_inheritance.py::test_slices_outlast_two_loads_and_a_restart_unless_the_sources_own_threshold_changes`

**Cost.** The slices of the windows under way are stored again at each change. `a52fd728` did not store them, so a window that it had already reported can still be revised down once, at the upgrade.

**Tried and failed.** Nothing.
