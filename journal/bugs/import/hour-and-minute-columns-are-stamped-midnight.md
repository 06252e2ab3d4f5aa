# Readings with columns for the hour and minute were stamped midnight

**How it showed.** A station had one line a day, under `date,hour,minute`.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** A date alone counted as a whole time. See [the kind](title-offset-passes-for-utc.md).

**Fix.** A column that is named for a part of the time stops the import, if all the times lack that part. `--measured` keeps it.

**Test.** `tests/scenario/test_import_qualifiers.py::test_a_part_of_the_time_is_not_taken_for_a_measurement_unasked`

**Cost.** None for files with whole times. `min` and `mm` are not taken for minutes, since they usually are not.

**Tried and failed.** Nothing.
