# Conditions that exclude each other, or a star, hid a tie

**Replaced.** [Ties are now broken](../../decisions/ties.md). The code and tests named here have gone, and so has whatever was left open.

**How it showed.** A `UNION` of the `warning` and the `severe` rows of one lookup table, `ORDER BY node, ts LIMIT 4`, was admitted, though a severe reading is in both parts. `verify` faulted its answer.
So were `EXISTS` beside `NOT EXISTS`, and `rise > 0` beside `rise <= 0` over a `WITH` that has `lag`, both by `node`. So were `ORDER BY COLUMNS('NODE|ts')`, and `* REPLACE (ts // 30000 AS ts)` in the order of `node, ts`.

**Found by.** An independent check of [the fix that caused all but the last](settled-order-is-refused.md). That fix's own 1,214 drawn texts had no such table or subquery.

**Cause.** To learn whether the keys fix a condition's value, it asked the rest of the check. That gives a query the benefit of the doubt, and counts a lookup table's rows after the `WHERE`. A pattern was matched whatever its case, and a name in an order was not looked for among replaced columns.

**Fix.** `query/sandbox/exclusion.py` has rules of its own, with no doubt. A column is fixed if it is a key, or of a reading or a station whose node and time are keys, or of the one row that a lookup table has for that, or of a group whose keys are all there.
A pattern is held against each name as it is spelt. A replaced column counts as its expression, unless that only shifts it.

**Test.** `tests/query/sandbox/test_settled_orders.py`: four such unions and three stars, which all failed. The check's two fuzzers then drew 2,444 texts. Of the 763 that were admitted, none tied.

**A second check** found two more. A `LEFT JOIN` may find its row for one reading of a node and not for the next, so only inner joins fix a lookup table's column now. And an alias that was spelt alike in both parts rested on one that was not. Both are cases of the same test, and failed. Those two mends have had only their finder's scripts.

**Cost.** `* REPLACE (f(ts) AS ts) ... ORDER BY node, ts` is refused even if `f` loses nothing, as it always was with its columns written out.
