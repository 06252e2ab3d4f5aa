# The tests kept 25 GB of files, and filled the disk

**How it showed.** The full test command failed at `97919a6d`, with "No space left on device" and about 1,400 failures. It had passed on the same commit shortly before.

**Found by.** CI, on a disk that also held the files of two earlier runs and of other checks.

**Cause.** pytest keeps every test's folder, for the last three runs. A member of etcd takes over 120 MB as it starts, and the tests start many.

**Fix.** Each test's folder is emptied when it ends, unless it failed. pytest's own `tmp_path_retention_policy` was not used: it keeps the files of expected failures, and gives a removed folder's name to a later test, while a thread or a cache may still know that path.

**Test.** `tests/test_scratch.py`.

**Cost.** None.
