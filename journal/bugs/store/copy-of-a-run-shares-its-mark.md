# The store of a copy of the run passed for the run's own

**How it showed.** A run's folder was copied, both went on, and the store of one was restored into the other. Its reports and queries were served as this run's.

**Found by.** An independent check of [the store's mark](backup-of-another-run-is-accepted.md).

**Cause.** The mark is a hash of the mesh's key, which copies share.

**Fix.** Each `--resume` begins a *leg* with a random name, which goes into `resume.log` before the base starts. Each start of the base writes it into the store with its first commit.
A store is refused unless its leg is in the log, and it was last written before that leg ended. The second half covers a copy that was taken while the run went on. A backup from before the copies parted suits both.

**Test.** In `tests/emulator/processes/test_restored_by_hand.py`, `test_the_store_of_a_copy_that_has_gone_its_own_way_is_refused` and the two after it.

**Cost.** One row of the store, and a new kind of entry in `resume.log`. `run.json` gains `resumed_ms`. What a running original wrote in the 5 s after it was copied still passes in the copy, since a kill leaves the same.

**Tried and failed.** Nothing.
