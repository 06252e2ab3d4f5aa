# A disk that failed to sync on one machine ended the whole run

**How it showed.** The syncs of one machine's flash files failed with EIO. Ten seconds later the run ended with "the program of node 4 keeps failing".

**Found by.** An independent tester of the operator's tools.

**Cause.** A node waited when it could not write, but a failed sync counted against its program.

**Fix.** It writes and syncs again until both succeed, and meanwhile counts as paused. To sync alone would not do, as the pages may have been dropped.

**Test.** `tests/emulator/test_flash.py::test_a_sync_that_fails_is_waited_out_and_is_no_fault_of_the_program`

**Cost.** None.
