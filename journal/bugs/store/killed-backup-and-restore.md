# A killed backup left its draft, and a killed restore blocked the next

**How it showed.** The draft, which holds the key, stayed on the backup's disk for good. A restore that was cut short while it moved its files into place left a folder that was "not empty".

**Found by.** An independent reading of the code.

**Cause.** Each cleaned up only after an exception.

**Fix.** A backup works in a locked folder, and clears away the unlocked ones of its machine. A restore lists what it is about to move, and the next one takes back just those files, unless the folder had become whole.

**Test.** `tests/backup/test_proof.py::test_the_draft_of_a_backup_that_was_killed_goes_with_the_next` and `test_a_restore_that_was_killed_can_be_done_again`.

**Cost.** None.

**Tried and failed.** Nothing.
