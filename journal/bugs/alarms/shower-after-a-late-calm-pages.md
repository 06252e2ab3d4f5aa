# One match after a calm that was proved late escalated the alarm

**How it showed.** With `raise_after = 6`, a shower of two windows undid an acknowledgement.

**Found by.** An independent check, on real processes.

**Cause.** [A patch](second-flood-hides-under-acknowledgement.md) had its own idea of a flood: any match.

**Fix.** The patch is deleted. [A parted spell is judged like any other](../../decisions/alarm-spells.md#a-page-for-each-spell).

**Test.** `tests/serve/test_alarm_acts.py`: `test_too_few_matches_after_a_calm_that_is_proved_late_ask_nobody_until_they_are_enough`, and the second model in `test_alarm_model.py`.

**Cost.** None.
