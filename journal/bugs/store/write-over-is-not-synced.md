# After a failed sync, a power cut brought back a refused change, or spoilt the store

**How it showed.** On a disk that keeps only what was synced: a sync failed, the change was answered with "Nothing has changed", and after a power cut it was in force. If a checkpoint was due, the power cut left a store that could not be opened.

**Found by.** An independent check of [the write-over](failed-sync-takes-effect.md), by reading.

**Cause.** The empty commit that writes over the failed one was made with syncs off. So it could be lost. And it could set off a checkpoint with no sync, after which the log began afresh over the only safe copy of those pages.

**Fix.** Checkpoints are off during the write-over, and the log is synced after it. If that sync fails too, the answer is 500, and says that the change may yet take effect.

**Test.** `tests/base/test_store_file.py::test_nor_after_a_power_cut_which_takes_no_earlier_commit_either`. The test before it now expects that answer where every sync fails, and still demands that a kill does not bring the change back.

**Cost.** One more sync after such an error. A disk whose syncs keep failing gives 500, where it gave 507.

**Tried and failed.** Nothing.

**Later,** with [the commit log](../../decisions/commit-log.md): until the write-over has been synced, nothing more is written. So only the commit in which the disk broke is in doubt, and
gets 503. Every later one gets 507, truly. That one doubt cannot be removed: whichever write is the last can fail in the same way.
