# A round whose commit failed lost its batches

**How it showed.** By reading. The batches that had been joined in the mesh were missing from the store's record, and a survey counted as saved.

**Found by.** An independent reading of the code.

**Cause.** `Checkpoint.save` let go of both before its commit.

**Fix.** It does so after the commit.

**Test.** `tests/base/test_retention.py::test_a_round_that_cannot_be_saved_is_saved_with_the_next`

**Cost.** They wait in memory for as long as the disk is full.

**Tried and failed.** Nothing.
