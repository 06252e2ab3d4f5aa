# A replaced text cleared its successor's alarm

**How it showed.** A query was replaced and then made an alarm. In steady rain it was cleared a minute after each raising.

**Found by.** An independent check, on real processes.

**Cause.** The old text reports on for a window's length, and both were judged.

**Fix.** A text counts only for windows that end before its successor's first.

**Test.** `tests/serve/test_alarms.py`: `test_a_replaced_text_that_still_reports_clears_no_alarm_of_its_successor`.

**Cost.** None.

**Tried and failed.** Nothing.
