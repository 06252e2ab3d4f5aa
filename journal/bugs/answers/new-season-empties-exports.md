# After a new `commissioned`, exports left out all that came before

**How it showed.** An export of last season had only its header, and status 200.

**Found by.** An independent check of recent fixes.

**Cause.** Its span was cut to the latest commissioning. The other readers of that date are about batteries, the survey and listening, and want the latest.

**Fix.** It is cut to the first.

**Test.** `tests/service/test_new_season.py::test_an_export_still_reaches_back_to_the_first_season`

**Cost.** None.
