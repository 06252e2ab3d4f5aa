# A wipe's open windows waited for a reader, and then came out of turn

**How it showed.** With no reader, windows that were incomplete at a wipe were never revised, and a query that was dropped by its end never reported its last ones. With one, they came after newer windows. Exports lacked every window that the wipe had taken, even once it had a stand-in.

**Found by.** An independent check, which listed `wipe-before-the-first-reader`, `wipe-ends-a-dropped-query` and `wipe-reports-out-of-turn`.

**Cause.** The contract says what a run's folder holds after a wipe, and the base applied that to what it reports. But every reader lacks these windows, so there was nothing to wait for.

**Fix.** The base reports them unasked, and no longer keeps which texts have had a reader. Only the run's folder sets them apart, in `afresh/`.

- A query's first new window waits for them, but not beyond its own deadline. Later ones do not wait: once one has overtaken, that would only delay alarms.
- A drop that was ordered during the wipe reaches the base after it has loaded. So it looks for such texts in each round. An alarm rule used to miss those windows for that reason.
- An export is a reader of its span, and has the stand-ins.
- The verifier demands these windows of every wiped run, by the operator's record, and allows them only in `afresh/`.

**Test.** `tests/stories/test_wiped_readers.py`, from `test_a_query_that_is_dropped_by_a_wipes_end_reports_its_last_window_unasked` on; `test_base_disk.py::test_a_window_that_was_incomplete_at_a_wipe_is_still_revised`; and `tests/serve/test_arrears.py::test_an_export_has_the_windows_of_its_span_made_again_and_no_others`.

Six tests took for granted that nothing comes without a reader. Those of the contract now hold the run's folder to it, and also say what the store must have.

**Cost.** The radio fetches those windows after every wipe, and the first new ones wait for them, with their alarms. On `creek-empty-disk`, with its first sleepers away from 600 s, 91 windows came afresh. The radio took 16.3 J instead of 15.7, and the first new reports came 122 s after the wipe instead of 62. Their deadline is 180 s. The referee finds every promise kept.

## What is left

The base opens 400 of them at a time. Those that it opens only after the first deadline come late, and after newer ones: `wipe-reports-out-of-turn`.
One dead gauge can leave days of windows open, and the channel cannot bring their readings in three minutes. They must then come out of turn, or make new ones late, or name sources that have a route and take back the rows that readers hold. The first does the least harm.
