# An upgrade cost a dead gauge its part of a total over a lookup table

**How it showed.** A run of `a52fd728` had `sum(mm)` over a table that lists one catchment twice, in windows of 20 minutes. Gauge 3 died, and the run was killed and then resumed.

| resumed by | the window that had been published | the open window |
|---|---|---|
| `a52fd728` | stays: both gauges, and a gap from the last pane | the same |
| `74134a38` | revised to one row, with gauge 3 `excluded` | gauge 3 `excluded` |
| with this fix | as under `a52fd728` | as under `a52fd728` |

A total without the table was the same under all three. A total of days would have lost every source's panes that the logs no longer held.

**Found by.** Reading the cost of the fixes for [a second row](second-lookup-row-changes-the-plan.md) and [an empty cell](empty-cell-changes-the-plan.md).

**Cause.** Evidence is kept under its block's digest, and those fixes gave stored texts other blocks.

**Fix.** The migration notes the last admitted text. Up to that one, texts are planned by the old rules, which are a few tests of one flag (`plan_by_old_rules`). So nothing is fetched again, and the mesh's plan stays.
A renewal or a replacement gets today's blocks, and inherits as after any other change.

Both versions planned 2,913 texts: 414 over lookup tables, and the rest from `tests/query/pushdown/random_sql.py`. By today's rules 286 of the 414 had other blocks. By the old rules none of the 2,913 had.

**That missed a kind.** An independent check found 14 of its 214 texts with other blocks, and lost a dead gauge's past by one on real processes. They choose their pairs by a correlated subquery, a lambda or a subquery's alias, which the drawn texts never do.
The old rules now leave those to the base, as the release did, and all 214 agree.

**Test.** `tests/upgrade/test_old_rules.py`, which has ten of the release's digests.

**Cost.** One more key in the state of store 13. An upgraded query sends what it sent before, until it is renewed. If it is one of those joins, it at first also [named a missing node that is no partner](upgraded-join-names-strangers.md).

**Not built.** To convert the old evidence to the new blocks. That needs the old blocks too, and would have missed ended texts, leavers and sums that the mesh had merged.
