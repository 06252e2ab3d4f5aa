# Four checks proved less than they seemed to

**How it showed.** No test failed.

**Found by.** An independent reading of the tests' history.

**Cause.** Since `370da51e`, a relay could take the decoding error that was meant for the base. `656fa60e` deleted the test that no reader sees a change before it is safe. `2430f1a0` had no test. The trials of 900 nodes were skipped on fewer than 16 cores, even in CI.

**Fix.** The error is injected only at node 0. The test of readers is back, and holds the commit before the commit log has it. It reads questions from the store, since their routes wait for the loop. Its second test is not back, as one change can no longer overtake another. No trial is skipped if `CI` is set. None of them had hidden a bug.

**Test.** `tests/stories/test_path_join.py::test_readings_that_the_base_cannot_decode_settle_nothing`, `tests/serve/test_unconfirmed.py`, `tests/base/results/test_reserve.py` and `tests/lab/test_swarm.py::test_no_saved_trial_is_skipped_in_ci_however_few_its_cores`.

**Cost.** CI on few cores takes longer.

**Tried and failed.** Nothing.
