# A base that came back to a full disk denied a confirmed query

**How it showed.** After a rollback to a full disk the API answered 404 for a confirmed query. If the base was then killed, the query was gone for good.

**Found by.** The audit of `fc189c9`.

**Cause.** The API started once the lost changes had been *given* to the base. Without room they only waited in its memory, and the emulator [forgot them](repeated-change-lost-on-a-full-disk.md).

**Fix.** The service starts only once the lost changes are committed. A change through the API also first carries out any scheduled order that waits for room, so it cannot overtake one.

**Test.** `tests/emulator/processes/test_base_process.py::test_the_service_starts_only_once_the_store_holds_the_changes_that_it_had_lost`, with room and without. `tests/serve/test_lost_store.py` now holds every answer of real processes to it.

**Cost.** The API and the console stay away while a store that has lost changes has no room for them. After a plain crash they do not.

**Independent check.** The test fails without either half of the fix. Random returns to a full disk, with further faults on top, lost no change.
