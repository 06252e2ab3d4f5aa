# `meshjoin verify` called a right answer false if it used a ranking with ties, or wrote `value.arg_max(key)`

**Replaced.** [Ties are now broken](../../decisions/ties.md). The code and tests named here have gone, and so has whatever was left open.

**How it showed.** Probes 3 and 5 tie, and `arg_max(s.node, s.saturation, 2)[2]` passed with only one of them. So did `s.node.arg_max(s.saturation)`.

**Found by.** It was left open by [an earlier fix](verify-blames-a-total-of-ties.md).

**Cause.** A ranking was followed only as a whole column. The other call has one argument, so it was not recognised.

**Fix.** The value before the dot becomes the first argument. A ranking that is used further is a choice like any other: each run of tied rows is turned round by the choice's rank, forwards or backwards.
Every such order is a true one, so no false answer can pass by it. It brings any of 32 tied rows to any place, and gives all the orders of three.

**Test.** `tests/verify/test_ties.py`: `test_a_ranking_with_ties_may_be_used_further`, and the two after it.

**Cost.** None, but for a window that differs from the verifier's own answer.

**Still open.** A query that uses several places of a ranking in which over three rows tie (`test_a_query_may_use_several_places_of_a_ranking_in_which_many_rows_tie`). Their orders grow as a factorial, and SQL can state any function of them.
