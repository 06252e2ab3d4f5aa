# `meshjoin verify` passed reports that hid a dead sensor

**How it showed.** An engine that was made to leave `no_reading` empty passed, though one gauge never took a reading.

**Found by.** Not recorded. It was a known issue.

**Cause.** The verifier checked that those in `no_reading` belong there, and not the reverse.

**Fix.** In a query of one table, a source that is reachable, has been heard and took no reading may not be left out of three windows in a row, nor of shorter ones for two rounds.
**Still open:** joins. A dormant probe is rightly in no report, and may be heard as a relay. The verifier cannot tell who was dormant without reading the plan.

**Test.** `tests/verify/test_excuses.py::test_reports_that_hide_a_dead_sensor_do_not_pass`. Its join is expected to fail.

**Cost.** One or two such windows still pass, since a window that is repaired from a source's subtotals may not show its silence.

**Tried and failed.** Nothing.
