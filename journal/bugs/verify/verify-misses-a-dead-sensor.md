# `meshjoin verify` passed reports that hid a dead sensor

**How it showed.** An engine that was made to leave `no_reading` empty passed, though one gauge never took a reading.

**Found by.** Not recorded. It was a known issue.

**Cause.** The verifier checked that those in `no_reading` belong there, and not the reverse.

**Fix.** In a query of one table, a source that is reachable, has been heard and took no reading may not be left out of three windows in a row, nor of shorter ones for two rounds.
In a join, or under a filter on the stations, a source may rightly be dormant. There the rule holds for the windows whose answer would change if it had taken its highest or its lowest value. The base cannot do without such a source.

**Test.** `tests/verify/test_excuses.py::test_reports_that_hide_a_dead_sensor_do_not_pass`. `test_nor_is_one_that_is_dormant_until_the_rain_comes` is the reverse. Nor was any of 52 sound runs blamed, with 13 texts and two strategies.

**Cost.** One or two such windows still pass, since a window that is repaired from a source's subtotals may not show its silence. So does a sensor whose extremes would change nothing. A window is worked out up to three more times for each such source.

**Tried and failed.** Nothing.
