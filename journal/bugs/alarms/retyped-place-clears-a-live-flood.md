# A change of a column's type gave the all-clear in a flood

**How it showed.** A lookup table's `district` became text. District `'10'` was raised, and district `10` cleared.

**Found by.** An independent check, on real processes.

**Cause.** A place was the same for any type of number, but not for its text.

**Fix.** As a key, a text equals the number or truth that it spells. To turn such texts into numbers was rejected: `'010'` and `'10'` would be one place, and the API would show another type.

**Test.** `tests/serve/test_alarm_rules.py`: `test_a_place_stays_the_same_when_its_column_becomes_text`.

**Cost.** A look-up for each cell of a place that is read from the store.

**Afterwards.** A store of `a52fd728` may have both alarms open. One then hid the other, which never ended. The older is now withdrawn: see the last test of `tests/serve/test_alarm_acts.py`.
