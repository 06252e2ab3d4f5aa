# `--resume` deleted the backup that had just been restored

**How it showed.** The base was wiped, the run was stopped while that lasted, and the backup was moved into place. After `--resume` all its 56 reports were gone.
If the wipe had ended before the stop the backup survived, but the windows between the backup and the wipe never came again, and the verifier called the backup's reports false.

**Found by.** An independent tester of the operator's tools.

**Cause.** A resumed run struck again with every fault that had not ended, since spoiling twice was taken to be like once. And only a store that had gone back was seen as restored, not one that had regained what a fault took.

**Fix.** `resume.log` notes each fault that has spoilt the store, and none does so twice. A store that holds what a loss had taken counts as restored too. A restore undoes the wipes after its backup:
the base goes on from where the backup ends, and to the verifier those losses were crashes.

**Test.** `tests/emulator/processes/test_restored_by_hand.py::test_a_backup_that_is_restored_while_a_wipe_lasts_is_not_wiped`, and in `tests/stories/test_restores.py`
`test_a_backup_makes_good_a_later_loss`, `test_but_not_an_earlier_wipe` and `test_a_restore_can_be_taken_back_by_another`

**Cost.** One more sync of `resume.log` for each loss of the store. `run.json` gains `restored_ms`.

**Tried and failed.** Nothing. A node's flash, and a kill in the midst of the wipe, were [mended later](../emulator/resume-spoils-twice.md).
