# A client of one query could not tell that reports had been lost, and got rows twice

**How it showed.** After a rollback of the base's store, a client of `/stream?query=` that applied the rule on `follows`
kept the lost reports, and appended their windows again.

**Found by.** The audit of `fc189c9`.

**Cause.** `follows` names the report before it of any query. Only the first report after a loss shows the gap, and that
may be another query's.

**Fix.** Each report also has `follows_in_query`, the report before it under the same name. That serves a filtered
stream and an MQTT topic alike, and `meshjoin query watch NAME` heeds it.

**Test.** `tests/serve/test_bad_news.py::test_a_client_of_one_query_can_tell_which_of_its_reports_were_lost`

**Cost.** One more field in each report, and in the store.

**Independent check.** In records with wipes, rollbacks and replacements, each report of every query followed the one before it under its name. A client of one query discarded every report that was lost, and none that was kept.
