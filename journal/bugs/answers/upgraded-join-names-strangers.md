# An upgraded join by a subquery named a source that is no partner

**How it shows.** A total by gauge has `EXISTS (SELECT 1 FROM factors WHERE gauge = r.node AND factor > 0)`, and was admitted by `a52fd728`. A gauge with no factor dies. The window names it, and has a gap for it, as under that release. After a table is loaded it does not.
The rows are right, the node is truly unreachable, and `verify` finds nothing.

**Found by.** The cost of [keeping an old text's blocks](upgrade-voids-a-totals-panes.md), then reproduced in the simulator.

**Cause.** The old blocks pair that gauge, and the base proves a window by its blocks.

**Fix.** The mesh runs the old blocks, and their evidence stays under the old keys. But the base waits only for those of their pairs that today's blocks have too (`Query.needed`).
That is sound since the old evidence speaks of more pairs, and today's rules prove that the others add no row. It needs no list of the kinds of text. A text that the mesh summarises is left alone: there the nodes already test every condition.

| option | |
|---|---|
| today's blocks for such texts | [taken back](upgrade-voids-a-totals-panes.md): a dead gauge lost its proved past |
| renew such texts at the upgrade | not built. It gives a `query_id` that nobody asked for, and leaves the windows that have ended as they were. It is also a change to the catalog at the start, and on a restored base that would set the gateways' saved changes aside |
| the old blocks as forebears of today's | not built. Windows of up to a minute inherit nothing, and nor do those that have been reported |
| **the old blocks, with today's pairs** | chosen |

**Wrong guess.** That the text's own joins decide completeness. With only those narrowed, the gauge was still named: the check takes its joins from the planner, which must keep the old pairs for the mesh.

**Cost.** Such a text is planned twice at a start, unless its plan has been kept. Until it is renewed, the sources that it rules out still send. If a later table makes one of them a partner, its past is fetched from its log, as for any other text.

**Test.** `tests/upgrade/test_old_rules.py`, with a subquery under a total and under a listing, a lambda, an alias, a window that was already waiting, and two branches that were one old block.
