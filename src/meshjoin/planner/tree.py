"""The collection tree, which is also the join's path: who sends to whom, so that the first battery dies last.

A link carries the results of the subtree below it, and the tuples of those of its sources that still have a
partner outside it. So a tree that passes through partners is a cheap one, and the search finds such paths
without being told. The objective is a round's total energy plus a soft maximum of *strain*: what a node will
have spent by the end of a horizon, relative to its battery. As strain includes the past, paths move off nodes
as they wear.

The search moves one subtree at a time to its best parent, or, while annealing, to a good one at random.
"""

import math
from collections.abc import Collection, Iterable
from random import Random

import numpy as np

from meshjoin.planner.energy import HOTTEST_WORTH, WAVE_BITS, LinkCost, frame_bits, link_costs
from meshjoin.planner.load import IDLE_WEIGHT, Load
from meshjoin.planner.mesh import NO_PARENT, Mesh, depths, route
from meshjoin.planner.stations import batteries_j
from meshjoin.wire.sets import members

SOFTNESS = 0.18  # of the busiest node's round: nodes within about this much of the hottest also count
BUSIEST = 10  # nodes, whose mean stands for the busiest where relays take turns
USABLE_ETX = 6.0
FIRST_TEMPERATURE_MJ, LAST_TEMPERATURE_MJ = 0.5, 0.03
DIVERSION_PRICE = 3.0  # of what a node sends, for taking it along on another's new route
TUPLES_UPHEAVAL, BITS_UPHEAVAL = 0.3, 0.004  # as shares of an order
MOST_OVERSHOOT = 3  # levels by which a new route may make the tree too deep, until its far ends are lifted
MOST_LIFTS, LIFTED_HOPS = 8, 8  # for one route; and how far above the deepest node a branch may be cut
LIFT_SHARE = 0.4  # of an order's price: it mostly goes along in the route's dispatch
IDLE_ROUTE_MJ = 1e-3  # for each hop: a node that carries nothing takes a short route

_Change = tuple[int, int, int, float, float, float]
"""Of one node: itself, and its subtree, held set, bits for the base, and its link's cost at either end."""
_Move = tuple[float, int, list[_Change]]
"""The rise in the objective, the new parent, and what would change."""


def _as_set(mask: np.ndarray) -> int:
    return int.from_bytes(np.packbits(mask, bitorder="little").tobytes(), "little")


