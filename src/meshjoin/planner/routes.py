"""The collection tree: who sends to whom, chosen so that the first battery dies as late as possible.

The objective is the total energy of a round plus a soft maximum of *strain*: what a node will have
spent by the end of a short horizon, relative to its battery. As strain includes the past, traffic
moves off nodes that have worked hard, and over hours the base's neighbours take turns. Every change
has to be sent to a node, so a change is made only if it repays that.
"""

import math
import sys
from collections.abc import Collection
from itertools import pairwise

import numpy as np

from meshjoin.deployment import BASE
from meshjoin.planner.energy import BUNDLE_BITS, HOTTEST_WORTH, LinkCost, frame_bits, link_cost
from meshjoin.planner.mesh import NO_PARENT, Mesh, route

HORIZON_ROUNDS = 8
SOFTNESS = 0.25  # of the busiest node's round: nodes within about this much of the hottest also count
ORDER_WORTH_MJ = 0.048 * HOTTEST_WORTH  # gain in a round that repays one order, with room for error
ADDED_ORDER_WORTH_MJ = 2.5  # the same, for a node that is being sent an order anyway
FIRST_ORDER_WORTH_MJ = 0.3  # and while the first tree is planned
GROWING_PASSES = 4
REROUTES = 10
REROUTE_CANDIDATES = 22
RESHUFFLED_NODES = 42
SPARE_HOPS = 4  # beyond the longest shortest route: every hop delays the round and its repair


