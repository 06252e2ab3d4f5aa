"""Packs orders into dispatches, so that those in one packet share as much of their route as they can."""

from collections.abc import Mapping

from meshjoin.base.rollout import Rollout
from meshjoin.deployment import BASE, Deployment
from meshjoin.wire.bits import BitWriter
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.downward import OrderWriter
from meshjoin.wire.messages import Branch, Dispatch, Order

DISPATCH_BITS = 17
HOP_BITS = 6
LONG_HOP_BITS = 17  # by node id
ORDER_FLAG_BITS = 2  # that a hop takes besides, if it ends at an order

Dispatches = list[tuple[int, Dispatch]]
"""Each with the node that it goes to first."""


class Packer:
    def __init__(self, deployment: Deployment, rollout: Rollout) -> None:
        self._nodes = [station.node for station in deployment.stations]
        self._rollout = rollout
        self._cadence = Cadence.of(deployment.settings)

    def bits(self, order: Order, now_ms: int) -> int:
        """With the last hop of its route."""
        return self._bits_after(self._writer(now_ms), order) + HOP_BITS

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
        dispatches: Dispatches = []
        previous: list[int] = []
        used_bits, writer = 0, self._writer(issued_ms)
        for station in sorted(orders, key=routes.__getitem__):
            hops = routes[station]
            addresses = [
                self._rollout.address(hop, onward) for hop, onward in zip([BASE, *hops], hops, strict=False)
            ]
            hop_bits = [HOP_BITS if address < 0 else LONG_HOP_BITS for address in addresses]
            shared = sum(previous[: depth + 1] == hops[: depth + 1] for depth in range(len(hops)))
            used_bits += self._bits_after(writer, orders[station]) + sum(hop_bits[shared:])
            if not shared or used_bits > max(packet_bits, 2 * sum(hop_bits[:shared])):
                dispatches.append((self._nodes[hops[0]], Dispatch(issued_ms, Branch(None, {}), hurry)))
                writer = self._writer(issued_ms)
                used_bits = DISPATCH_BITS + self._bits_after(writer, orders[station]) + sum(hop_bits[1:])
            first, dispatch = dispatches[-1]
            dispatches[-1] = (
                first,
                dispatch._replace(branch=_with_order(dispatch.branch, addresses[1:], orders[station])),
            )
            previous = hops
        return dispatches

    def _writer(self, issued_ms: int) -> OrderWriter:
        return OrderWriter(BitWriter(), issued_ms, self._cadence)

    def _bits_after(self, writer: OrderWriter, order: Order) -> int:
        before_bits = writer.out.length
        writer.order(order)
        return writer.out.length - before_bits + ORDER_FLAG_BITS


def _with_order(branch: Branch, addresses: list[int], order: Order) -> Branch:
    if not addresses:
        return branch._replace(order=order)
    onward = branch.onward.get(addresses[0], Branch(None, {}))
    branch.onward[addresses[0]] = _with_order(onward, addresses[1:], order)
    return branch
