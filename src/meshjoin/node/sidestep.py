"""Which neighbour to hand a packet to, where links fail for long spells.

Waiting a spell out costs about its length at every other hop, and seven times that at a dead relay.
But links fail independently, so some neighbour nearer the base is nearly always there. Trying each with
the packet itself would copy it whenever only the acknowledgement was lost, and the copies would multiply
at every hop. So a node *knocks*, with an empty frame, and the packet goes once, to whoever answers.
"""

from meshjoin.node.link import Link
from meshjoin.node.neighbours import Neighbours

OTHERS = 2  # that are knocked at, as soon as the intended neighbour has been waited for
MOST_OTHERS = 5
ONE_MORE_MS = 400


class Sidestep:
    def __init__(self, link: Link, neighbours: Neighbours) -> None:
        self._link = link
        self._neighbours = neighbours

    def answering(self, now_ms: int, intended: int, wait_ms: int) -> int | None:
        """A neighbour that has just answered, or None while knocks are out. The intended one is knocked at
        until it answers or is given up, so that a dead one is still found out."""
        link = self._link
        if link.is_open(now_ms, intended):
            return intended
        link.knock(now_ms, intended, once=False)
        stalled_ms = link.stalled_ms(now_ms, intended)
        if stalled_ms <= wait_ms:
            return None
        ways = self._neighbours.ways_to_base(now_ms, may_climb=False)
        others = [node for node in ways if node != intended]
        del others[min(OTHERS + stalled_ms // ONE_MORE_MS, MOST_OTHERS) :]
        for node in others:
            if link.is_open(now_ms, node):
                return node
        for node in others:
            link.knock(now_ms, node, once=True)
        return None
