# `Min` after `Hour` was read as a measurement

**How it showed.** Under `Year,Month,Day,Hour,Min`, a reading of 09:50 was imported at 09:00, with a measured column `Min`. Under `Hours,Minutes` it went to midnight. The exit code was 0.

**Found by.** An independent check of dates that are written a number to a column.

**Cause.** As many parts were joined as had a known spelling, and these were not known.

**Fix.** Plurals, `Min`, `Mins` and `Mn` are known. `Min` beside a `Max` stays a measurement.

**Test.** `test_each_gives_the_same_readings` and `test_min_beside_max_is_a_measurement` in `tests/scenario/test_import_scripts.py`.

**Cost.** None. A part with some other header still becomes a measured column.
