# After many starts, an old store displaced the good commit log

**How it showed.** The log was on a second disk. After some 130 starts, the folder's disk went back to a snapshot. The base called the log "not in this folder's history", rebuilt it from the old store, and served without a confirmed table.
A backup of that age, restored beside the log, was refused as diverged.

**Found by.** An independent check.

**Cause.** The store listed only its last 256 lives, so an older copy counted as diverged. `writer.id` then decided, and that file had gone back together with the store.

**Fix.** Lives are rows of a table, `lives`, and none is ever removed (store version 12). Each also says in which folder and when it began. So a witness no longer counts against a copy that this folder has written since.
That mends a second way to the same loss: a snapshot of the folder from before a restore, beside the log that was written after it. The start is then refused, and nothing is changed.
A copy from before the first life that an earlier release still listed counts as old, if both its number and its time are lower. What it displaces is kept, as always.

**Test.** `tests/store/test_lineage.py`: `test_an_old_store_is_placed_after_any_number_of_starts`, and the three after it.

**Cost.** One migration, and about 90 bytes for each life, of which a start has one or two.

**Tried and failed.** Nothing was built and dropped. To leave the list in its one row of `state`, unbounded, needs no migration. But a week of failing starts would make that row megabytes long, and each start writes it whole.
The later life could simply win, with no refusal. That would rest on the machine's clock, where now a wrong clock can only cause a refusal, or leave the witness to decide as before.
