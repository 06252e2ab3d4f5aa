# `--force` deleted the folder of a run that was still going

**How it showed.** A second run with `--force` removed the first one's store and logs, and both then wrote to one folder.

**Found by.** The audit of `fc189c9`.

**Cause.** Only `--resume` looked at the lock. That lock was on `resume.log`, which a simulation never has, and which is gone
while a run only serves its console.

**Fix.** The lock is on the folder itself. Both drivers hold it from before their first file until they end, and `--force`
must take it to delete anything.

**Test.** `tests/emulator/test_folder_lock.py::test_a_run_cannot_be_deleted_while_it_goes_on_nor_while_it_only_serves` and
`::test_nor_can_a_simulation`

**Cost.** None.

**Independent check.** A finished run sent its last reports to an MQTT broker without the lock, so `--force` could delete it meanwhile, or a second sender share its cursor. It now holds the lock (`tests/cli/test_run.py::test_the_reports_of_a_finished_run_are_sent_only_under_its_lock`).
