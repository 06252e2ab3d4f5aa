# After the store was deleted by hand, `meshjoin verify` called the windows that were reported again late

**How it showed.** `base.sqlite` was deleted while the base was down. Every window came again, exactly, and the verifier found them all late. A backup that is restored by hand does the same.

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** The verifier allows for a loss of the store only where a fault is on record, and the emulator recorded only those that it had injected.

**Fix.** The emulator notes the latest time that it has seen in the store, also in `resume.log`. If a base starts on a store that ends earlier, that goes into `outages.csv` as a rollback to where the store ends.
The verifier is unchanged, and takes nothing on the base's word.

**Test.** `tests/stories/test_base_disk.py::test_windows_that_are_reported_again_after_the_store_was_deleted_by_hand_are_not_called_late`, and
`tests/emulator/processes/test_restored_by_hand.py::test_what_the_store_lost_while_the_run_was_stopped_is_recorded_as_a_rollback`

**Cost.** The emulator reads one row of the store in each second that has a commit.
