# A watcher that was suspended gave up on waking, without trying again

**How it showed.** `Client.watch` raised `Unreachable` though the base was back.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Its patience ran on while the process was stopped.

**Fix.** A try counts for at most the 20 s that it can take, and only one that began with all patience spent is the last.

**Test.** `tests/serve/test_client.py::test_a_watch_that_was_suspended_tries_again_on_waking`

**Cost.** It gives up one try later.

**Tried and failed.** Nothing.
