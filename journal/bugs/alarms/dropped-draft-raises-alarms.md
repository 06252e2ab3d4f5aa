# A dropped draft raised alarms for a later query of its name

**How it showed.** With no rain, each gauge had a severe alarm.

**Found by.** An independent check, on real processes.

**Cause.** A new rule judged the newest report of any text of that name.

**Fix.** It judges nothing from before the last drop or pause.

**Test.** `tests/serve/test_alarms.py`: `test_a_dropped_text_of_the_same_name_raises_no_alarm`.

**Cost.** None.

**Tried and failed.** Nothing.
