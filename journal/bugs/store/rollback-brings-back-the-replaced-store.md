# A rollback after a restore by hand brought back the store that had been replaced

**How it showed.** A client was told that reports were lost, and got their windows afresh. A rollback then put the old store back, so the client discarded the fresh reports too, and 45 windows never came again.

**Found by.** An independent tester of the operator's tools.

**Cause.** The restore was recorded, but `base.backups/` still held the history of the store that had been moved away, even a damaged one.

**Fix.** A restore begins that history anew, with the backup. No later rollback goes back further, and the verifier knows so.

**Test.** `tests/stories/test_restores.py::test_a_rollback_does_not_bring_back_the_store_that_a_backup_has_replaced`

**Cost.** One copy of the store at a restore. A rollback soon after one may take less than its `back_s`.

**Tried and failed.** Nothing. Keeping the history from before the backup would be wrong wherever that is damaged, or is of a store that the backup does not come from.
