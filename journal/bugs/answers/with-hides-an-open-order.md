# `WITH` hid an order that left ties

**Replaced.** [Ties are now broken](../../decisions/ties.md). The code and tests named here have gone, and so has whatever was left open.

**How it showed.** `WITH wet AS (FROM rain WHERE mm > 2) SELECT DISTINCT ON (node) node, mm FROM wet` was admitted, and so were `LIMIT`, `last` and `lag`. Over the table itself each is refused. No two answers differed, but the row shown was the oldest, whatever was meant.

**Found by.** An independent check.

**Cause.** Subqueries were looked into only under a join. Elsewhere `node` alone was taken to settle their rows.

**Fix.** They are looked into with no join too, wherever their rows can be followed to their table. As for ties under a join, a text that was admitted runs on.

**Test.** `tests/query/sandbox/test_pairings.py::test_nor_does_a_subquery_hide_a_tie_where_there_is_no_join`

**Cost.** Those texts are refused.

**Tried and failed.** To be as strict as under a join. That refused four of 13 sound texts: over a `UNION`, over renamed columns, and over `row_number() = 1`. With no join the doubt still goes to those, and their rows are always met in one order.
