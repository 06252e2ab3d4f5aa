# A stopped sandbox delayed a query's reports without end

**How it showed.** After SIGSTOP to the sandbox's workers, a summary was shown as running and never reported again.

**Found by.** The audit of `fc189c9`.

**Cause.** A worker's only limit was on processor time, which one that stands still does not use. The base waited on its
pipe for ever.

**Fix.** While the base waits for a worker, it watches it. One that is stopped is killed at once and replaced, and that
counts against no query. One that sleeps for 20 s without using the processor is taken to have crashed.

**Test.** `tests/query/sandbox/test_process.py::test_a_stopped_worker_is_killed_and_another_answers`

**Cost.** A short-lived thread for each request to the sandbox. The watch needs Linux's `/proc`, as `meshjoin run` does.

**Independent check.** Two workers killed in mid-answer failed a healthy window for good: see [passing-failure-is-final](passing-failure-is-final.md).
