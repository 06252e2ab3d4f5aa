# An import ignored flags beside a skipped comment

**How it showed.** With `mm, QC flag, QC comment` and the comment skipped, 55.5 mm that was flagged `bad` went in, despite `--drop-flag bad`.

**Found by.** An independent check of recent fixes.

**Cause.** The flag was taken to be of the column whose name began alike.

**Fix.** A word that names no quantity, such as `QC` or `data`, matches no longer name.
An independent check then lost `sensor_status` to a skipped `sensor_id`. So a flag that only begins like a column that is left out now stops the import, if it would drop a value.

**Test.** `tests/scenario/test_import_doubts.py::test_a_skipped_comment_does_not_take_the_flags_with_it`

**Cost.** None.
