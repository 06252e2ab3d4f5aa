# A query that began at once left out readings that the base had stored

**How it showed.** A listing had brought in all of a gauge's readings. The gauge was wiped, and an hourly total was added at once. It gave 161 mm and a false gap, for good. A question about that hour gave 356.

**Found by.** An independent check.

**Cause.** The proof of old readings is [moved to another table](proof-of-old-readings-is-let-go.md) after some minutes. Questions and long totals each read that for themselves. The dossier's own load did not, so a window that reached back had the readings without their proof.

**Fix.** Every load reads both tables, down to the store's floor. So a leaver's windows and reopened ones gain the same, and so do the readings that a question fetched.

**Test.** `tests/stories/test_fetched_readings.py::test_a_total_that_begins_at_once_counts_the_stored_readings_of_a_gauge_that_has_lost_them`

**Cost.** One more indexed read of the store for each load. Such a query fetches less.
