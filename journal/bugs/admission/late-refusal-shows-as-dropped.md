# A query that the survey refused showed as dropped, with an older text and no reason

**How it showed.** In the warm-up a query was added, dropped and added again. The survey refused the second text, and the API then gave the first, as `dropped`.

**Found by.** An independent tester, through the API.

**Cause.** A name stood for its last admitted record. One that was refused after its admission looked like one that never ran.

**Fix.** Such a record now has a `dropped_ms`: when it was refused. `QueryRecord.precedence` gives the name to the last that was confirmed, for the catalog, the API and the inventory alike.

**Test.** `tests/base/test_one_judgement.py::test_a_query_that_the_survey_refuses_shows_as_refused_though_its_name_was_used_before`

**Cost.** A query that was resumed and then refused must be added again, as it is no longer paused. A refusal that an earlier release recorded still shows the older text.

**A slip.** The fix at first listed refused queries before the others, which `tests/upgrade/test_releases.py` caught.
