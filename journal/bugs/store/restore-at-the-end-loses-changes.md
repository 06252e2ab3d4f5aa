# A backup that was restored at the end of a run lost confirmed changes and reports for good

**How it showed.** One bit flipped in an old chunk of readings. The export at the run's end found it, and said to restore a backup and resume. The resumed run exited 0 with 25 of 258 reports, without a confirmed query, and deleted `resume.log`.

**Found by.** An independent tester of the operator's tools.

**Cause.** The run had no time left. The base never booted, so nothing was put back and the loss was not even noticed. A restore shortly before the end left too little time to catch up.

**Fix.** A restore is noticed as the run resumes. The run then does not end until the base has had 600 s on end, and for a long backlog until no report has come for 120 s. Only the drain grows, so no more windows are owed.
`run.json` has that time as `finish_ms`, and the verifier holds the run to it.

**Test.** `tests/emulator/processes/test_restored_by_hand.py::test_a_store_that_is_found_damaged_as_the_run_ends_is_made_good_from_a_backup`

**Cost.** Such a run is longer than its scenario, by ten minutes of mesh time or more.

**Tried and failed.** Nothing. Refusing to finish would have kept `resume.log`, but left no way to use it.
