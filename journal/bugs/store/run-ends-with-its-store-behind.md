# A run finished while its store was behind, and what it lacked was lost for good

**How it showed.** Syncs of the store's log failed from 500 s on. The run said nothing, exited 0 with 25 of 88 windows, and deleted `resume.log`. And a drill that rolled the base back over the run's end left 8 of 100 reports, without a confirmed query.

**Found by.** An independent tester of the operator's tools.

**Cause.** [Extra time](restore-at-the-end-loses-changes.md) was given only after a restore by hand.

**Fix.** It is given after any spell in which the store takes no commit, with a warning, and after any wipe or rollback of the base that the scenario did not plan.
One that it did plan adds no time, as the contract says, but [the catalog is put back](base-never-returns-after-a-restore.md) at the end. The verifier holds any real run to its `finish_ms`.

**Test.** In `tests/emulator/processes/test_restore_cut_short.py`, `test_a_run_does_not_end_while_its_store_takes_no_commit` and the three after it.

**Cost.** A run with such trouble in its last ten minutes is longer. On a disk that never mends it does not end by itself. Ctrl-C keeps `resume.log`.

**Tried and failed.** Nothing.

**Independent check.** It found two flaws. Syncs that hung, instead of failing, left the base no way to say that it was stuck, and the run finished with 12 of 43 windows. Now a base whose process falls silent gets the extra time too, so a run whose base never answers again does not end by itself.
And a script that loaded a table every minute kept the extra time from ever ending: its last 120 s were counted from the store's clock, which changes of the catalog also move. They now count from the last report.
The tests are `test_a_run_does_not_end_while_its_base_hangs`, `test_changes_of_the_catalog_do_not_prolong_the_extra_time` and `test_but_reports_do`, in the same file.
