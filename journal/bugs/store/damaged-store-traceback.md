# A damaged page of the store gave a traceback

**How it showed.** A run was resumed on a store with one page overwritten. It rewrote its folder, and ended in SQLite's traceback.

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** Only the store's first page was checked, and no reader expected damage.

**Fix.** `--resume` first has SQLite check every page, read-only. Damage that is found then, or later by a reader, is one line that names the file and says what to do. Readings and answers
have checksums, as a damaged answer could crash Arrow. SQLite has none of its own, so the store keeps the sum of all its rows' checksums, and `--resume` checks that too.
A report also has a checksum of its own, which is checked whenever it is read, so a damaged one is neither served nor revised (`test_a_report_that_is_damaged_while_the_base_runs_is_not_served`).
Damage to the other rows and to indexes is [noticed while the base runs](damaged-index-hides-rows.md) too.

**Test.** `tests/base/test_store_file.py::test_whichever_page_is_damaged_the_store_is_refused_and_left_alone`, and `tests/emulator/processes/test_restored_by_hand.py`

**Cost.** `--resume` reads the whole store once before it starts. A restart of the base alone does not. A stored answer is 4 bytes longer, and a report up to 7. A base that reads a damaged report stops. Each commit writes one more page, and a store that was edited by hand is refused.

**Independent check.** A changed byte could turn an incomplete report into a complete one, and the store was resumed. The sum was added for that (`test_damage_that_leaves_a_row_well_formed_is_refused_too`).
A second check made 3,000 random commits, with odd values, undone transactions and a full store, and then `VACUUM`: the sum held. But after `ANALYZE` a healthy store was called damaged, and the base could not open it. SQLite's own tables are now left out (`test_the_statistics_that_sqlite_keeps_for_itself_are_no_damage`).
A second check wrote 60 reports with odd text, NULLs and extreme numbers. Only -0.0, which no writer produces, was taken for damage. Reports have one writer, and are never updated.
