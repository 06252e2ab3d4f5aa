# The console was green while an alarm's query was paused

**How it showed.** In a storm, the tiles said "None, proved" and "Complete".

**Found by.** An independent check of the release `a52fd728`, in a browser.

**Cause.** They counted only running queries.

**Fix.** They count every query that has a rule, and name those that do not run.

**Test.** `tests/serve/test_console_freshness.py::test_calm_is_not_proved_while_an_alarms_query_is_paused`

**Cost.** The rule of a dropped query must be removed for the tiles to be green.

**Tried and failed.** Nothing.
