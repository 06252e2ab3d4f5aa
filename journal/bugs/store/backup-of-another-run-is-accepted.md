# The backup of another run was accepted, and confirmed changes were lost in silence

**How it showed.** Last season's `backup.sqlite` was restored by mistake. A confirmed query was gone, another showed as paused, and the other run's reports were served as this run's.

**Found by.** An independent tester of the operator's tools.

**Cause.** Nothing in a store said whose it was. Its catalog passed for up to date, since versions are mesh times.

**Fix.** A new store is marked with a hash of the mesh's key. `--resume` refuses one with another mark before it changes anything, and the emulator neither boots the base on it nor copies its catalog.

**Test.** `tests/emulator/processes/test_restored_by_hand.py::test_the_backup_of_another_run_is_refused_and_nothing_is_changed`, and
`tests/stories/test_restores.py::test_a_base_does_not_start_on_the_store_of_another_run`

**Cost.** One row of the store. A run whose `mesh.key` is lost no longer resumes under a new key with its old store.

**Tried and failed.** Nothing. Two copies of one run folder share a key, so it takes [a second mark](copy-of-a-run-shares-its-mark.md) to tell their stores apart.
