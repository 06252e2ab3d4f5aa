# An exercise's CAP message became Actual when the emulator stopped

**How it showed.** The same identifier was served with another status.

**Found by.** An independent check, on real processes.

**Cause.** Each request asked whether an emulator was running.

**Fix.** An alarm records `exercise` as it is raised. A real match withdraws an open exercise, and no exercise clears a real alarm.

**Test.** `tests/serve/test_alarm_spells.py`: `test_an_exercise_stays_one_and_gives_way_to_a_real_flood`, `test_no_exercise_clears_a_real_alarm`.

**Cost.** A window that overlaps an exercise at all is one. Alarms of earlier releases have no record, and still go by whether an emulator runs.

**Tried and failed.** Nothing.
