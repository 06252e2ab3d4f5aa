# Resuming a killed cluster run wiped nodes whose logs were intact on the other machines

**How it showed.** After SIGKILL and `--resume`, all nodes booted with empty flash, and lost the readings that they had not
yet sent.

**Found by.** The audit of `fc189c9`.

**Cause.** A flash file that was not in the run folder was taken to be lost.

**Fix.** The run folder holds a note of where each share's logs are, until they come home. `--resume` is refused, with the
machine and the folder named, until the files have been copied back or the note has been deleted.

**Test.** `tests/emulator/cluster/test_host.py::test_a_run_resumes_only_once_its_logs_are_fetched_or_given_up`

**Cost.** The operator must copy the files by hand before such a run can go on.

**Independent check.** The case was run again, and the code read for logs that come home only in part. Nothing was found.