class Tree:
    """A tree with its cost, kept up to date as subtrees are moved."""

    def __init__(
        self,
        mesh: Mesh,
        parent: list[int],
        load: Load,
        burden_mj: np.ndarray,
        shunned: Collection[int],
        deepest: int,
        turn_softness: float = 0.0,
    ) -> None:
        """`burden_mj` is each node's strain before this round's traffic. `shunned` nodes relay nothing.
        Only a tree whose relays take `turns` has a `turn_softness`."""
        deployment, size = mesh.deployment, mesh.size
        self.parent, self._turn_softness = list(parent), turn_softness
        self._mesh, self._load, self._shunned, self._deepest = mesh, load, set(shunned), deepest
        self._on_mains: list[bool] = np.isin(np.arange(size), deployment.gateways).tolist()
        self._usable, self._partners = mesh.usable(USABLE_ETX), load.partners
        self._frame_bits = frame_bits(deployment.settings.radio)
        battery_j = batteries_j(deployment)
        self._weakness, self._burden_mj = np.median(battery_j) / battery_j, burden_mj
        self._sure, self._maybe = _as_set(load.speaks == 1), _as_set(load.speaks > 0)
        self._holding, self._tuple_bits, self._groups = load.holding, load.tuple_bits, list(load.groups)
        self._link_cost = link_costs(deployment.settings.radio)
        self._links: list[dict[int, LinkCost]] = mesh.link_costs
        self._children: list[list[int]] = [[] for _ in range(size)]
        self._subtree, self._held = [1 << node for node in range(size)], [1 << node for node in range(size)]
        self._base_bits: list[float] = load.base_bits.tolist()
        self._height, self._all = [0] * size, (1 << size) - 1
        self._send, self._hear, self.energy = [0.0] * size, [0.0] * size, [0.0] * size
        for node in np.argsort(-depths(np.array(parent)), kind="stable").tolist():
            self._held[node] = self._still_held(
                self._held[node], members(self._held[node]), self._subtree[node]
            )
            if (above := parent[node]) != NO_PARENT:
                self._children[above].append(node)
                self._subtree[above] |= self._subtree[node]
                self._held[above] |= self._held[node]
                self._base_bits[above] += self._base_bits[node]
                self._height[above] = max(self._height[above], self._height[node] + 1)
                self._apply(
                    self._priced(node, above, self._subtree[node], self._held[node], self._base_bits[node]),
                    above,
                )
        self._offset: list[float] = []
        self._slope: list[float] = []
        self._rescale()

    @property
    def energy_mj(self) -> np.ndarray:
        """By index, in a round. Gateways have mains power."""
        energy_mj = np.fromiter(self.energy, float, len(self.energy))
        energy_mj[self._mesh.deployment.gateways] = 0
        return energy_mj

    @property
    def score(self) -> float:
        energy_mj = self.energy_mj
        strain_mj = (energy_mj + self._burden_mj) * self._weakness
        return float(energy_mj.sum() + HOTTEST_WORTH * strain_mj[self._mesh.deployment.on_battery].max())

    @property
    def price(self) -> np.ndarray:
        """By index: how much the objective rises with each millijoule spent there."""
        self._rescale()
        return self._prices(1.0)

    def bits(self, node: int) -> tuple[int, float]:
        """On the link above a node: the tuples that are still held, and all the bits."""
        return self._held[node].bit_count(), self._bits(
            self._subtree[node], self._held[node], self._base_bits[node]
        )

    def anneal(
        self,
        passes: int,
        random: Random,
        only: Iterable[int] | None = None,
        first_mj: float = FIRST_TEMPERATURE_MJ,
    ) -> None:
        nodes = self._mesh.others if only is None else list(only)
        for step in range(passes):
            progress = step / max(passes - 1, 1)
            temperature_mj = first_mj * (LAST_TEMPERATURE_MJ / first_mj) ** progress
            random.shuffle(nodes)
            self.improve(nodes, 0.0, temperature_mj, random, 2 - 1.3 * progress)

    def improve(
        self,
        nodes: Iterable[int],
        least_gain_mj: float,
        temperature_mj: float = 0,
        random: Random | None = None,
        softening: float = 1.0,
    ) -> float:
        """Returns how much the objective has fallen."""
        gain_mj = 0.0
        for count, node in enumerate(nodes):
            if count % 50 == 0:
                self._rescale(softening)
            if self.parent[node] == NO_PARENT or node in self._shunned:
                continue
            moves = [(-least_gain_mj * self._upheaval(node), self.parent[node], []), *self._moves(node)]
            if random:
                moves = [
                    (rise + temperature_mj * math.log(random.expovariate(1)), to, changed)
                    for rise, to, changed in moves
                ]
            rise_mj, new_parent, changes = min(moves, key=lambda move: move[0])
            if changes:
                self._move(node, new_parent, changes)
                gain_mj -= rise_mj
        return gain_mj

    def reroute(self, nodes: Iterable[int], least_gain_mj: float) -> float:
        """Tries each of these subtrees on the whole route that is cheapest for its load, which no single
        move would find when the way round a hot spot is long. Returns how much the objective has fallen."""
        mesh, gain_mj, allowed = self._mesh, 0.0, self.allowed_depth
        is_barred = (mesh.tries > USABLE_ETX) | np.isin(mesh.src, list(self._shunned))
        for node in nodes:
            if self.parent[node] == NO_PARENT or not (load_mj := self._send[node] + self._hear[node]):
                continue
            self._rescale()
            price, below = self._prices(load_mj / 2), members(self._subtree[node] ^ 1 << node)
            is_kept = np.fromiter(self.parent, int, mesh.size)[mesh.dst] == mesh.src
            diversion = np.fromiter(self._send, float, mesh.size) / load_mj * DIVERSION_PRICE
            cost = mesh.priced(price) + ~is_kept * diversion[mesh.dst]
            is_below = np.zeros(mesh.size, bool)
            is_below[below] = True
            onward = mesh.forest(np.where(is_barred | is_below[mesh.dst], np.inf, cost))[1]
            undo, rise_mj = list[tuple[int, int]](), 0.0
            for hop in route(onward, node)[-2::-1]:
                if self.parent[hop] not in (NO_PARENT, onward[hop]):
                    if not (moves := self._moves(hop, [int(onward[hop])], overshoot=MOST_OVERSHOOT)):
                        break
                    undo.append((hop, self.parent[hop]))
                    rise_mj += moves[0][0] + least_gain_mj * self._upheaval(hop)
                    self._move(hop, *moves[0][1:])
            rise_mj += self._lift(allowed, least_gain_mj, -rise_mj, undo)
            if rise_mj < 0 and self.depth <= allowed:
                gain_mj += len(undo) * least_gain_mj - rise_mj
                continue
            self.force(undo[::-1])
        return gain_mj

    def shift(
        self, node: int, above: int, order_mj: float, undo: list[tuple[int, int]], most_mj: float = math.inf
    ) -> float:
        """One step of a larger change, which may make the tree too deep for now. Returns the rise in the
        objective, with the order's price. Under `most_mj`, the move is made and added to `undo`."""
        if self.parent[node] == above:
            return 0.0
        if not (moves := self._moves(node, [above], overshoot=MOST_OVERSHOOT)):
            return math.inf
        if (rise_mj := moves[0][0] + order_mj * self._upheaval(node)) < most_mj:
            undo.append((node, self.parent[node]))
            self._move(node, above, moves[0][2])
        return rise_mj

    def force(self, parents: list[tuple[int, int]]) -> None:
        """Gives each of these nodes that parent, in turn, whatever it costs."""
        for node, above in parents:
            self._move(node, above, self._moves(node, [above], is_forced=True)[0][2])

    def children(self, node: int) -> list[int]:
        """The heaviest first."""
        return sorted(self._children[node], key=lambda child: -self._send[child])

    def may_relay(self, node: int) -> bool:
        return node not in self._shunned and self.parent[node] != NO_PARENT

    def hottest_first(self) -> list[int]:
        """All nodes, by how much a move could matter: the load they put on a strained part of the tree."""
        price, weight = self.price.tolist(), [0.0] * self._mesh.size
        for node in np.argsort(depths(np.array(self.parent)), kind="stable").tolist():
            if (above := self.parent[node]) != NO_PARENT:
                weight[node] = weight[above] + price[node]
        return np.argsort(-np.array(weight) * np.array(self._send), kind="stable").tolist()

    @property
    def allowed_depth(self) -> int:
        return max(self._deepest, self.depth)

    @property
    def depth(self) -> int:
        return max(self._height[root] for root in self._mesh.roots)

    def _lift(self, allowed: int, order_mj: float, most_mj: float, undo: list[tuple[int, int]]) -> float:
        """Hangs the deepest ends higher, until the tree is no deeper than allowed or that has cost `most_mj`.
        Returns the cost, and adds each node and its former parent to `undo`.

        Chains are cheaper than forks, so nearly every branch is as deep as it may be. Without this, none
        could take a longer way round a hot node."""
        rise_mj = 0.0
        for _ in range(MOST_LIFTS):
            if rise_mj >= most_mj or (excess := self.depth - allowed) <= 0:
                break
            way = [max(self._mesh.roots, key=self._height.__getitem__)]
            while self._children[way[-1]]:
                way.append(max(self._children[way[-1]], key=self._height.__getitem__))
            depth, lifts = depths(np.array(self.parent)).tolist(), []
            for node in way[1:][-LIFTED_HOPS:]:
                higher = [
                    each for each in self._mesh.usable(USABLE_ETX)[node] if depth[each] < depth[node] - 1
                ]
                for move in self._moves(node, higher) if higher and node not in self._shunned else []:
                    levels = min(depth[node] - 1 - depth[move[1]], excess)
                    lifts.append(((move[0] + order_mj * self._upheaval(node) + 1) / levels, node, move))
            if not lifts:
                break
            _, node, move = min(lifts, key=lambda lift: lift[0])
            undo.append((node, self.parent[node]))
            rise_mj += move[0] + LIFT_SHARE * order_mj * self._upheaval(node)
            self._move(node, move[1], move[2])
        return rise_mj

    def _moves(
        self, node: int, others: list[int] | None = None, is_forced: bool = False, overshoot: int = 0
    ) -> list[_Move]:
        """For each other parent that it could have: the rise in the objective, and what would change."""
        parent, partners, moved, moved_bits = (
            self.parent,
            self._partners,
            self._subtree[node],
            self._base_bits[node],
        )
        held = members(self._held[node])
        awaiting = 0
        for source in held:
            awaiting |= partners[source]
        awaiting &= ~moved
        old_route = route(parent, node)
        own_held = self._held[node]
        own_bits = self._bits(moved, own_held, moved_bits)
        level = {above: at for at, above in enumerate(old_route)}
        # Taking the subtree away changes its old route, up to wherever the new one joins that.
        removals: list[_Change] = []
        rises, heard_less = [0.0, 0.0], [0.0, self._hear[node]]
        additions: dict[int, _Change] = {}  # the new routes run together, and so share most of their changes
        moves = []
        for other in others or self._usable[node]:
            if other == parent[node] or (other in self._shunned and not is_forced):
                continue
            branch = [other]
            while branch[-1] not in level and branch[-1] != NO_PARENT:
                branch.append(parent[branch[-1]])
            meeting = branch.pop()
            if meeting in (NO_PARENT, node):  # it has no route, or lies in the subtree
                continue
            depth = len(branch) + len(old_route) - level[meeting]
            is_too_deep = depth + self._height[node] > self._deepest + overshoot
            if is_too_deep and depth >= len(old_route) and not is_forced:
                continue
            while len(rises) <= level[meeting]:
                at = old_route[len(rises) - 1]
                left = self._subtree[at] ^ moved
                change = self._priced(
                    at, parent[at], left, (self._held[at] | awaiting) & left, self._base_bits[at] - moved_bits
                )
                removals.append(change)
                rises.append(rises[-1] + self._rise(at, change[4] - self._send[at] - heard_less[-1]))
                heard_less.append(self._hear[at] - change[5])
            changes = [self._priced_for(node, other, moved, own_held, moved_bits, own_bits)]
            rise, heard_more = self._rise(node, changes[0][4] - self._send[node]), changes[0][5]
            for at in branch:
                if at not in additions:
                    subtree, still_held = self._subtree[at] | moved, self._held[at] | own_held
                    if awaiting & subtree:
                        met = held + members(self._held[at] & awaiting)
                        still_held = self._still_held(still_held, met, subtree)
                    additions[at] = self._priced(
                        at, parent[at], subtree, still_held, self._base_bits[at] + moved_bits
                    )
                changes.append(change := additions[at])
                rise += self._rise(at, change[4] - self._send[at] + heard_more)
                heard_more = change[5] - self._hear[at]
            rise += rises[level[meeting]] + self._rise(meeting, heard_more - heard_less[level[meeting]])
            moves.append(
                (
                    rise + IDLE_ROUTE_MJ * (depth + 1 - len(old_route)),
                    other,
                    changes + removals[: level[meeting] - 1],
                )
            )
        return moves

    def _still_held(self, held: int, in_doubt: list[int], subtree: int) -> int:
        outside = self._all ^ subtree  # a negative integer would be converted at each use
        for source in in_doubt:
            if not self._partners[source] & outside:
                held ^= 1 << source
        return held

    def _move(self, node: int, new_parent: int, changes: list[_Change]) -> None:
        old_parent = self.parent[node]
        self.energy[old_parent] -= self._hear[node]
        self._hear[node], self.parent[node] = 0.0, new_parent
        self._children[old_parent].remove(node)
        self._children[new_parent].append(node)
        for change in changes:
            self._apply(change, self.parent[change[0]])
        for above in (old_parent, new_parent):
            while above != NO_PARENT:
                height = max([self._height[child] + 1 for child in self._children[above]], default=0)
                if height == self._height[above]:
                    break
                self._height[above], above = height, self.parent[above]

    def _apply(self, change: _Change, above: int) -> None:
        (
            node,
            self._subtree[change[0]],
            self._held[change[0]],
            self._base_bits[change[0]],
            send_mj,
            hear_mj,
        ) = change
        self.energy[node] += send_mj - self._send[node]
        self.energy[above] += hear_mj - self._hear[node]
        self._send[node], self._hear[node] = send_mj, hear_mj

    def _bits(self, subtree: int, held: int, base_bits: float) -> float:
        if held:
            base_bits += self._tuple_bits * (
                IDLE_WEIGHT * held.bit_count() + (1 - IDLE_WEIGHT) * (held & self._holding).bit_count()
            )
        for group, group_bits in self._groups:
            if subtree & group:
                base_bits += group_bits
        return base_bits

    def _priced(self, node: int, above: int, subtree: int, held: int, base_bits: float) -> _Change:
        return self._priced_for(node, above, subtree, held, base_bits, self._bits(subtree, held, base_bits))

    def _priced_for(
        self, node: int, above: int, subtree: int, held: int, base_bits: float, bits: float
    ) -> _Change:
        is_sure = subtree & self._sure != 0
        if not is_sure and not subtree & self._maybe:
            return node, subtree, held, base_bits, 0.0, 0.0
        speaks = 1.0 if is_sure else IDLE_WEIGHT
        bits += speaks * WAVE_BITS
        frames = bits / self._frame_bits + 0.4
        frames = frames if frames > 1 else speaks
        send_frame, send_bit, hear_frame, hear_bit = self._links[node].get(above) or self._link(node, above)
        return (
            node,
            subtree,
            held,
            base_bits,
            frames * send_frame + bits * send_bit,
            frames * hear_frame + bits * hear_bit,
        )

    def _link(self, node: int, above: int) -> LinkCost:
        shares, size = self._mesh.quality.by_link, self._mesh.size
        forward, back = shares.get(node * size + above, 0.0), shares.get(above * size + node, 0.0)
        self._links[node][above] = cost = self._link_cost(forward, back)
        return cost

    def _rescale(self, softening: float = 1.0) -> None:
        """Heat is exp(strain), in a unit in which that of all the working nodes adds up to one."""
        energy_mj = self.energy_mj
        if self._turn_softness:  # or one heavy relay would make room for a heavier
            scale_mj = self._turn_softness * softening * max(np.sort(energy_mj)[-BUSIEST:].mean(), 1.0)
        else:
            scale_mj = SOFTNESS * softening * max(energy_mj.max(), 1.0)
        strain = (energy_mj + self._burden_mj) * self._weakness / scale_mj
        is_working = energy_mj > 1e-6
        is_working[list(self._shunned)] = False
        level = np.logaddexp.reduce(strain[is_working]) if is_working.any() else strain.max()
        self._heat = self._burden_mj * self._weakness / scale_mj - level, self._weakness / scale_mj
        self._offset, self._slope = (each.tolist() for each in self._heat)
        self._worth_mj = float(HOTTEST_WORTH * scale_mj)

    def _upheaval(self, node: int) -> float:
        """A move costs its order, and for a round the tuples that move have nothing to be coded against."""
        return (
            1
            + TUPLES_UPHEAVAL * (self._held[node] & self._load.holding).bit_count()
            + BITS_UPHEAVAL * self._base_bits[node]
        )

    def _prices(self, step_mj: float) -> np.ndarray:
        offset, slope = self._heat

        def cost(energy_mj: np.ndarray) -> np.ndarray:
            heat = offset + slope * energy_mj
            return energy_mj + self._worth_mj * np.where(heat < 0, np.exp(np.minimum(heat, 0)), 1 + heat)

        energy_mj = np.fromiter(self.energy, float, len(self.energy))
        prices = (cost(energy_mj + step_mj) - cost(energy_mj)) / step_mj
        prices[self._mesh.deployment.gateways] = 0
        return prices

    def _rise(self, node: int, more_mj: float) -> float:
        """Past the hottest node, the soft maximum grows in a straight line."""
        if self._on_mains[node] or not more_mj:
            return 0.0
        offset, slope, before_mj = self._offset[node], self._slope[node], self.energy[node]
        after_mj = before_mj + more_mj
        before, after = offset + slope * before_mj, offset + slope * after_mj
        return (after_mj + self._worth_mj * (math.exp(after) if after < 0 else 1 + after)) - (
            before_mj + self._worth_mj * (math.exp(before) if before < 0 else 1 + before)
        )
