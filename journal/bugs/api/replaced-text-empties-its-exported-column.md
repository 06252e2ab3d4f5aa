# After a new text, an exported column was empty

**How it showed.** `max(mm) AS peak` became `max(mm) + 0.2 AS peak`. From then on `peak` was empty in an export of both, and the values were in `peak_1`.

**Found by.** An independent test of the released programs.

**Cause.** Columns were told apart by name and type, and the sum has one more digit.

**Fix.** A name is one column, in any case of its letters. Its type holds every text's values: an integer, a decimal or a double, or text if some are no numbers. In a PI file each text's own columns name its places, so to rename `node` no longer turns `Mill` into `Mill_NULL`. Rows that an earlier release stored under other names or types are taken by their places.

**Test.** `tests/serve/test_export_changes.py`: `test_a_column_keeps_its_name_and_a_station_its_series_through_new_texts`. `test_a_pause_a_new_text_and_retention_all_show` had asserted the bug, and now compares the column with both texts' reports.

**Cost.** A program that read `peak_1` must read `peak`.

**Tried and failed.** Arrow's permissive `unify_schemas`. It gives `decimal128(19, 1)` for an `int64` and a `decimal128(5, 1)`, and `int64` for an `int64` and a `uint64`. Neither holds all the values.
