# An Alertmanager that was narrowed, moved or removed went on firing for a day

**How it showed.** The clearing was dropped by the new choice.

**Found by.** An independent check, on real processes.

**Cause.** Nothing remembered what had been sent under the old settings.

**Fix.** Those are kept as a former receiver, which only ends its alerts, each with its alarm. To end them at once would be a false all-clear.

**Test.** `tests/serve/test_callouts.py`: `test_an_alertmanager_that_is_given_up_has_its_alerts_ended_with_their_alarms`.

**Cost.** A removed address is kept, encrypted, and may be called for up to a day.

**Tried and failed.** Nothing.
