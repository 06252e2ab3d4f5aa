# A full disk ended the whole run, though the base is meant to go on when there is room

**How it showed.** The disk of the run folder was full for ten seconds. The medium died of its first write, and took every
process with it.

**Found by.** The audit of `fc189c9`.

**Cause.** Only the base expected a write to fail. The medium's log, backups, Parquet files and process ids did not, nor did
a node's flash file, which was written through a memory map.

**Fix.** Each write now happens whole or not at all (`disk.py`), and the medium repeats it with the clock stopped,
while it goes on polling the base for the API. It also waits while less than 1 MiB is free, and does not start a base without
that. A node's sync waits too. Ctrl-C ends the wait with one line, and the run can be resumed.

**Test.**
`tests/emulator/processes/test_full_disk.py::test_the_base_serves_while_the_disk_is_full_and_the_run_goes_on_and_can_be_resumed`
and the others there

**Cost.** Mesh time stands still while the disk is full, and a fault or a storm is confirmed only once there is room. Lines
of the display may be skipped meanwhile.

**Independent check.** On a real file system, a disk that filled during the final export, before a Ctrl-C there, and during `--keep-serving` did no harm, and `simulate` ended with one line at ten sizes of disk. Three things broke, and are mended. With free bytes but no more files (or beyond a quota), a base that restarted failed ten times and ended the run: the room is now proved by taking it (`test_no_base_is_started_beyond_a_quota_though_the_disk_has_room`). While one change waited for the log, `/status` waited too (`test_the_base_can_be_read_while_a_change_waits_for_the_log`). And `simulate` went on with a base that could not commit: it now looks at the disk every ten seconds of mesh time (`tests/emulator/test_virtual.py`). A second check found no test that a change is still confirmed only once the log has it: `tests/serve/test_backend.py::test_no_change_is_confirmed_on_a_look_alone`. [Nor does a reader see it before then](../store/change-seen-before-it-is-safe.md).
