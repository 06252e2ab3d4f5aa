# Stopping the pooled emulator lost every node's log

**How it showed.** SIGTERM went to the process group of `emulate --workers`, as from `systemctl stop` or `timeout`. The next `emulate` refused the folder.

**Found by.** An independent check, on real processes.

**Cause.** The workers ignored only SIGINT, and died with their nodes' flash in memory.

**Fix.** They ignore each signal that stops the command, and save when it tells them to. They still die with it. The other child processes hold nothing that is not stored.

**Test.** `tests/emulator/test_pooled.py::test_a_stop_that_reaches_all_its_processes_saves_the_flash`

**Cost.** None.
