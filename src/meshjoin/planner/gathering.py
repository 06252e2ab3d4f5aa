"""The routes by which a cell's two operands gather at its site.

Shortest routes hand the site a small packet from each of its neighbours, and pile a whole operand on
one relay. So they are only the start: each node in turn takes the parent that most lowers the energy
of all, plus a steep power of each node's own, which stands in for the hottest node's.
"""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np

from meshjoin.planner.energy import BUNDLE_BITS, HOTTEST_WORTH, TRAIN_SHARE, LinkCost, frame_bits, link_cost
from meshjoin.planner.mesh import NO_PARENT, Mesh, route

PASSES = 3
STEEPNESS = 4

Loads = tuple[int, int]  # bits of the stored and the routed operand, which travel at different times


class Gathering:
    """`parent` is a tree rooted at the site. `busy_mj` is what each node spends on other things."""

    def __init__(
        self, mesh: Mesh, parent: list[int], own: dict[int, Loads], price: np.ndarray, busy_mj: np.ndarray
    ) -> None:
        self._parent = parent
        self._mesh = mesh
        self._radio = mesh.deployment.settings.radio
        self._frame_bits = frame_bits(self._radio)
        self._price, self._energy = price.tolist(), busy_mj.tolist()
        self._links: dict[tuple[int, int], LinkCost] = {}
        self._carried: dict[int, Loads] = {}
        for source, loads in own.items():
            self._carry(source, loads)
        self._deepest = max(len(route(parent, source)) for source in own)

    def improved(self, usable: np.ndarray, spare_hops: int) -> list[int]:
        """No route gets more than `spare_hops` longer than the longest was at the start."""
        self._deepest += spare_hops
        for _ in range(PASSES):
            hottest_mj = max(self._price[node] * self._energy[node] for node in self._carried)
            senders = [n for n, loads in self._carried.items() if any(loads) and self._parent[n] != NO_PARENT]
            height = dict.fromkeys(senders, 0)
            for sender in senders:
                for hops, above in enumerate(route(self._parent, sender)[:-1]):
                    height[above] = max(height[above], hops)
            if not sum(self._move(node, height[node], usable, hottest_mj) for node in sorted(senders)):
                break
        return self._parent

    def _move(self, node: int, height: int, usable: np.ndarray, hottest_mj: float) -> bool:
        loads, before = self._carried[node], self._parent[node]
        self._carry(node, (-loads[0], -loads[1]))
        best_rise, best = self._rise(route(self._parent, node), loads, hottest_mj), before
        for other in self._mesh.neighbours[node]:
            hops = route(self._parent, other)
            is_in_tree = usable[other] and hops[-1] in self._carried
            fits = is_in_tree and node not in hops and len(hops) + height < self._deepest
            if fits and (rise := self._rise([node, *hops], loads, hottest_mj)) < best_rise:
                best_rise, best = rise, other
        self._parent[node] = best
        self._carry(node, loads)
        return best != before

    def _rise(self, hops: Sequence[int], loads: Loads, hottest_mj: float) -> float:
        """Of the objective, if these loads were added along these hops."""
        rise, weight = 0.0, HOTTEST_WORTH * hottest_mj / STEEPNESS / 2  # about two nodes share the top
        for node, more_mj in zip(hops, self._more_mj(hops, loads), strict=True):
            old, scale = self._energy[node], self._price[node] / hottest_mj
            rise += more_mj + weight * ((scale * (old + more_mj)) ** STEEPNESS - (scale * old) ** STEEPNESS)
        return rise

    def _carry(self, node: int, loads: Loads) -> None:
        hops = route(self._parent, node)
        for hop, more_mj in zip(hops, self._more_mj(hops, loads), strict=True):
            stored, routed = self._carried.get(hop, (0, 0))
            self._carried[hop] = (stored + loads[0], routed + loads[1])
            self._energy[hop] += more_mj

    def _more_mj(self, hops: Sequence[int], loads: Loads) -> list[float]:
        more_mj = [0.0] * len(hops)
        for position, link in enumerate(pairwise(hops)):
            cost = self._links.get(link) or self._link(*link)
            for old, more in zip(self._carried.get(link[0], (0, 0)), loads, strict=True):
                if more:
                    frames = self._frames(old + more) - self._frames(old)
                    more_mj[position] += frames * cost.send_frame + more * cost.send_bit
                    more_mj[position + 1] += frames * cost.hear_frame + more * cost.hear_bit
        return more_mj

    def _frames(self, bits: int) -> float:
        return bits and 1 + TRAIN_SHARE * max(0, (bits + BUNDLE_BITS) / self._frame_bits - 0.5)

    def _link(self, node: int, parent: int) -> LinkCost:
        quality = self._mesh.quality
        cost = link_cost(self._radio, float(quality[node, parent]), float(quality[parent, node]))
        self._links[node, parent] = cost
        return cost
