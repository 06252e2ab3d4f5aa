# A malformed query of 500 bytes hung the base for days

**How it showed.** With 32 `JOIN`s that had no `ON`, no other query got a report. A preview or a question about the past
did the same.

**Cause.** sqlglot backtracks, so its time doubled with each such join, and with each nested `ARRAY[` or type. It runs
on the base's loop. Other passes there had no limit either: the number of requests to the sandbox, each of up to 3 s;
DuckDB's tree of nested `CASE x`; a long `x` written out for each item of `x IN (...)`; the naming of thousands of
columns; the placing of a dozen joins of all with all; and the search for the end of each unclosed comment.

**Fix.** The parser has a budget of steps for each token. A query may have 24 tables, 1,000 columns, a tree of 1 MB, and
400,000 pairs of stations beyond its largest join. An `IN` that would be too long for a node is left to the base, and
comments are searched once. Submissions, previews and questions all go through `Catalog.candidate`, which allows 8 s of
the sandbox's processor time in all. That is the only budget that is timed, and it does not apply when an admitted query
is planned again.

**Test.** `tests/base/catalog/test_hard_texts.py::test_the_parser_has_a_budget_of_steps`, and the five tests after it

**Cost.** Such texts are refused. The worst of them still holds the base's loop for some ten seconds. A worker's reply
now says how much time it used.
