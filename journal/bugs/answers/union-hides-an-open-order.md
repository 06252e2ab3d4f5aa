# A `UNION` hid an order that left ties

**Replaced.** [Ties are now broken](../../decisions/ties.md). The code and tests named here have gone, and so has whatever was left open.

**How it showed.** `ORDER BY node LIMIT 2` over the readings of two tables was admitted. And the check of a sound `LIMIT` on a `UNION` of joins raised `KeyError`.

**Found by.** An independent check, as a lead. The error showed while it was mended.

**Cause.** [A `UNION` had the benefit of the doubt](with-hides-an-open-order.md) as a whole. Beside a join it was searched for a `FROM` of its own.

**Fix.** Each part must settle its own rows. Ties between parts, or in a `UNION` that a part reads, still have the doubt. With no join their rows are always met in one order.

**Test.** `tests/query/sandbox/test_pairings.py::test_a_tie_within_one_part_of_a_union_is_found`

**Cost.** Those texts are refused. One that was admitted runs on.
