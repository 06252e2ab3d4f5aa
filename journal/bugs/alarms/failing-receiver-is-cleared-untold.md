# Setting a failing receiver again cleared its alarm

**How it showed.** It had taken nothing.

**Found by.** An independent check, on real processes.

**Cause.** No recorded failure passed for health. A span with nothing to send did so too.

**Fix.** Only a delivery ends a failure, or a test while nothing waits. A new receiver is unproved.

**Test.** `tests/serve/test_callouts.py`: `test_only_a_delivery_clears_a_failing_receiver`.

**Cost.** None.

**Tried and failed.** Nothing.
