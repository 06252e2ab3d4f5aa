# After reports got new numbers, the events of alarms named reports that gave 404

**How it showed.** A base ran on an old backup, and then on its repaired disk. Of 27 events, 11 named a report that could not be read.

**Found by.** An independent check of the operator's tools.

**Cause.** Only the reports and their answers were given the new numbers.

**Fix.** So are the events that name them, in the same commit. An event keeps its own number, and is not sent again.

**Test.** `tests/stories/test_restores.py::test_the_events_of_alarms_name_those_reports_by_their_new_numbers`

**Cost.** That commit first reads every event.
