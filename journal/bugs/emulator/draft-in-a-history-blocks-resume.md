# A kill while the logs came home left a run that failed at every resumption

**How it showed.** After Ctrl-C and then SIGKILL on a cluster, the logs were copied home as told. Each `--resume` ended with "invalid literal for int()".

**Found by.** An independent tester of the operator's tools.

**Cause.** A half-written `0.new` lay in the history of a node's flash, where every name was taken for a number.

**Fix.** A node deletes such drafts as it starts. The machine keeps the original until all have come home.

**Test.** `tests/emulator/test_flash.py::test_a_draft_that_a_kill_left_in_the_history_is_no_part_of_it`

**Cost.** None.
