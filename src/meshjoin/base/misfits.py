"""Which running queries no longer fit the nodes, since the fleet has changed.

A change of the fleet records what has happened in the field, so the nodes' budgets cannot refuse it. Nor does
the base stop a query that somebody may depend on. It judges them all again, in the order of their admission,
and names those that would not be admitted now. Without them, the others fit.

Nothing is stored. So the finding outlives a restart or a restore, and goes when its cause does.
"""

from collections.abc import Callable, Sequence

from meshjoin.base.catalog import Entry
from meshjoin.planner.admission import Objection
from meshjoin.query.logical import Query

Misfits = dict[str, str]
"""By a query's name: the budget, the node, and what is needed against what there is."""

Price = Callable[[Sequence[Query], int], list[Objection]]
"""The objections to these queries together, of which the last so many are in question."""


def find_misfits(running: Sequence[Entry], price: Price) -> Misfits:
    """By halving, so that it takes one price if all fit, and few if few do not."""
    fitting, found = list[Query](), Misfits()

    def judge(group: Sequence[Entry]) -> None:
        queries = [each.query for each in group]
        objections = price([*fitting, *queries], len(group))
        reasons = [why for budget, why in objections if not all(_was_warned(e, budget) for e in group)]
        if not reasons:
            fitting.extend(queries)
        elif len(group) == 1:
            found[group[0].record.name] = ". ".join(reasons)
        else:
            judge(group[: len(group) // 2])
            judge(group[len(group) // 2 :])

    if running:
        judge(sorted(running, key=lambda each: each.record.renews or each.record.id))
    return found


def _was_warned(entry: Entry, budget: str) -> bool:
    """It was admitted past that budget, as by an override."""
    return f"{budget}: " in (entry.record.warning or "")
