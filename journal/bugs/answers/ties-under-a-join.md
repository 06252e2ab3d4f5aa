# Under a join, the strategy decided which rows `LIMIT` and `DISTINCT ON` kept

**Replaced.** [Ties are now broken](../../decisions/ties.md). The code and tests named here have gone, and so has whatever was left open.

**How it showed.** With `ORDER BY r.mm DESC, r.node, r.ts LIMIT 3` over gauges and probes, `auto` and `ship-all` showed different probes in every complete window, and `meshjoin verify` called the rows false.

**Found by.** An independent tester of the core.

**Cause.** Any `node` with any `ts` was taken to settle a whole row. Under a join a reading is in many rows.

**Fix.** Each joined table whose columns are shown needs its own `node`, and for a reading its `ts`, or the query is refused and told so (`query/sandbox/pairings.py`). That also goes for `first`, `lag` and their like, and for a join that is read through one plain subquery.

**Test.** `tests/query/sandbox/test_pairings.py`

**Cost.** Such queries need a longer `ORDER BY`. Three cases of `tests/query/answers/test_influence.py` are now refused, so they join a subquery instead, and demand the same.

**At first,** a join with a subquery kept the benefit of the doubt. The text does not say how many rows a subquery has for a reading, and to refuse them all would refuse everyday questions. Each answer is one that SQL allows.

**Independent check.** The new refusal also met texts that had been admitted, so an older run could not resume. It is now made only of new ones (`tests/base/catalog/test_hard_texts.py::test_a_text_that_an_earlier_version_admitted_is_still_loaded`). A bare `node, ts` passed for those of every table, and now means the columns that are shown. A tie among several rows of a lookup table is still let through. A second check found that such a text still blocked a change of its lookup table, and could not be resumed after a pause. Both now go through. So does a join on `b.ts = a.ts - INTERVAL 10 SECONDS`, which has no tie and was refused.

**Weighed, and not built.** The base could answer from the needed readings alone, or end the order with every column that is shown. Either would make all strategies agree. But `meshjoin verify` runs the text as written over all readings, so it would then call more answers false, among them those of `ship-all`. It would first have to allow any of the tied rows.

**Subqueries and lookup tables, later.** The text does say enough, if it is asked the right question: which columns does the order fix? Starting from
the order's keys, a column that a condition equates with fixed ones is fixed too. A lookup table's own rows then tell whether the shown column follows,
and one that gives each station a single row, as polygons that do not overlap do, needs only the station. A subquery is asked the same question in turn:
`GROUP BY`, `DISTINCT ON`, `row_number() = 1` and `LIMIT 1` each give one row for their keys. Anything else, such as `VALUES` or `UNION`, needs its shown columns in the order.
Twelve everyday forms are still admitted, and eight with a real tie are refused. Each of those is admitted once the order ends with what is shown.
Since a table's rows now decide, a load that would bring such a tie into a running query is refused.

**Independent check.** It found three more: a join behind two layers of `WITH`; outer joins, whose unmatched rows all have the same NULL key; and a
lookup table's column that is merely called `node`. A lone subquery in `FROM` is now asked like a joined one, which replaced the rule for one layer,
and an outer join's condition fixes only the side that it may leave out.

**`arg_max`.** Its ties cannot be told from the text. With 2,000 dry readings that the query filters out, one answer went from probe 4 and gauge 1 to probe 2 and gauge 5.

| option | processor time for 10 million pairs, three runs | |
|---|---|---|
| as written | 0.11 to 0.14 s | |
| refuse it under a join | | that refuses "the wettest probe near each gauge" |
| add `ORDER BY value` | 1.5 to 1.8 s | it holds every pair in memory |
| **end its key with the value** | 0.30 to 0.40 s | admission prices those pairs at 0.5 s |

Only plain calls are rewritten, since only for those does [the verifier](../verify/verify-blames-a-tie.md) allow any of the tied. `ASOF` of whole tables gets all their readings under any strategy.
What is left is `ties-in-asof`. Both are in `tests/query/sandbox/test_ties.py`.
