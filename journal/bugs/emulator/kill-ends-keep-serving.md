# With `--keep-serving`, the death of the base's process ended the command

**How it showed.** After the run, the base's process was killed. The command ended without a word, though it had said that the console stays until Ctrl-C.

**Found by.** An independent check of the operator's tools.

**Cause.** A process that dies is restarted a second later in mesh time, and after the run that time stands still.

**Fix.** It is started again at once, if the store is sound and is the one that the run left. Otherwise the command ends with an error that says so, since no loss can be made good any more.

**Test.** `tests/cli/test_run.py::test_a_base_that_is_killed_after_the_run_serves_again_unless_its_store_has_gone`, and `test_a_base_that_hangs_while_it_only_serves_does_not_reopen_the_run`.

**Cost.** The whole store is checked before such a start, which leaves its usual notice there. The new base serves all reports and rows, but hears nothing from the mesh, so it shows the mesh's health as a base that has just started does.

**Tried and failed.** At first, a base that was started again because it had hung for two minutes was also given time to catch up. That reopened the run: it confirmed changes that could never take effect. An independent check found it. Now nothing prolongs a run whose folder has been written.
