# A set operation or a column's number hid a tie, which the strategy then broke

**Replaced.** [Ties are now broken](../../decisions/ties.md). The code and tests named here have gone, and so has whatever was left open.

**How it showed.** A join under `EXCEPT` or `UNION BY NAME`, with `ORDER BY node, ts LIMIT 3`, was admitted. With 2,000 dry readings that only some strategies send, it kept other rows. So did one with `GROUP BY #11`.
Also admitted were ties between the parts of a `UNION`, under `unnest` or `ROLLUP`, `SELECT * ... ORDER BY 1`, `OVER (ORDER BY 1)`, and an alias with the name of a column in `GROUP BY` or `OVER`.

**Found by.** An independent check, as a lead. The kin were found by reading.

**Cause.** The check knew columns only by name, so it [gave the doubt](union-hides-an-open-order.md) to whatever goes by place. And whatever it let through was answered from all the readings that had come.

**Fix.** Two, of which either keeps the strategy out.

- `query/sandbox/layout.py` writes out each select list, and follows its values to their tables. Each part that gives rows must settle its own. Two parts of a `UNION` must differ in a key, by a constant, a NULL or a sensor table's `node`, or else show the same reading. Keys are read as DuckDB binds them.
- A query with `LIMIT` or its like, and a join, a subquery or a set operation, is now answered [from its needed readings alone](ties-in-asof.md), whatever the check thought of it. That covers the texts that earlier releases admitted, which run on.

**Test.** `tests/query/sandbox/test_set_operations.py`

**Independent check.** `ORDER BY COLUMNS('mm')` still passed for `ORDER BY ALL`. It now settles nothing. An `UNPIVOT` hid a tie too, and now needs the column of names in the order. And the fix had refused sound texts: a star over a column with no name, and parts that are told apart by a decimal, a negative number, a truth value or a cast to text.
Such a column now goes by its place, and those constants are read. So are `VALUES`, and the left side of a `LEFT JOIN`. The same tests have each.

**Cost.** Those texts are refused. To put every shown column in the order always helps, or else `ORDER BY ALL`.
The base joins such a query's window once more, which admission does not price. With no join, renamed columns and a subquery with a window function [keep the doubt](with-hides-an-open-order.md): their rows are always met in one order.

It also [refused orders that were settled](settled-order-is-refused.md), which is mended but for rare forms.
