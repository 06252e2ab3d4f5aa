# A report that `a52fd728` had counted from a question's readings could not be read

**How it showed.** A request for its rows was taken for damage to the store, and ended the base. New reports no longer rest on such readings, but those already published still did.

**Found by.** Reading, while the cause was being fixed.

**Cause.** A plain listing of pairs is made again from the chunks of live readings, and a question's are saved apart.

**Fix.** If the chunks give too few rows, the archive adds the questions' readings of that window, oldest first, until it has exactly as many as the report states. Otherwise it is damage, as before.

**Test.** `tests/upgrade/test_open_windows.py`: `test_pairs_that_a52fd72_counted_from_a_questions_readings_can_be_read`. It builds such a store, and was not run on one that the release wrote.

**Cost.** None for other reports.
