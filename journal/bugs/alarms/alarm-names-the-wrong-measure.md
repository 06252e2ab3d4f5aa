# An alarm gave the new rule's value under the old rule's name

**How it showed.** It said `peak 90` where the total was 90 and the peak 30.

**Found by.** An independent check, on real processes.

**Cause.** `measure` and `worst` were copied once, and `value` at each match.

**Fix.** The three are written together. A stored finding says by which rule it was made, and gives no value under another.

**Test.** `tests/serve/test_alarm_spells.py`: `test_an_open_alarm_names_the_measure_of_its_value`.

**Cost.** None.

**Tried and failed.** Nothing.
