# A query that the base had refused after the survey ran again after a restore

**How it showed.** The API showed it as refused, with 41 days of 180. After a stop, a restore and `--resume` it was running with no warning, and a node lasted about a month.

**Found by.** An independent tester of the operator's tools.

**Cause.** The emulator's copy of the catalog took in only what the API or an order had changed, so it still had the admission on the map. The second judgement then found nothing:
the survey's counts had gone with the store, and every link of a station without counts was taken from the map.

**Fix.** The copy follows the version of the store's catalog each second, and at a stop. And a base that has no counts of its own judges once more without those of its links that neither end has heard.
A passing fault could explain those, so what that finds is a warning.

**Test.** `tests/stories/test_restores.py::test_a_query_that_the_base_refused_after_the_survey_stays_refused_as_it_was`, and
`tests/base/test_judging.py::test_a_base_that_has_lost_the_survey_warns_if_its_own_links_cannot_carry_a_query`

**Cost.** The emulator reads one more row in each second that has a commit. A refusal in the last second before a kill, with the store lost as well, may still become a warning.

**Tried and failed.** Warning by the links as they are known for a new query. When every node has rebooted those are few, and a query that fitted was warned of too.
