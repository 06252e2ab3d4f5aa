# The first piece of a zone passed for the whole

**How it showed.** `Time (CET/CEST)` was read as CET all summer, even with `--zone Europe/Berlin`. `Etc/GMT+5` was read as UTC+5, and an offset of `-300` minutes as three hours.

**Found by.** An independent check of the clients and connectors.

**Cause.** The first mention was taken, and only listed words beside UTC raised a doubt.

**Fix.** A header's offset is taken only if it names one, and every other word in its brackets is known not to matter. Otherwise `--zone` must have just the offsets that it names. A name of the zone database is read to its end. Three digits with no colon are no offset.

**Test.** `tests/scenario/test_import_doubts.py::test_a_header_that_says_more_than_one_zone_needs_a_zone_that_agrees`

**Cost.** An offset with an unknown remark needs `--zone`, and `+530` needs its colon.

**Rejected.** A table from pairs of abbreviations to zones: the pair does not tell on which days the clocks change.
