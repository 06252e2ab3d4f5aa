# A kill in the midst of a restore made clients lack reports for good

**How it showed.** A backup was restored after a rollback, and the run was killed as it resumed. Later the replaced store was put back. Clients that applied the rule on `follows` lacked its reports.

**Found by.** An independent check of [the renumbering](backup-brings-back-discarded-reports.md).

**Cause.** The span of numbers that a restore takes is worked out from the restored store. Renumbering hid it, and it was logged only afterwards.

**Fix.** Before a restore changes anything, `resume.log` holds that span and a flag that a restore is under way. While the flag stands the restore is done again, whichever store is then in place, and each step is safe to repeat.
One later entry clears the flag and records all the rest. For that the log can now be written while a run is still being resumed.

**Test.** `tests/emulator/processes/test_restore_cut_short.py::test_a_client_lacks_no_report_though_the_run_is_killed_in_the_midst_of_a_restore`, with a real kill after each of four steps, and `tests/stories/test_restores.py::test_so_they_do_if_the_run_was_killed_just_after_they_had_been_given_new_numbers`

**Cost.** One more synced entry for each restore. If the old store is put back after such a kill, its latest reports are sent again.

**Tried and failed.** Nothing.
