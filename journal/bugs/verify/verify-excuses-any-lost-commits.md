# In a real run `meshjoin verify` excused a base that lost its own commits

**How it showed.** A store that had gone back at a restart of the base, in mid-run and with no fault to cause it, was excused as a restore by hand.

**Found by.** An independent check of [the verifier's changes](../store/lost-commits-pass-for-a-restore.md).

**Cause.** Any run in real time was taken to have an operator who might restore its store at any moment.

**Fix.** The guide restores a store only in a stop. `run.json` lists the stops as `resumed_ms`, and only a loss that was found at one of them is excused. Any other breaks a promise.

**Test.** `tests/emulator/processes/test_restored_by_hand.py::test_commits_that_vanish_in_a_crash_of_the_base_are_not_excused_as_a_restore`

**Cost.** A store that is deleted by hand under a running base is still made good, but the verdict then names that one violation, since a base could have done the same to itself. The tests of that now demand it, and no other.

**Tried and failed.** Nothing.

**Independent check.** The release before kept no `resumed_ms`, so its runs failed for a restore in a stop, even if this release had finished them. The verifier now also knows a stop by its outage, a crash of every node for 5 s. The test is `tests/emulator/processes/test_restore_cut_short.py::test_a_restore_in_a_stop_is_excused_though_an_older_release_kept_no_list_of_stops`.
