# An alarm that had ended took in a flood that came after it

**How it showed.** After two changes of a rule, the newest window matched and no alarm was open. Both tests also fail at `a52fd728`.

**Found by.** The seeded model of the manual.

**Cause.** The first form of [spells](late-flood-keeps-its-mildest-severity.md) gave any match of a spell to that spell's alarm.

**Fix.** A run that may yet raise an alarm is left alone, and a withdrawal covers nothing later than itself.

**Test.** `tests/serve/test_alarm_spells.py`: `test_an_alarm_that_has_cleared_does_not_take_in_a_flood_that_has_just_begun`, `test_a_withdrawal_does_not_cover_a_flood_that_came_after_it`.

**Cost.** None.

**Tried and failed.** The first mend also skipped runs that were long enough. 8 of 70 seeds showed that at once.
