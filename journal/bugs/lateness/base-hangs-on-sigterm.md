# A base could hang for good as it stopped

**How it showed.** SIGTERM came just after `/status` had set the queries to be judged again. The base closed its sessions, and never ended.

**Found by.** An independent check of recent fixes.

**Cause.** `concurrent.futures.wait` does not count a cancelled job as done until a worker has noted that, and the pool had none left.

**Fix.** `result_of` asks the job itself. The other waits for jobs that can be cancelled have limits.

**Test.** `tests/base/control/test_runner.py::test_nobody_waits_for_a_job_that_was_cancelled_as_its_pool_closed`

**Cost.** None.
