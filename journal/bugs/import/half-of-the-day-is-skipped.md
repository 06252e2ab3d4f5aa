# A column of AM and PM was skipped, on the import's own advice

**How it showed.** `02:00` beside a column with `PM` stopped the import, which advised `--skip-column`. With that, the afternoon's readings came twelve hours early.

**Found by.** An independent check, as a lead.

**Cause.** The column was taken for a measurement with words in it.

**Fix.** A column of nothing but AM and PM must agree with the times, whether it is skipped or not.

**Test.** `test_a_column_for_the_half_of_the_day_cannot_be_skipped` in `tests/scenario/test_import_heads.py`.

**Cost.** Such a file must be rewritten with its time in one column.
