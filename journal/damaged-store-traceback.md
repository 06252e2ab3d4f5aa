# A damaged page of the store gave a traceback

**How it showed.** A run was resumed on a store with one page overwritten. It rewrote its folder, and ended in SQLite's traceback.

**Cause.** Only the store's first page was checked, and no reader expected damage.

**Fix.** `--resume` first has SQLite check every page, read-only. Damage that is found then, or later by a reader, is one line that names the file and says what to do. Readings and answers
have checksums, as a damaged answer could crash Arrow. But SQLite has none of its own: a changed digit inside a row that is still well formed is not noticed.

**Test.** `tests/base/test_store_file.py::test_whichever_page_is_damaged_the_store_is_refused_and_left_alone`, and `tests/emulator/processes/test_restored_by_hand.py`

**Cost.** `--resume` reads the whole store once before it starts. A restart of the base alone does not. A stored answer is 4 bytes longer.
