# A lookup join on an expression of its key hides a tie

**Replaced.** [Ties are now broken](../../decisions/ties.md). The code and tests named here have gone, and so has whatever was left open.

**How it showed.** A join on a `coalesce`, `CAST`, `CASE` or comparison of a lookup column was admitted with `ORDER BY node, ts LIMIT 3`, though a reading had two rows. Each row was true, but which was kept was arbitrary, and `verify` faulted it.

**Found by.** An independent check at `e40245a1`, on real processes.

**Cause.** `pairings.shifted` takes whatever is no call of a function for a column plus a constant, and so for one to one.

**Fix.** None: it is open, and no attempt was made. To allow only `+` and `-` would also refuse a cast that loses nothing, as from text to a number, so the expression should be worked out on the cells.

**Test.** `tests/query/sandbox/test_settled_orders.py::test_a_join_on_what_two_rows_of_a_table_can_share_does_not_settle_their_order`, which is expected to fail.

**Cost.** None.
