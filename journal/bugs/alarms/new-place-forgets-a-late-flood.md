# A change of a rule's place hid the floods that were still to be learnt

**How it showed.** `place` was changed while a gauge was cut off. The flood that it brought back raised nothing.

**Found by.** An independent check, on real processes.

**Cause.** Such a rule was taken for a new one, which judges no earlier window.

**Fix.** That exception is deleted.

**Test.** `tests/serve/test_alarm_rules.py`: `test_a_flood_from_before_the_place_was_changed_is_told`.

**Cost.** A flood that was told under the old place is told under the new one too, if its windows are revised.
