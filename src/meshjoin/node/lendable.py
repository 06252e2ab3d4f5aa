"""Which sources two batches may share, and still both count.

A source that lends is covered twice: by the batch of its own branch, and by that of its host's. A sum counts
a pair twice only if both of its sources are in both batches. So the shared sources must all be of one table,
and no sum that is due may be over that table alone. The table is the smaller operand: of those that the mesh
joins with another, the one with the fewest sources.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache

from meshjoin.node.fragments import Fragments
from meshjoin.wire.plan import Mode

LENDS = False
"""Sources lend their batches into the branches that hold their partners. That gains `heavy` 4% of its days,
for 5% more radio energy in all. It is off because two drawn maps gained nothing, and the large saved trials
have not been run with it. Turn it on once both are settled. See journal/decisions/loans.md."""


def is_on() -> bool:
    return LENDS


def smaller_operand(joins: Iterable[Sequence[int]], sizes: Sequence[int]) -> int | None:
    """`joins` are the tables of each block that runs in the mesh, and `sizes` the sources of each table."""
    operands = {table for tables in joins if len(set(tables)) == 2 for table in tables}
    return min(operands, key=lambda table: (sizes[table], table)) if operands else None


def lendable(plan: Fragments, end_ms: int) -> int:
    """The set of sources that may lend in that round. It is empty unless one of their joins is due."""
    if not LENDS:
        return 0
    table, sources = _operand(plan)
    due = [each for each in plan.running.values() if table in each.tables and each.mode >= Mode.MATCHES]
    due = [each for each in due if plan.windows(each, end_ms)]
    if any(each.mode == Mode.TOTALS and len(set(each.tables)) == 1 for each in due):
        return 0
    return sources if any(len(set(each.tables)) == 2 for each in due) else 0


@lru_cache(maxsize=4)
def _operand(plan: Fragments) -> tuple[int | None, int]:
    """Nobody lends in a mesh with zones, while digests are held for leavers, or from behind a band."""
    sizes = [plan.table_of.count(table) for table in range(1 + max(plan.table_of, default=0))]
    running = [each for each in plan.running.values() if max(each.tables) < len(sizes)]
    table = smaller_operand([each.tables for each in running if each.mode >= Mode.MATCHES], sizes)
    if plan.zone or plan.held or any(each.mode == Mode.BAND and table in each.tables for each in running):
        return None, 0
    return table, sum([1 << source for source, own in enumerate(plan.table_of) if own == table])
