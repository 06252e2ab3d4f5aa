# A run finished on a store that a `cp` had spoilt

**How it showed.** A backup was copied over the running store just as a checkpoint began. The run finished without a word, on a damaged store, and deleted `resume.log`.

**Found by.** An independent check of [the watch on the store](store-deleted-while-running.md), by reading.

**Cause.** The checkpoint writes the first page anew, and that is all that the watch reads. The file is then part backup and part store. Checksums find that when a spoilt part is read, but the export does not read every part.

**Fix.** Before a run finishes, its whole store is checked, as at `--resume`. Damage of any origin then stops the run with its log kept, and a restore makes it good.

**Test.** `tests/emulator/processes/test_store_disturbed.py::test_a_run_does_not_finish_on_a_store_that_a_copy_has_spoilt_in_a_checkpoint`

**Cost.** The store is read once more at the end. Such a copy is still not noticed at once: in nine other tries it was found by a checksum each time, in eight of them only at the run's end.

**Tried and failed.** Nothing was built to notice it at once. A checkpoint changes the file's time and size just as a copy does, and to check every page after each one would cost time that grows with the store.
