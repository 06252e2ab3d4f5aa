"""Packs orders into dispatches, so that those in one packet share as much of their route as they can."""

from collections.abc import Mapping

from meshjoin.deployment import Deployment
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.downward import order_bits
from meshjoin.wire.messages import Branch, Dispatch, Order

DISPATCH_BITS = 21

Dispatches = list[tuple[int, Dispatch]]
"""Each with the node that it goes to first."""


class Packer:
    def __init__(self, deployment: Deployment) -> None:
        self._nodes = [station.node for station in deployment.stations]
        self._id_bits = max(*self._nodes, len(self._nodes)).bit_length()
        self._hop_bits = self._id_bits + 3
        self._cadence = Cadence.of(deployment.settings)

    def bits(self, order: Order, now_ms: int) -> int:
        """With the last hop of its route."""
        return (
            order_bits(order, self._id_bits, now_ms // self._cadence.tick_ms, self._cadence) + self._hop_bits
        )

    def pack(
        self,
        issued_ms: int,
        orders: Mapping[int, Order],
        routes: Mapping[int, list[int]],
        packet_bits: int,
        hurry: bool,
    ) -> Dispatches:
        """Routes are by station, from the first hop. A packet grows past `packet_bits` only where a
        new one would be mostly route."""
        roots: list[Branch] = []
        previous: list[int] = []
        used_bits = 0
        for station in sorted(orders, key=routes.__getitem__):
            hops, own_bits = routes[station], self.bits(orders[station], issued_ms)
            shared = sum(previous[: depth + 1] == hops[: depth + 1] for depth in range(len(hops)))
            used_bits += own_bits + (len(hops) - shared - 1) * self._hop_bits
            alone_bits = DISPATCH_BITS + own_bits + (len(hops) - 2) * self._hop_bits
            if not shared or used_bits > max(packet_bits, 2 * shared * self._hop_bits):
                roots.append(Branch(None, {}))
                used_bits = alone_bits
            branch = roots[-1]
            for hop in hops[:-1]:
                branch = branch.onward.setdefault(self._nodes[hop], Branch(None, {}))
            branch.onward[self._nodes[station]], previous = Branch(orders[station], {}), hops
        return [
            (node, Dispatch(issued_ms, branch, hurry))
            for root in roots
            for node, branch in root.onward.items()
        ]
