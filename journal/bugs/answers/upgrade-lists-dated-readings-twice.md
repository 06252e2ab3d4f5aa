# After an upgrade, a listing had each reading under two dates

**How it showed.** A listing showed `epoch_ms(ts)`. A window that `26dd028` had left open ended `complete` with 18 rows for 12 readings: six were there both in 1970 and in 2026.

**Found by.** An independent test of the released programs.

**Cause.** `epoch_ms` now follows the mesh's calendar. The revision found none of the published rows in its answer, kept them, and added its own.

**Fix.** If the readings at hand do not give a published row, the window is answered once more without the calendar. If that gives every published row, the window goes on so. Later windows have real dates. A revision also keeps the names and types of the published columns. See [the decision](../../decisions/windows-across-releases.md).

**Test.** `tests/upgrade/test_open_windows.py`: `test_a_listing_that_has_dated_its_rows_from_1970_dates_the_others_so_too`, `test_a_listing_keeps_the_names_that_its_columns_had`.

**Cost.** The SQL of such a revision runs twice, and the rows that it adds are in 1970 like those before them. A summary is replaced whole, so its revision has real dates.
