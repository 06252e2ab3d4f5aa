# From day 116, a time in seconds passed for a date

**How it showed.** `export --to 10800120` was empty, with exit code 0: it was read as 20 January 1080.

**Found by.** An independent check of the clients and connectors.

**Cause.** Seconds had at most seven digits, and `fromisoformat` takes eight or more for a date.

**Fix.** Digits alone are never a date. Up to nine are seconds, but those that spell a date of the years 1900 to 2999 are refused if the mesh has a calendar.

**Test.** `tests/serve/test_export_edges.py::test_seconds_go_on_beyond_the_116th_day`

**Cost.** `20260701` must be written `2026-07-01`.
