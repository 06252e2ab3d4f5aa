# `--resume` still wiped a node's log again, and a backup after a kill in mid-wipe

**How it showed.** A log was put back by hand while its node's wipe lasted, and the resumed run emptied it. So it did a restored backup, if the kill had fallen inside the wipe or rollback of the store.

**Found by.** The author of [the fix before](../store/resume-wipes-the-restored-backup.md).

**Cause.** Nodes were struck anew by every fault that had not ended. The store's fault was logged only once it was done.

**Fix.** A host tells when it has spoilt a flash, `resume.log` notes that, and it is not done again. The store's fault is logged first, and is finished after a kill only if the store is empty. One that is left counts as restored by hand.

**Test.** In `tests/emulator/processes/test_restored_by_hand.py`, `test_a_log_that_is_put_back_while_its_nodes_wipe_lasts_is_not_wiped` and `test_nor_is_one_that_is_restored_after_a_kill_in_the_midst_of_it`

**Cost.** A new notice from hosts, and a new kind of entry in `resume.log`. A kill between a flash's wipe and that entry still has it done again.

**Tried and failed.** Sparing every flash whose fault began before the resumption. A host may be seconds of mesh time behind, so a rollback was then never done.
