"""The one order in which every queue is served: the lowest rank first.

    what                                                rank
    whatever only steers a link                         first
    evidence for a window that has no report yet        by its deadline, and a batch before an answer
    news of the mesh's health                           next
    evidence whose deadline has passed, and orders      last

A relay knows no windows. It takes the deadline from the end of the span that a fact speaks of.
"""

from collections.abc import Iterator

from meshjoin.x import X
from meshjoin.net.ports import NEVER
from meshjoin.wire import messages as m

FIRST, NEWS, LAST = 0, NEVER - 1, NEVER
_AFTER = 1_000_000 if "N" in X else 1


def rank_of_fact(fact: m.Fact, live_from_ms: int) -> int:
    """Spans that end before `live_from_ms` have had their deadline."""
    if not isinstance(fact, m.Evidence):
        return NEWS
    return fact.end_ms + (not isinstance(fact, m.Packed)) * _AFTER if fact.end_ms > live_from_ms else LAST


def rank_of(message: m.Message, live_from_ms: int) -> int:
    match message:
        case m.Detour(facts=facts) | m.Upward(facts=facts) | m.Reply(facts=facts):
            return min((rank_of_fact(fact, live_from_ms) for fact in facts), default=NEWS)
        case m.Dispatch(branch=branch):
            return min((r.end_ms + _AFTER - 1 for r in _requests(branch) if r.end_ms > live_from_ms), default=LAST)
    return FIRST


def _requests(branch: m.Branch) -> Iterator[m.Request]:
    if branch.order and branch.order.request:
        yield branch.order.request
    for onward in branch.onward.values():
        yield from _requests(onward)
