# After a question, complete windows lacked the readings that it had fetched

**How it showed.** A question about the past was followed by a total of two days and a summary of two hours, both at once. After the next restart, the summary was `complete` without the question's readings. A listing of pairs counted rows that could not be read back, which the base took for damage, and exited.

**Found by.** An independent check.

**Cause.** A question's readings are saved apart. A long total loaded them into the live ledger. When they were fetched again they were not new, so the proof "these are all" was saved without them.

**Fix.** Whenever the ledger is loaded, a question's readings that it claims to have are saved as live ones (`Dossier._adopt`). That also repairs the proofs that a store already holds.

**Test.** `tests/stories/test_fetched_readings.py`, and `tests/base/evidence/test_dossier.py::test_a_saved_proof_gets_back_the_readings_that_only_a_question_has_saved`

**Cost.** Those readings are stored twice, and a load also reads the questions' readings of its span.

**Tried and failed.** Nothing.
