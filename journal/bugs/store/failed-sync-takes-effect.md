# A change that got 507 took effect after a kill

**How it showed.** The disk failed a sync, and a drop was answered with "Nothing has changed". The run was killed and resumed, and the query was dropped.

**Found by.** An independent tester of the operator's tools.

**Cause.** The whole commit lay in the write-ahead log, where only the next commit would write over it. Recovery carried it out.

**Fix.** After an error of the disk, and before it answers, the store writes an empty commit over the failed one. That need not be synced to outlast a kill.
A disk that fails its syncs and then loses power may keep either, which no program can decide.

**Test.** `tests/base/test_store_file.py::test_a_write_that_failed_at_its_sync_does_not_take_effect_after_a_kill`

**Cost.** One more page is written after such an error.

**Independent check.** The empty commit could fail too: at the sync of a fresh log's header, or on a disk that had turned read-only. It is now made without a sync.
If it still fails, the answer is 500, and says that the change may yet take effect. A power cut was [dealt with later](write-over-is-not-synced.md).
