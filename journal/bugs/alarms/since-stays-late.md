# An alarm kept its late date when revisions showed that the flood had begun sooner

**How it showed.** A gauge came back in a flood. Its newest window raised the alarm, the earlier ones then matched too, and `since` stayed at the return.

**Found by.** An independent check gave the lead, and a test showed it.

**Cause.** `since` was set at the raising, and moved only when an ended alarm escalated.

**Fix.** An open alarm is dated back through the unbroken run of its own matches. It does not cross an unknown window, which may yet part two floods.

**Test.** `tests/serve/test_alarm_spells.py`: `test_an_open_alarm_is_dated_from_its_floods_first_window_in_any_order`.

**Cost.** None. It is no event, so receivers have the new date with the next one. An alarm that has ended keeps the date of its last event.
