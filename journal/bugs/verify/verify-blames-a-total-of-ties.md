# `meshjoin verify` called a right total of tied choices false

**Replaced.** [Ties are now broken](../../decisions/ties.md). The code and tests named here have gone, and so has whatever was left open.

**How it showed.** Two gauges may each take probe 3 or 5. A sum of 6 passed, and one of 8 did not. Nor did a true choice with `DISTINCT`, a third argument, or an `ASOF` whose columns had no table's name.

**Found by.** It was left open by [an earlier fix](verify-blames-a-tie.md).

**Cause.** The search kept a choice only if it brought a row nearer, and one term of a total does not. The other forms were not recognised.

**Fix.** The verifier lists the groups that have a tie, measures what each choice adds to the answer, and solves the subset sum by its reachable totals. Up to 256 combinations are also tried one by one.
What it finds is then run as SQL, so no false answer can pass by it. No row need show a group, so each is found by an `error()` that names it.
`DISTINCT` is dropped, since it cannot change one extreme. A column is of the `ASOF`'s table if DuckDB binds it so. A ranking that is a whole column is true if each value is of another row, with the key of its place.

**Test.** `tests/verify/test_ties.py`, from `test_and_though_their_choices_are_added_up` on. Each also has a false answer, which still fails.

**Cost.** A window with ties that is really false takes a further run for each group, each tied value and each of those combinations.

**Still open.** [Some rankings](verify-blames-a-used-ranking.md) that the query goes on to use.
Nor are over 64 groups or 50,000 totals followed, or over 256 combinations that do not add up. SQL can state any function of the choices, so there only trying them all would be sure.
