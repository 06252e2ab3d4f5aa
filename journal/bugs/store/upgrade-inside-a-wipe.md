# A run that `fc189c9` left inside a wipe or a rollback could not be upgraded

**How it showed.** With a table load or a pause still to be repeated to the base, the upgrade was refused.

**Found by.** Reading. It was in the known issues.

**Cause.** That release kept a list of orders for a base that had lost its catalog. Later ones keep a copy of the catalog, and have orders only for the scenario's own submissions and drops.

**Fix.** `emulator/migrations/earlier_orders.py` makes such a copy from the orders and from what the store still holds: the tables, and the texts that have ended or ran by an override. The orders do not say whether any other text was refused. So those are submitted and judged again, as that release would have done. After a wipe they begin anew, also as it would have done.

**Test.** `tests/upgrade/test_losses.py`, on two runs that `fc189c9` really left so, each with a loaded table, a replaced text and a pause.

**Cost.** After such a wipe, windows that start less than two minutes after the run stopped are not reported. That release did not owe them, but `verify` holds the run to the present rule and faults it (`verify-blames-old-reports`). It also dates the scenario's queries by the scenario, and so before their table. The rolled-back run verifies.

**Tried and failed,** for the dates of `verify-blames-old-reports`. In `00b29cc5` an old folder's upgrade notes that its dates were in 1970, and the verifier then uses no calendar. The test still failed. That has [since been traced and mended](../verify/verify-blames-old-reports.md).
