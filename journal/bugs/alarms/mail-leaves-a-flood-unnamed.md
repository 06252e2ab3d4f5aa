# A mail that gathered three floods of one place left one unnamed

**How it showed.** An open alarm escalated three times within a digest, for three old floods. The mail did not give the time of each.

**Found by.** An independent check gave the lead, and a test showed it.

**Cause.** Its line had only the alarm's last state, which keeps the time of one escalation of each kind.

**Fix.** The line also names the other escalations of that message: the eight worst, and how many more.

**Test.** `tests/serve/test_callouts.py`: `test_a_mail_names_each_flood_that_an_open_alarm_has_taken_in`.

**Cost.** None.
