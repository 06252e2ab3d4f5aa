# A rule that had gone blind passed for calm

**How it showed.** Each of these gave an all-clear in a flood:

- `soil-rule-clears-on-saturated-ground`: the manual's first rule, when the soil reached 100.
- `blank-threshold-clears-a-flood`: a table with an empty cell, under `round` or `FILTER`.
- `natural-join-hides-a-mistyped-station`.
- `derived-alarm-clears-when-its-wet-gauge-is-dropped`: an input's table lost the gauge.

**Found by.** An independent check, on real processes.

**Cause.** The recipe's bands left out 100, and its `covers` was believed. A NULL was followed only through arithmetic, and a natural join not at all. A rule over reports went on matching by old reports under the new version, so it seemed to have matched without the lost gauge.

**Fix.** After a change of a table, the present readings are tried under the old one. If they match there, and no worse reading would match today, the place is unknown. That needs no analysis, so it also backs up one that wrongly says "covered" (`covers-says-yes-wrongly`). A stated `covers` no longer excuses a side column from a like trial. A rule over reports goes by the version that was in force when its last matching window began.
The recipe keeps 100 in its last band. For the warning at a load, tracing now follows natural joins, the usual functions and counts. See [the decision](../../decisions/all-clear-by-trial.md).

**Test.** `tests/stories/test_hidden_floods.py`, and `tests/stories/test_believed_readings.py::test_a_gauge_that_a_table_drops_from_an_input_leaves_the_place_unknown`.

**Cost.** One more answer for each examination after a change of a table. The first rule takes 1.8 times as long to rehearse.

**Left.** A load's warning still comes from tracing, so a rare spelling can go unnamed, though its alarm is held. `stale-forecast-clears` is open: a table that is joined by no time does not say when it expires.
