# A join over a `UNION` was priced by one side, or not at all

**How it showed.** A join whose flat form needs 1,792 MB was priced at 150 MB over a `UNION ALL` of twelve parts, and at 1 MB over `WITH r(node, ts, pos, mm) AS (...)`. Both were admitted, and lost their windows. A `UNION` of three sides with few rows was refused.

**Found by.** An independent check of [the fix before](rows-through-a-subquery.md).

**Cause.** Of the SELECTs that stand for the sides, only the dearest counted. A list of column names hid the subquery. `DISTINCT` was not passed to a side that is itself a union.

**Fix.** The rows of a union's sides add up, and so do the combinations of a join that reads one. Listed names become aliases, and `DISTINCT` is passed all the way down. The bounds on the work of pricing grow with the sides, up to two dozen. More sides than that, and a list of names over `*`, [are refused](join-priced-at-nothing.md).

**Test.** `tests/base/catalog/test_budget.py::test_the_sides_of_a_union_add_up_whatever_their_columns_are_called` and the next

**Cost.** Sides that share the same readings between them by value are each priced as the fullest, so near the limit such a union is refused where its flat form fits.

**Tried and failed.** Nothing.
