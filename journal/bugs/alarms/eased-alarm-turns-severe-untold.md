# An alarm that was answered after it had eased turned severe again untold

**How it showed.** It stayed acknowledged or shelved, with no event.

**Found by.** An independent check, in a browser.

**Cause.** A match was compared with the highest severity ever.

**Fix.** An act records the last severity as `answered_severity`, and anything worse escalates. Alertmanager gets a new alert, with the label `again`, since the old one is still firing and would not page.

**Test.** `tests/serve/test_alarm_spells.py`: `test_an_alarm_that_was_answered_when_it_had_eased_asks_again`.

**Cost.** A value that wavers about a threshold asks once more, if it was answered below it.

**Tried and failed.** Nothing.
