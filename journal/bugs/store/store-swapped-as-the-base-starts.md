# A store that was replaced while the base was starting was never made good

**How it showed.** A backup was put in the store's place 0.3 s after the base had been killed. A confirmed query and a table were gone for good, a dropped query ran again, and the run exited 0.

**Found by.** An independent tester of the operator's tools.

**Cause.** The emulator judged the store, and then started the base's process. That began to watch the store only once it was running, so nobody saw a change between the two.

**Fix.** The boot names the progress of the store that was judged. The base begins to watch as soon as it has opened the store, before its first commit, and dies if it finds another. The emulator then judges anew.
Both also check that the write-ahead log is the store's own before each start opens it.

**Test.** In `tests/emulator/processes/test_store_disturbed.py`, `test_a_store_that_is_lost_while_the_base_is_starting_is_made_good` and the one after it.

**Cost.** Each start reads the write-ahead log twice more.

**Tried and failed.** Nothing.
