# The archive had none of the store's protections

**Found by.** An independent check, on real processes.

| how it showed | cause |
|---|---|
| With `keep_days`, losing the first of three machines lost the old archive, and a standby's backup had none of it | Only the active base wrote files, and retention let the readings go as soon as it had |
| A flipped bit in yesterday's file gave wrong millimetres, at 100% home. So did an edit | Only a file's footer, size and time were looked at |
| A standby rehearsed a rule on no archive, or on an old one | It read its own folder, which only an active base filled |
| Each `backup --since` held every file again | The files were no part of the store |
| A deployment with an archive and no query never opened `mesh.one_disk` | Only reports counted as something to lose |

**Fix.** [The store holds the archive](../../decisions/archive-in-the-store.md), and each base makes its files from its own store. A rehearsal brings them up to date first.

**Tests.** In `tests/stories/test_archive.py`: `test_a_file_that_still_looks_sound_is_made_again_within_five_minutes`, `test_what_the_logs_and_the_readings_no_longer_have_comes_back_from_the_store` and `test_the_files_of_the_last_release_are_taken_into_the_store_whole`.
Also `tests/standby/test_follower.py::test_a_standby_writes_the_whole_archive_from_its_own_store`, `tests/serve/test_rehearsal.py::test_it_goes_by_the_store_whatever_files_this_base_has`,
`tests/backup/test_chain.py::test_a_later_backup_has_only_the_archives_new_readings_and_restores_all` and `tests/service/changes/test_saved.py::test_so_does_an_archive_that_has_no_report_beside_it`.

**Cost.** Store version 16. The store and its log each grow by the archive's size, even with `keep_days`. The decision has the times.
