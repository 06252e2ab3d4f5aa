# A join was refused though its `UNION` only shared the readings out by `IN`

**How it showed.** Twelve parts such as `mm IN (3, 3.5)` were priced at twelve times the whole join.

**Found by.** It was left open by [an earlier fix](rows-through-a-subquery.md).

**Cause.** Two parts counted as apart only if a bound of one lay below a bound of the other.

**Fix.** `query/answers/bands.py` works out the spans of values that a condition can pass, through `IN`, `<>`, `AND`, `OR` and `NOT`. Parts are apart if their spans of some value are.

**Test.** `tests/base/catalog/test_budget.py`: `test_so_do_parts_that_list_their_values`, and eight more cases of the test before it.

**Cost.** None.

**Still open.** Parts that only arithmetic shows to be apart (`test_and_parts_that_only_arithmetic_shows_to_be_apart`). Trying every value of a narrow column would tell, and was not built.