class Tree:
    """A tree with its cost, kept up to date as nodes are moved."""

    def __init__(
        self,
        mesh: Mesh,
        parent: list[int],
        own_bits: np.ndarray,
        spent_mj: np.ndarray,
        shunned: Collection[int],
        busy_mj: np.ndarray | float = 0.0,
    ) -> None:
        """`spent_mj` is all that each node has used, idling included, and `busy_mj` what it spends on sites
        in a round. `shunned` nodes relay nothing."""
        deployment = mesh.deployment
        self.parent = list(parent)
        self._mesh = mesh
        self._shunned = set(shunned)
        self._radio = deployment.settings.radio
        self._frame_bits = frame_bits(self._radio)
        battery_j = np.array([deployment.battery_j(station) for station in deployment.stations])
        self._weakness = np.median(battery_j) / battery_j
        self._past = spent_mj / HORIZON_ROUNDS
        self._added_order_mj = ADDED_ORDER_WORTH_MJ
        self._links: dict[tuple[int, int], LinkCost] = {}
        self._carried = [0] * mesh.size
        self._energy = (np.zeros(mesh.size) + busy_mj).tolist()
        self._before: dict[int, float] = {}  # the energy of each node that the current trial has touched
        self._deepest = mesh.deepest + SPARE_HOPS
        self._mend()
        for node in np.flatnonzero(own_bits).tolist():
            self._carry(node, math.ceil(own_bits[node]))
        self._rescale()
        self._measure_heights()

    @property
    def price(self) -> np.ndarray:
        """By station: how much the objective rises with each millijoule spent there."""
        return 1 + HOTTEST_WORTH * self._weakness * np.array(self._heat) / self._heat_sum

    def grow(self) -> None:
        """Improves the tree for as long as that helps, as if orders were free."""
        everyone, self._added_order_mj = range(1, self._mesh.size), FIRST_ORDER_WORTH_MJ
        for _ in range(GROWING_PASSES):
            self._reshuffle([node for node in everyone if self._carried[node]], everyone)
            self._reroute(everyone, 2 * REROUTES)
        _, best = self._cheapest_routes()
        for node in everyone:
            if not self._carried[node] and best[node] != NO_PARENT:
                self.parent[node] = int(best[node])

    def adjust(self, ordered: Collection[int]) -> None:
        """Makes the few changes that are worth an order. Nodes in `ordered` get one anyway."""
        if len(ordered) > self._mesh.size // 4:  # the whole mesh is being told anyway
            self._added_order_mj = FIRST_ORDER_WORTH_MJ
        self._reshuffle([node for node in sorted(ordered) if self._carried[node]], ordered)
        self._reroute(ordered, REROUTES)
        hottest = set(np.argsort(self._heat)[-RESHUFFLED_NODES // 3 :].tolist())
        nearby = [n for n, p in enumerate(self.parent) if self._carried[n] and (n in hottest or p in hottest)]
        self._reshuffle(nearby[:RESHUFFLED_NODES], ordered)

    def _mend(self) -> None:
        """Gives a new way up to every node whose parent is gone or shunned."""
        linked, parent = self._mesh.quality, self.parent
        _, best = self._mesh.tree(BASE, self._usable(self._mesh.tries))
        for node in range(1, len(parent)):
            if parent[node] != NO_PARENT and not linked[node, parent[node]]:
                parent[node] = NO_PARENT
        for node in range(1, len(parent)):
            if (parent[node] == NO_PARENT or parent[node] in self._shunned) and best[node] != NO_PARENT:
                hops = route(best, node)
                sound = next(i for i, hop in enumerate(hops) if self._is_sound(hop))
                for hop, onward in pairwise(hops[: sound + 1]):
                    parent[hop] = onward

    def _is_sound(self, node: int) -> bool:
        hops = route(self.parent, node)
        return hops[-1] == BASE and self._shunned.isdisjoint(hops[1:])

    def _usable(self, cost: np.ndarray) -> np.ndarray:
        return np.where(np.isin(self._mesh.src, list(self._shunned)), np.inf, cost)

    def _cheapest_routes(self) -> tuple[np.ndarray, np.ndarray]:
        price = self.price
        price[BASE] = 0
        return self._mesh.tree(BASE, self._usable(self._mesh.priced(price)))

    def _reshuffle(self, nodes: list[int], ordered: Collection[int]) -> None:
        """Gives each of these nodes its best parent."""
        self._rescale()
        for node in nodes:
            moves = [
                [(node, other)]
                for other in self._mesh.neighbours[node]
                if other != self.parent[node] and other not in self._shunned
                if (hops := route(self.parent, other))[-1] == BASE and node not in hops
            ]
            self._take_best(moves, ordered)

    def _reroute(self, ordered: Collection[int], most: int) -> None:
        """Moves whole branches onto the route that is cheapest at present prices."""
        quality = self._mesh.quality
        for _ in range(most):
            self._rescale()
            distance, best = self._cheapest_routes()
            price, present = self.price.tolist(), {BASE: 0.0}
            price[BASE] = 0
            savings: dict[int, tuple[float, int]] = {}  # by load, so that the candidates differ in size
            for node in (
                n for n, bits in enumerate(self._carried) if bits and np.isfinite(distance[n]) and n
            ):
                hops = route(self.parent, node)
                for hop, onward in zip(hops[-2::-1], hops[::-1], strict=False):
                    if hop not in present:
                        tries = 1 / float(quality[hop, onward] * quality[onward, hop])
                        present[hop] = present.get(onward, 0) + tries * (price[hop] + price[onward]) / 2
                saving = present.get(node, 0) - distance[node]
                size = round(3 * math.log2(self._carried[node]))
                if saving > savings.get(size, (1.0, 0))[0]:
                    savings[size] = (saving, node)
            chosen = sorted(savings.values(), key=lambda pair: -pair[0] * self._carried[pair[1]])
            paths = [route(best, node)[-2::-1] for _, node in chosen[:REROUTE_CANDIDATES]]
            moves = [
                [(hop, int(best[hop])) for hop in path if self.parent[hop] != best[hop]] for path in paths
            ]
            if not self._take_best(moves, ordered):
                return

    def _take_best(self, choices: list[list[tuple[int, int]]], ordered: Collection[int]) -> bool:
        """Each choice is a list of (node, new parent), in an order that never makes a loop."""
        best_gain, best = 0.0, None
        for moves in choices:
            undo = [(node, self.parent[node]) for node, _ in reversed(moves)]
            reach_before = [self._reach(node) for node, _ in moves]
            self._before.clear()
            for move in moves:
                self._move(*move)
            too_deep = any(
                self._reach(n) > max(self._deepest, r) for (n, _), r in zip(moves, reach_before, strict=True)
            )
            gain = -math.inf if too_deep else -self._change()
            gain -= sum(self._added_order_mj if node in ordered else ORDER_WORTH_MJ for node, _ in moves)
            for move in undo:
                self._move(*move)
            if gain > best_gain:
                best_gain, best = gain, moves
        self._before.clear()
        for move in best or ():
            self._move(*move)
        for node in self._before:
            self._heat[node] = self._heat_of(node)
        if best:
            self._heat_sum = max(sum(self._heat), sys.float_info.min)  # a running sum would cancel to zero
            self._measure_heights()
        return best is not None

    def _reach(self, node: int) -> int:
        """How deep the tree goes through this node."""
        return len(route(self.parent, node)) - 1 + self._height[node]

    def _measure_heights(self) -> None:
        parent = np.array(self.parent)
        height, level = np.zeros(len(parent), int), np.flatnonzero(self._carried)
        while len(level := np.unique(parent[level[parent[level] != NO_PARENT]])):
            height[level] = height.max() + 1
        self._height = height.tolist()

    def _move(self, node: int, parent: int) -> None:
        bits = self._carried[node]
        self._carry(node, -bits)
        self.parent[node] = parent
        self._carry(node, bits)

    def _carry(self, node: int, more_bits: int) -> None:
        """Changes what `node` sends, and so what every node above it relays."""
        carried, energy, before, parents = self._carried, self._energy, self._before, self.parent
        per_frame = self._frame_bits
        while more_bits and node != BASE:
            parent, old = parents[node], carried[node]
            new = carried[node] = old + more_bits
            if parent == NO_PARENT:
                return
            old, new = old and old + BUNDLE_BITS, new and new + BUNDLE_BITS
            cost = self._links.get((node, parent)) or self._link(node, parent)
            frames = bool(new) - bool(old) + cost[4] * (max(new / per_frame, 0.5) - max(old / per_frame, 0.5))
            before.setdefault(node, energy[node])
            energy[node] += frames * cost[0] + (new - old) * cost[1]
            if parent != BASE:
                before.setdefault(parent, energy[parent])
                energy[parent] += frames * cost[2] + (new - old) * cost[3]
            node = parent

    def _link(self, node: int, parent: int) -> LinkCost:
        quality = self._mesh.quality
        cost = link_cost(
            self._radio, float(quality[node, parent]), float(quality[parent, node]), is_round=True
        )
        self._links[node, parent] = cost
        return cost

    def _rescale(self) -> None:
        """Heat is exp(strain), measured from the hottest node so that it stays within range."""
        strain = (self._past + self._energy) * self._weakness
        strain[[BASE, *self._shunned]] = -np.inf
        self._scale_mj = SOFTNESS * max(*self._energy, 1.0)
        hottest = max(strain.max(), 0)
        self._slope = (self._weakness / self._scale_mj).tolist()
        self._offset = ((strain - self._weakness * self._energy - hottest) / self._scale_mj).tolist()
        self._heat = np.exp((strain - hottest) / self._scale_mj).tolist()
        self._heat_sum = max(sum(self._heat), 1.0)

    def _heat_of(self, node: int) -> float:
        return math.exp(min(self._offset[node] + self._slope[node] * self._energy[node], 200))

    def _change(self) -> float:
        """How much the current trial has raised the objective."""
        total_mj, heat_sum = 0.0, self._heat_sum
        for node, energy in self._before.items():
            total_mj += self._energy[node] - energy
            heat_sum += self._heat_of(node) - self._heat[node]
        return total_mj + HOTTEST_WORTH * self._scale_mj * math.log(max(heat_sum / self._heat_sum, 1e-9))


def number_slots(mesh: Mesh, parent: list[int]) -> list[int]:
    """Numbers stations table by table, depth first, so that the sources under a relay are consecutive."""
    stations = mesh.deployment.stations
    walk = sorted(range(mesh.size), key=lambda node: (stations[node].kind, route(parent, node)[::-1]))
    return np.argsort(walk).tolist()
