# A power cut could leave a run without its key, its tokens or its final records

**How it showed.** An independent check traced a run's system calls. `run.json`, `api.json`, `mesh.key` and `mqtt.cursor`
were never synced, and `resume.log` was deleted before the records that replace it were.

**Found by.** An independent check.

**Cause.** Only the store, the flash files and the audit trail's contents were ever synced.

**Fix.** Small files are replaced through one function, which syncs the draft and then the folder, and clears a draft that a
failed try has left. The records are synced before `run.json` says `finished`, and only then does the log go. A folder is
synced when a flash file or the audit trail is first made in it.

**Test.** `tests/test_disk.py::test_the_tokens_are_synced_even_if_an_earlier_try_has_left_its_draft`, and
`tests/emulator/processes/test_run_log.py::test_a_power_cut_can_take_nothing_that_resuming_needs_nor_the_records_that_replace_the_log`

**Cost.** Two syncs each time that the MQTT cursor moves, and a dozen at the end of a run. In `run`, a node's sync takes two, and
each backup of the store is synced.

**Independent check.** The histories that a `rollback` uses were not synced, nor was the store that it put back, under commits that were then confirmed. A node's history that was torn made every later change unreadable. All are mended (`test_nor_the_history_of_the_store_nor_a_store_that_was_rolled_back`, and the last two tests of `tests/emulator/test_flash.py`). No real power cut was made: the tests watch the calls.
