# After an upgrade, an extreme exercise was raised as a real advisory

**How it showed.** Revisions parted a spell whose windows `a52fd728` had judged. No exercise clears a real alarm, so it could stay open and hide later floods.

**Found by.** An independent check of the fixes, on real processes.

**Cause.** That release kept only which places matched. The rest was read as advisory and real. A new test had shown this, and was wrongly taken for an effect of emulation alone.

**Fix.** Such a match has the severity of the alarm that it was in, or else the rule's. Its time says whether it is an exercise.

**Test.** `tests/serve/test_alarm_acts.py`: `test_windows_that_an_earlier_release_judged_are_told_once_and_can_still_be_parted`.

**Cost.** Such a flood may be told as worse than it was. One that was in no alarm, and is never revised, may be told as milder.
