# A malformed query of 500 bytes hung the base for days

**How it showed.** With 32 `JOIN`s that had no `ON`, no other query got a report. A preview or a question about the past
did the same.

**Found by.** The audit of `fc189c9`.

**Cause.** sqlglot backtracks, so its time doubled with each such join, and with each nested `ARRAY[` or type. It runs
on the base's loop. Other passes there had no limit either: the number of requests to the sandbox, each of up to 3 s;
DuckDB's tree of nested `CASE x`; a long `x` written out for each item of `x IN (...)`; the naming of thousands of
columns; the placing of a dozen joins of all with all; and the search for the end of each unclosed comment.

**Fix.** The parser has a budget of steps for each token. A query may have 24 tables, 1,000 columns, a tree of 1 MB, and
400,000 pairs of stations beyond its largest join. An `IN` that would be too long for a node is left to the base, and
comments are searched once. Submissions, previews and questions all go through `Catalog.candidate`, which allows 8 s of
the sandbox's processor time in all. That is the only budget that is timed, and it does not apply when an admitted query
is planned again.

Within those budgets a text could still hold the loop for some ten seconds, again and again, and one join of all
with all held it for minutes, while its conditions were tried on the past season. So pairs times conditions now have a
budget too. The service plans and prices a text, and goes through the season, on the request's own thread, and hands the outcome to `Catalog.candidate`. The loop only judges it, and
then rests from judging for as long. What is left is in
[scheduled-query-holds-the-loop](../lateness/scheduled-query-holds-the-loop.md).

**Test.** `tests/base/catalog/test_hard_texts.py::test_the_parser_has_a_budget_of_steps`, and the six tests after it;
`tests/serve/test_backend.py::test_no_text_is_planned_on_the_loop`, and the four tests after it

**Cost.** Such texts are refused. A worker's reply now says how much time it used. A client's text may wait for
another's, and after each the next waits for as long as that held the loop.

**Independent check.** 26 long everyday texts were all admitted on 900 nodes, among them 900 items of `IN`, 450 of `OR` and 400 of `CASE`; the dearest used 1.5 s of the 8 s, but held the loop for 5 s, and an admitted join of 600 probes with each other held it for 29 s. So that work was moved off the loop.
A second check had five operators make 192 changes at once to two queries, the table that they read, and questions, while windows were reported. None got 500, and each of the 54 texts that were admitted had the plan and the table of its commit. But a text could be [confirmed after the run's end](../api/change-after-the-end.md), which is mended.
A base that was killed three times among three operators lost none of 94 confirmed texts. The budget of pairs passed a 1 km join with 900 listed nodes, and refused all pairs of 600 probes with a list of 100 measured values.
