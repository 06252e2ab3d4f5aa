# `meshjoin verify` called a right answer false when `arg_max` had a tie

**Replaced.** [Ties are now broken](../../decisions/ties.md). The code and tests named here have gone, and so has whatever was left open.

**How it showed.** In dry weather all probes tie for the wettest. The engine named one, the verifier another, and the
run was called inexact.

**Found by.** Not recorded. It came up among the mends that followed `fc189c9`.

**Cause.** A tie goes to the row that DuckDB meets first. The engine sorts a table by `node` and `ts`, and the verifier
sorted it by `ts` and `node`. Under a join the order also follows from DuckDB's plan, and so from the sizes of the
tables, which differ because the engine lacks the readings that stayed at home.

**Fix.** The verifier reads a window's tables in the engine's documented order, and with no join it allows just one answer. Under a
join, where `arg_min` or `arg_max` is a whole column of the answer, it lists the rows that tie for the extreme, and allows the value of any of them.
Where the choice is part of a column's expression, that is worked out for each of the tied, up to 32 from either end. Where it goes further, into an outer query, `HAVING` or `LIMIT`,
the query is run with the first of the tied in every group, then the second, and so on. **Still open:** groups that choose differently there. Trying every combination takes too long. A call with `FILTER` is followed like a plain one. `ASOF`, `OVER` and a third argument are not.

**Test.** `tests/verify/test_ties.py`, of which `test_groups_may_choose_differently_though_the_choice_goes_further` is expected to fail

**Cost.** The verifier sorts each window of a summary, and runs one with a tie again.

**Independent check.** An engine that was made to name the other of two tied probes was called false, so the verifier still allows just one answer within a table. The test fails without the fix.

**Independent check.** The fix let a row that was not provisional be traded for another of the tied in a later revision. The window's last word now says how each tie is broken
(`test_a_row_that_was_not_provisional_may_not_be_traded_for_another_of_the_tied`).

**Since then,** `verify/choices.py` lets groups choose differently, by halving them, and `OVER` and `ASOF` are followed too. That test passes, and the next.
**Still open:** choices that differ and are then added up, since no row shows which was made (`test_and_though_their_choices_are_added_up`). To find them is the subset-sum problem. Nor are `DISTINCT`, a third argument, or an `ASOF` with unqualified columns followed.
