# A machine that was frozen as the run ended deleted its logs when it woke

**How it showed.** The run gave the machine up and ended. On waking, the machine obeyed the closing call that had waited for
it.

**Found by.** The audit of `fc189c9`.

**Cause.** That call deleted the logs, though nobody was left to take its reply.

**Fix.** As in [logs-deleted-before-they-are-home](logs-deleted-before-they-are-home.md): the call that deletes is made only
after the files are safe.

**Test.** `tests/emulator/cluster/test_host.py::test_a_machine_that_wakes_after_the_run_has_ended_keeps_its_logs`

**Cost.** None.

**Independent check.** The test fails if the closing call deletes again. Reading found no other call that deletes.
