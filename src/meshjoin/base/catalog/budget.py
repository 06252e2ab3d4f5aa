"""The base's own budgets of memory and time, which no operator can override.

One window's answer must take a small part of the time to its deadline, and all the queries together must
leave most of the time free, so that the base can catch up after an outage. A cost is only an estimate, so
the sandbox lets a window take three times its budget before it is reported as failed.
"""

from collections.abc import Sequence
from typing import NamedTuple

from meshjoin.base.catalog.entry import Entry
from meshjoin.query.answers.cost import Cost

MEMORY, TIME = "the base's memory", "the base's time"

WINDOW_BYTES = 256_000_000
WINDOW_S = 5.0
BUSY_SHARE = 0.25

_ADVICE = "Shorten the window, join only nearby nodes, or filter each table by itself"


class Overrun(NamedTuple):
    budget: str
    reason: str


def fits_a_window(cost: Cost) -> bool:
    return cost.memory_bytes <= WINDOW_BYTES and cost.time_s <= WINDOW_S and not cost.overflow


def base_objections(entry: Entry, others: Sequence[Entry]) -> list[Overrun]:
    """To answering this query beside the others. There is none to a renewal that costs no more than the
    version that it continues, which an earlier release may have priced lower."""
    cost, found = entry.cost, list[Overrun]()
    if entry.record.renews and any(
        e.record.sql == entry.record.sql and cost.is_within(e.cost) for e in others
    ):
        return found
    if cost.memory_bytes > WINDOW_BYTES:
        needed = f"{cost.memory_bytes / 1e6:,.0f} MB for one window, and has {WINDOW_BYTES / 1e6:,.0f} MB"
        found.append(Overrun(MEMORY, f"memory: the base (node 0) would need {needed}. {_ADVICE}"))
    shares: dict[str, float] = {}  # by name, as one version's windows follow those of the version before
    for each in (entry, *others):
        name = each.record.name.lower()
        shares[name] = max(shares.get(name, 0), each.cost.time_s * 1000 / each.query.windows.advance_ms)
    share = sum(shares.values())
    if cost.time_s > WINDOW_S:
        work = f"{cost.combinations:,.0f} combinations of readings in one window"
        needed = f"{cost.time_s:,.1f} s for {work}, and has {WINDOW_S:g} s"
        found.append(Overrun(TIME, f"time: the base (node 0) would need {needed}. {_ADVICE}"))
    elif share > BUSY_SHARE:
        needed = f"{share:.0%} of its time for all the queries, and has {BUSY_SHARE:.0%}"
        found.append(
            Overrun(TIME, f"time: the base (node 0) would need {needed}. Advance the window less often")
        )
    if not found and (need := cost.overflow):
        needed = f"{need.needed:,.0f} {need.unit} for one window if every sensor sampled at its table's burst"
        reason = f"{need.budget}: the base (node 0) would need {needed}, and has {need.limit:,.0f}. {_ADVICE}"
        found.append(Overrun(MEMORY if need.budget == "memory" else TIME, reason))
    return found
