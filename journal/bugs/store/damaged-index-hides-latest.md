# One flipped bit in an index made the latest reports, and a window's revisions, wrong

**How it showed.** `/latest?query=` gave 11 of 23 reports, and `/revisions` hid the complete one, both with 200.

**Found by.** An independent tester of the clients and connectors.

**Cause.** [The fix before](damaged-index-repeats-windows.md) guarded only `Archive.reports`.

**Fix.** `latest_reports` checks the same chain, which now also refuses a repeated report or another query's. `newest` uses no index. `revisions` believes its index only for an unbroken series that ends in a final report, and looks for the rest by the other index. So those two answer rightly, and leave the damage to be found by the next check. Text that is no longer UTF-8 now counts as damage too.

**Test.** `tests/base/test_store_file.py::test_no_flipped_bit_of_an_index_changes_the_latest_reports_or_a_windows_revisions` flips each of 1,024 bits of both indexes.

**Cost.** As for any damage that a request finds, each `/latest` that meets it gets 500 and restarts the base. For a window that is not final, `/revisions` passes over all its query's later reports.

**Tried and failed.** Taking whatever the second index finds: when that is the damaged one, it repeats revisions.

**Independent check.** The base itself still trusted an index as it took old windows off the shelf, so damage could hide an open window, or its latest revision. `Store.open_reports_starting` now reads the table instead. The test is `test_no_flipped_bit_of_an_index_hides_an_open_window_or_its_latest_revision`.
Each hour of windows that is taken down now costs a pass over all later reports: about 28 ms for each day since, with 40 queries of 30 s windows. By extrapolation that is 5 s for an hour that is half a year old.

Damage to a report's own row could hide an open window from a restarted base in the same way, as a reading of that mend showed. The rows that the search passes over are now checked, which takes a few microseconds for each (`test_nor_does_damage_to_its_row`). For a window on the shelf, only the rows of its span are, since all later ones would take minutes. Damage to its very start, or to its number, still hid it until [a later mend](damaged-row-hides-an-old-window.md).
