# `meshjoin verify` faulted reports from when every date was in 1970

**How it showed.** A finished run of `26dd028` with `year(epoch_ms(ts)) = 1970` in a query was called inexact.

**Found by.** It was a known issue.

**Cause.** The folder's upgrade wiped out the only sign of which release had made its reports.

**Fix.** The upgrade from a folder of version 2 notes `dates_from_1970`, and the verifier's SQL then has no calendar. A resumed run drops the note, so no new report is judged by it.

**Test.** `tests/upgrade/test_open_issues.py::test_reports_from_when_every_date_was_in_1970_pass`

**Cost.** One more key in such a folder's `run.json`.

**Tried and failed.** `00b29cc5` took the calendar from the settings alone, and `Scenario` put it back from its origin.

**Still open** (the next test). No report says which release made it, so a folder that was upgraded earlier, or resumed, is judged by today's rules. To allow either rule there would pass a new base with wrong dates.
The older rules for rebooted gauges, wipes and shortened windows were not tried.
