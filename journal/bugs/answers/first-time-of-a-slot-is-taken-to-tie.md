# An order by the first time of each slot was refused

**Replaced.** [Ties are now broken](../../decisions/ties.md). The code and tests named here have gone, and so has whatever was left open.

**How it showed.** `lag(mm) OVER (PARTITION BY node ORDER BY ts)` over `min(ts) AS ts ... GROUP BY node, ts // 10000` has no tie, and was refused.

**Found by.** An independent check, as a lead.

**Cause.** Only a group's own keys were taken to tell it from the others. That began to matter once [subqueries were looked into](with-hides-an-open-order.md).

**Fix.** `min(ts)` or `max(ts)` fixes each key that depends on `ts` alone.

**Test.** `tests/query/sandbox/test_pairings.py::test_the_first_time_of_a_slot_tells_it_from_the_others`

**Cost.** None.
