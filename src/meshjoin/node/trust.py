"""Rounds without acknowledgements.

For a short frame, the acknowledgement and the repeats that its loss causes cost more than the frame. But
a parent knows when a child's share of a round is due, and so can tell by itself that it has been lost.
So a child that keeps good time *promises* the next round, and sends it once, on trust. If it has not
come when it is due, the parent *prods* the child until it does.

A child is due one slot later for each hop below it, which leaves it time to recover its own children's
frames. It speaks as soon as it can, so only a loss makes anyone wait. After a few prods the parent
*insists*, with one that is acknowledged. That ends the promise, or shows that the child is gone.

Nothing is promised in bursty air or after a rally, when a sender must learn at once that its parent is gone.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from meshjoin.node.link import Link
from meshjoin.node.neighbours import Neighbours
from meshjoin.node.porter import Porter
from meshjoin.node.ports import NEVER
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.messages import Bundle, Prod, Topic

GENTLE_PRODS = 3
PROD_GAP_FRAMES = 2
LATE_ROUNDS = 2  # in a row, and a child promises no more until it has been on time


@dataclass(slots=True)
class _Expected:
    end_ms: int
    at_ms: int
    prods: int = 0


class Trust:
    def __init__(
        self, link: Link, porter: Porter, neighbours: Neighbours, cadence: Cadence, capacity: int
    ) -> None:
        self.wake_at_ms = NEVER
        self._link = link
        self._porter = porter
        self._neighbours = neighbours
        self._cadence = cadence
        self._capacity = capacity
        self._expected: dict[int, _Expected] = {}  # by child
        self._promise: tuple[int, int] | None = None  # to which parent, and for which round
        self._late_rounds = 0

    def is_in_use(self, now_ms: int) -> bool:
        return not (self._cadence.is_bursty or self._neighbours.schedule.cautious_for_ms(now_ms))

    def send(self, now_ms: int, parent: int, bundle: Bundle) -> None:
        """The last packet of this node's share of a round."""
        topic, cadence, promise = bundle.topic, self._cadence, self._promise
        assert topic
        is_promised = promise == (parent, topic.end_ms)
        due_ms = cadence.due_ms(bundle.height)
        is_late = now_ms + cadence.frame_ms > topic.end_ms + due_ms
        self._late_rounds = min(self._late_rounds + 1, LATE_ROUNDS) if is_late else 0
        promises = (
            self.is_in_use(now_ms) and self._late_rounds < LATE_ROUNDS and due_ms < cadence.latest_due_ms
        )
        promises &= not self._neighbours.is_feeble(parent)
        self._promise = (parent, _next_end_ms(topic)) if promises else None
        on_trust = is_promised and self.is_in_use(now_ms)
        self._porter.send(now_ms, parent, bundle._replace(promises=promises), on_trust=on_trust)

    def withdraw(self) -> None:
        """The parent may never have had the promise, or has been told not to wait."""
        self._promise = None

    def on_prod(self, now_ms: int, parent: int, prod: Prod) -> None:
        is_sent = self._link.repeat_trusted(now_ms, parent, until_acknowledged=prod.insists)
        if prod.insists and not is_sent:
            self._promise = None

    def heard(self, now_ms: int, child: int, bundle: Bundle) -> None:
        if bundle.last:
            self.release(now_ms, child)
        if bundle.promises and bundle.topic and len(self._expected) < self._capacity:
            end_ms = _next_end_ms(bundle.topic)
            self._expected[child] = _Expected(end_ms, end_ms + self._cadence.due_ms(bundle.height))
        self._rearm()

    def release(self, now_ms: int, child: int, for_good: bool = False) -> None:
        """From its promise for the round that is passing."""
        if child in self._expected and (for_good or self._expected[child].end_ms <= now_ms):
            del self._expected[child]
            self._rearm()

    def insist(self, now_ms: int, children: Iterable[int]) -> None:
        """Whether they have promised or not: it is better to know if they are worth waiting for."""
        for child in children:
            self.release(now_ms, child)
            self._porter.send(now_ms, child, Prod(insists=True))

    def on_timer(self, now_ms: int) -> None:
        for child, expected in list(self._expected.items()):
            if now_ms < expected.at_ms:
                continue
            expected.at_ms, expected.prods = (
                now_ms + PROD_GAP_FRAMES * self._cadence.frame_ms,
                expected.prods + 1,
            )
            prod, is_stale = (
                Prod(expected.prods > GENTLE_PRODS),
                now_ms > expected.end_ms + self._cadence.tick_ms,
            )
            if prod.insists or is_stale:
                del self._expected[child]
            if not (is_stale or self._link.is_receiving_from(now_ms, child)):
                self._porter.send(now_ms, child, prod, once=not prod.insists)
        self._rearm()

    def _rearm(self) -> None:
        self.wake_at_ms = min((expected.at_ms for expected in self._expected.values()), default=NEVER)


def _next_end_ms(topic: Topic) -> int:
    return topic.end_ms + topic.round_ms
