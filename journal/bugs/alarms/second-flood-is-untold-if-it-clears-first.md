# Nobody was called for a second flood if its alarm cleared before the calm was proved

**How it showed.** One of a place's two gauges was cut off, and the other reported a second flood, which joined the acknowledged alarm. The newest windows were revised first, so the alarm cleared before the calm between was known.

**Found by.** An independent check, on real processes.

**Cause.** Nothing recorded which flood people had been called for. Only open alarms were searched for a further one.

**Fix.** [Each spell has a page of its own](../../decisions/alarm-spells.md#a-page-for-each-spell).

**Test.** `tests/serve/test_alarm_acts.py`: `test_a_second_flood_is_told_though_its_alarm_clears_before_the_calm_is_proved`, and both models in `test_alarm_model.py`.

**Cost.** An open alarm also escalates for an old flood that is no worse, and for a match after 120 unknown windows. A window's record has a new form, and older ones are read as before.
