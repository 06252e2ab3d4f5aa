# Other names for an hour or an offset still passed for measurements

**How it showed.** `ObsTime`, `hour_of_day`, `Zone Offset`, `OffsetFromUTC`, and the title `UTCOffset`.

**Found by.** An independent check of the importer's fixes.

**Cause.** Words that were run together were not seen.

**Fix.** Headers are split at capitals too. A name in none of the listed languages still passes.

**Test.** `tests/scenario/test_import_qualifiers.py::test_a_sign_of_a_zone_stops_the_import_until_the_zone_is_given`

**Cost.** None.

**Tried and failed.** Nothing.
