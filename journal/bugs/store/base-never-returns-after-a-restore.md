# A restore after which the base never returned lost confirmed changes

**How it showed.** The base was down for good, and its store was replaced or deleted. The run finished without a confirmed query in `queries.json`, and deleted `resume.log`, its only copy.

**Found by.** An independent check of [the extra time after a restore](../emulator/extra-time-ends-by-the-clock.md), by reading.

**Cause.** Only a boot of the base put the catalog back. And only a boot or a resumption looked for a restore, so one that was made as the run went on was not even noticed.

**Fix.** A run that has reached its end looks for a restore once more. If it finds one it goes on, or says to `--resume` if its processes have already ended. If the store still lacks confirmed changes at the end, after any loss, the emulator writes them into it before the export.

**Test.** `tests/emulator/processes/test_restore_cut_short.py::test_confirmed_changes_outlast_a_restore_after_which_the_base_never_returns`

**Cost.** None. The reports that the backup lacks are not made again, since only a base can do that.

**Tried and failed.** Nothing.
