# A mark or a retirement held the loop until the base was deposed

**Found by** an independent check, at 10,000 nodes. On 900, a mark took 12 to 70 s.

**Cause.** Each reader of the table was planned afresh and priced by itself, and each price began the judging again.
After a retirement, every version with leavers was planned on the loop, over a fleet and a sandbox of its own.

**Fix.** One price, only the marks applied again, and answerers that are carried through a rebuild.
[The decision](../../decisions/one-path-for-a-change.md) has the figures, and what is left: a rebuild is still one turn.

**Tests.** `tests/base/catalog/test_renewal_prices.py`, and
`test_a_rebuild_for_a_retirement_checks_no_sql_again_though_windows_have_leavers`.

**Cost.** A refusal for the mesh's budgets names the first reader whose work changes, which need not be the dearest.
