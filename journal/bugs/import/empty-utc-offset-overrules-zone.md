# An empty column `UTC Offset` overruled `--zone`

**How it showed.** With `--zone +10:00`, times were kept as UTC.

**Found by.** An independent check of the release `a52fd728`.

**Cause.** The file's zone was sought in the header of every column that concerns time, and so in that of the offsets.

**Fix.** Only the headers of the time and the date can state a zone.

**Test.** `tests/scenario/test_import_qualifiers.py::test_an_empty_column_of_offsets_leaves_the_zone_to_the_option`

**Cost.** None.

**Tried and failed.** Nothing.
