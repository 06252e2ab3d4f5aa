# The extra time after a restore ended though the store had taken nothing back

**How it showed.** A backup was restored near a run's end, on a disk that failed every sync of the store's log. The run exited 0 with 12 of 61 reports, without a confirmed query, and deleted `resume.log`, its only copy.
Also, once an outage of the base had lengthened the extra time, changes got 409, "the run has ended", while the run went on.

**Found by.** An independent tester of the operator's tools.

**Cause.** The extra time counted whenever the base had power. And the base's process was told the run's end once, as the run resumed.

**Fix.** With each timer the base says whether it is unable to commit. If so, its 600 s begin anew, and the run warns once. A base whose process is silent is waited for likewise.
Whenever the end moves, the base's process is told before any other event, and the console asks again before it says that the run has ended.

**Test.** In `tests/emulator/processes/test_restored_by_hand.py`: `test_time_in_which_a_restored_store_takes_no_commit_does_not_count` and `test_changes_are_taken_for_as_long_as_an_outage_has_prolonged_the_run`.

**Cost.** On a disk that never mends, such a run does not end by itself. Ctrl-C keeps `resume.log`.

**Tried and failed.** Nothing. To ask only whether the catalog is back would miss a disk that fails just after that commit.
