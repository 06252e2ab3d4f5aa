# A summary of the past dropped a source whose readings were all stored

**How it showed.** Live queries had stored every reading of a gauge. Once its log had wrapped, a question about that time named it as a hole and left it out.

**Found by.** Reading the code.

**Cause.** Readings were kept for good, but the spans which prove that they are all were in the same records as the batches, and went with them after ten minutes.

**Fix.** When records are let go, their spans are joined up and stay, beside what questions have fetched (`base/evidence/records.py`). Records go ten to thirty minutes' worth at a time.

| option | why not |
|---|---|
| keep every record | 3 to 7 MB a day, and a question about a day would parse every round of it |
| keep the ledger's own spans as it forgets them | they are joined up already, but a restart, or late word of a shelved window, would need a second floor to be kept in step |
| join up whatever is about to be deleted, in the same commit | chosen: it has no state, so no crash can come between |

A store of an earlier release has lost the proofs for all but its last minutes, and nothing can bring them back. Questions about that time ask the logs, as before.

**Test.** `test_readings_that_live_queries_stored_still_count_when_the_log_has_long_wrapped` in `tests/stories/test_questions.py`, and `tests/base/evidence/test_records.py`.

**Cost.** No traffic. A question fetches less.
