# A settled order was refused for a tie that cannot happen

**Replaced.** [Ties are now broken](../../decisions/ties.md). The code and tests named here have gone, and so has whatever was left open.

**How it showed.** Totals by catchment, `UNION ALL` a row of totals with a NULL, `ORDER BY 1 LIMIT 5`, was refused. So were two bands of `mm` in the order of `node, ts`, and `SELECT COLUMNS('node|ts|mm') FROM rain ORDER BY 1, 2 LIMIT 5`. The last release answered all three rightly.

**Found by.** An independent check of [the fix that caused it](set-operations-hide-ties.md).

**Cause.** That fix wants proof of a settled order, and could read neither cells, nor conditions, nor any star but a plain one.

**Fix.** It reads all three, in `query/sandbox/`.

- `stars.py` writes out `COLUMNS` with a pattern, a list or a star, and `EXCLUDE`, `REPLACE` and `RENAME`, in a select list and in an order.
- A static column shows only its table's cells, less those that `WHERE` rules out. Two parts are apart if they share no value in a key.
- `conditions.py` finds a value on which two parts' `WHERE` or `HAVING` cannot agree. By `exclusion.py` they are apart if they choose among the same rows or groups, and the keys fix that value.

**Test.** `tests/query/sandbox/test_settled_orders.py` has 34 settled orders, each beside a neighbour with a tie, which is still refused.
Of 1,214 drawn texts of these kinds, 36 were admitted before and 346 are now. None of the 346 had a tie in six drawn windows.
Ten that had been admitted are now refused, all of the form `SELECT COLUMNS(...) // 2 ... ORDER BY 1`: the 1 had passed for all those columns.

**Independent check.** The first form of this fix [admitted ties](conditions-hide-a-tie.md).

**Cost.** A running query with a row of totals objects to a new gauge whose cell is empty, since the two rows would then tie. One that is ordered by `name` already objected to a name twice. The last release took both the gauge and the tie.

**Not chosen.** To give the doubt to any `UNION` whose parts have conditions. That would admit `max(mm)` by node for `mm > 8` beside the same for `mm <= 8`, which ties in plain use.

## What is left

`settled-order-is-refused`. Conditions are compared one expression at a time, and only over the same `FROM`. So `2 * mm > 16` is not known to exclude `mm <= 8`, nor is a condition inside one `WITH` known to exclude that in another.
The keys must fix the value as a reading's, a lookup row's or a group's, so one that a subquery or a window function gives does not count.
A lambda in `COLUMNS` would have to be run. None of these was tried. No rule can tell for all conditions whether two may hold together, so some settled orders are refused, or some ties admitted.
