# A submission overwrote the text of a paused query

**How it showed.** `POST /queries` with a paused query's name and another text was admitted without a word, and the
paused text could no longer be resumed.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Only a running query held on to its name.

**Fix.** The API refuses it, as for a running query. The same text resumes the query, and `PUT` still replaces it.

**Test.** `tests/serve/routes/test_queries.py::test_a_submission_does_not_overwrite_the_text_of_a_paused_query`

**Cost.** None.

**Tried and failed.** Nothing.
