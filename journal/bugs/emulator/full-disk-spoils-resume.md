# A full disk or a power cut could leave a run that could not be resumed, or that resumed with its clock set back

**How it showed.** The disk filled in the middle of an entry of `resume.log`, and `--resume` then failed for good. A log that
was cut short resumed at an earlier time. An independent check also found that `run.json`, the key, the tokens and the final
records were never synced.

**Found by.** The audit of `fc189c9`.

**Cause.** Further entries were appended after the torn one. Entries had no checksum, nothing was synced, and nothing said
how long the log ought to be.

**Fix.** A failed append is undone, and its bytes wait in memory. Entries have checksums. The log is synced each second of
mesh time and at each change of an order or an outage, and `resume.synced` says how far. A log that falls short of that is
refused before anything is changed. The other files, and the names in their folders, are synced before anything rests on
them.

**Test.**
`tests/emulator/processes/test_full_disk.py::test_the_base_serves_while_the_disk_is_full_and_the_run_goes_on_and_can_be_resumed`,
and in `tests/emulator/processes/test_run_log.py`,
`test_a_log_that_has_lost_what_was_synced_is_refused_and_nothing_is_changed` and the two after it

**Cost.** One sync for each second of mesh time, so a disk that takes 10 ms over it limits the speed to 100. The log's format
has changed. There is one more sync for each frame that the base hears. A copy of the folder that was made while the run
went on may be refused.

**Independent check.** Four things broke, and are mended, with tests in `test_run_log.py`. An older `resume.log` that came with its own mark set the clock back by 150 s: it is now compared with the store and the flash files. Two copies of a folder went on from the same counters under one key, so nonces recurred: the programs of a resumed run now get a fresh seed. A power cut took frames that the base had acted on. And if `base.sqlite` alone was moved away, its `-wal`, the only copy of the latest commits, was thrown away: that is now refused (`tests/base/test_store_file.py`). With no store at all the run goes on exactly, but `verify` calls the repeated windows late, since no outage records the loss. A second check found that the comparison with the store crashed `--resume` if the store had noted no time yet; mended (`test_a_store_that_was_killed_before_it_noted_any_time_is_no_later_than_any_log`).
