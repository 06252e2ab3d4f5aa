# The first queries were judged on the map, and never on the links that are really there

**How it showed.** Only one of the base's twelve neighbours on the map could hear it. The query ran on, and that node
lasted 161 days of 180.

**Found by.** The audit of `fc189c9`.

**Cause.** The queries of `queries.sql` come before any link is known, and nothing judged them again.

**Fix.** Once most of the mesh has been surveyed, the desk judges again whatever it admitted on the map: all together,
and if they do not fit, one by one in their order. One that does not fit is refused after all. If its first window has
ended, or it has replaced another text, it gets a warning instead. The links of a node that missed the survey are still
taken from the map. A base that restarts before the survey does the same.

**Test.**
`tests/base/test_judging.py::test_a_query_that_fitted_the_map_is_refused_before_its_first_window_if_it_does_not_fit_the_links`

**Cost.** An admission in the first two or three minutes is provisional. One more judgement on the base's loop, of about
a second for 40 queries on 900 nodes. Links that fail later, or that belong to a node or a base that missed the survey,
still only bring the warning of `meshjoin status`.

**Tried and failed.** Believing every hello. A node that boots late lists few links, so when all the nodes were switched
on late, 8 of 24 queries that fitted were refused.

**Independent check.** Sleep or a partition during the survey refused a fitting query in 21 of 40 trials. A wipe or a
rollback before the survey escaped the second judgement, and `meshjoin run` never showed a late refusal. All are mended
but for a mesh that sleeps as a whole: see [survey-fault-refuses-query](survey-fault-refuses-query.md).
