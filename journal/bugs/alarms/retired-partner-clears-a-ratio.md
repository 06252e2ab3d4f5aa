# Retiring or moving the gauge that a place is compared with gave the all-clear

**How it showed.** `a.total > 3 * b.total AND b.total > 1` cleared in a flood when the only `b` was retired.

**Found by.** An independent check, on real processes.

**Cause.** No made-up flood matches such a query, before the change or after. That passed for proof that nothing had changed, unless a cell had.

**Fix.** With no match in any, a place is also unknown if a source that could matter to it has been retired or moved, and has no successor.

**Test.** `tests/base/test_lost_partners.py`.

**Cost.** If such a query's rows cannot be traced, a stranger's loss keeps a place unknown until it matches again, or is withdrawn. That is [as for other such queries](retired-stranger-keeps-alarms-open.md).
