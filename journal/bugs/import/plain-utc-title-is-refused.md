# Titles that plainly said UTC were refused

**How it showed.** `Time zone: UTC+00:00` and `Times in UTC. Lat 52.3 Lon -2.5` needed `--zone`, which a52fd728 had not asked for.

**Found by.** An independent check of the clients and connectors.

**Cause.** [The fix for offsets in titles](title-offset-passes-for-utc.md) took any signed number for one.

**Fix.** An offset of nothing, and a number that is labelled as a position, are understood, and taken out first.

**Test.** `tests/scenario/test_import_doubts.py::test_a_zone_that_is_plain_is_read_whole`

**Cost.** None.
