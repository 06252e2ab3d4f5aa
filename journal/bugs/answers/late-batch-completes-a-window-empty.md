# A batch that came very late completed its windows without their matches

**How it showed.** A gateway's wire was cut, and its gauge was retired meanwhile. When the wire was back, the shelved windows of a join's flags and totals came `complete` and empty. The same could follow a takeover, before the base had read its past.

**Found by.** An independent check.

**Cause.** The ledger drops readings from below its floor. Their batch was saved all the same, and vouched for pairs that it had left for the base to join.

**Fix.** A batch's readings are saved with it, however old (`Dossier.add_tuple`).

**Test.** `tests/base/evidence/test_dossier.py::test_a_batch_from_below_the_floor_keeps_the_readings_that_it_left_for_the_base_to_join`

**Cost.** None. A batch that `a52fd728` has stored without its readings is still believed.

**Tried and failed.** To save every reading from below the floor. The answers to questions take the same path, so each would have been stored twice. `tests/base/test_dossier_floor.py` failed.
