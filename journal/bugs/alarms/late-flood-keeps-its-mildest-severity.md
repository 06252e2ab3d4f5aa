# A flood that was learnt by revisions kept the severity of its mildest window

**How it showed.** A gauge that was cut off had 9 mm and then 80. The first revision raised an advisory, which cleared at once. A receiver of severe alarms heard nothing.

**Found by.** An independent check, on real processes.

**Cause.** A window's finding kept no severity, and only an open alarm could escalate.

**Fix.** A finding keeps each match's severity and alarm. Every match that counts must belong to an alarm that is as severe, so one that has cleared can escalate. The same rule raises an alarm at the worst of its `raise_after` windows, and parts two floods of one outage. [The design](../../decisions/alarm-spells.md) has the options.

**Test.** `tests/serve/test_alarm_spells.py`: `test_a_flood_that_is_learnt_afterwards_is_one_alarm_at_its_worst_in_any_order`, `test_two_floods_in_one_outage_are_two_alarms_though_the_calm_between_is_learnt_last`, `test_an_alarm_is_raised_at_the_worst_of_the_windows_that_it_waited_for`.

**Cost.** An `escalated` event can follow `cleared`. Findings are larger, and the time to judge a window has not been measured again.

**Tried and failed.** Nothing.
