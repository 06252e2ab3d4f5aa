# A column of offsets became a measurement

**How it showed.** With `UTC Offset (h)`, times were kept as UTC.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** Only whole, known spellings had a role, and any other column was a measurement. See [the kind](title-offset-passes-for-utc.md).

**Fix.** If the times have no zone, a column whose name speaks of one stops the import.

**Test.** `tests/scenario/test_import_qualifiers.py::test_a_sign_of_a_zone_stops_the_import_until_the_zone_is_given`

**Cost.** Such a file needs `--zone`, as does one with a measurement that is called just `Offset`.

**Tried and failed.** Nothing.
