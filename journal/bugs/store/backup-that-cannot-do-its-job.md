# Three kinds of backup exited with 0 and could not give back what they should, and a fourth was refused

**Found by.** An independent check, on real processes.

| how it showed | cause |
|---|---|
| One bit of Monday's whole backup flipped. Tuesday's and Wednesday's `--since` exited with 0, and neither could be restored | Only the earlier files' lists were read. The trial start ran on the file of changes alone |
| The weekly whole backup lay on the base's disk, and the nightly one elsewhere. `mesh.one_disk` cleared, and the disk's loss took every report | Only the new file was asked which disk it was on |
| `archive` was a link to a disk that was not mounted. The backup had none of it, and said nothing | The walk passed over whatever was neither a file nor a folder |
| A stopped base on a read-only disk gave no backup, just when one is most wanted | SQLite must make a `-shm` even to read a store in WAL mode |

The first three have one root: the backup checked what it had just written, and not what a restore would need.

**Fix.** The trial is now a restore: the same function puts the store together from the whole chain, and the start is tried on that. A file's cached pages are dropped before it is read, so that the disk answers.
Each backup notes whether it was given `--leaves-disk`, and a chain counts as a copy only if each of its files is elsewhere or says so. Any link that leads nowhere is refused.
Where SQLite could make no `-shm`, no base can be running, so the store and its `-wal` are read from a copy in the backup's draft.

**Tests.** In `tests/backup/test_chain.py`, `test_no_backup_follows_one_that_can_no_longer_be_restored` and `test_it_is_off_the_disk_only_if_all_that_it_follows_is`.
In `tests/backup/test_proof.py`, `test_nor_is_a_folder_copied_without_a_disk_that_it_links_to` and `test_a_stopped_base_on_a_disk_that_takes_no_writes_is_copied`, which plays SQLite's refusal, since permissions do not bind root.

**Cost.** `--since` takes as long as a restore besides, and its disk needs room for the whole store for that time. A backup of `9ef89c69` does not say whether it was to leave the disk. If it still lies there, a chain on it counts as no copy, and the command says so.

**Not chosen.** To fall back on a whole backup when the chain is damaged. Exit code 0 would hide that the backup disk is rotting, and that the earlier days cannot be restored.
