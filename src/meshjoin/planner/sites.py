"""Cuts a join into cells, and gives each cell a site: a path, a region or a centroid.

Queries over the same tables and windows form a group and share cells. The smaller operand is
stored. The routed operand is split by geography, for as long as that is cheaper, and each part
with the stored sources that it pairs with is a cell. A site starts where the size-weighted distance
to both operands and the base is least, and has enough nodes to hold the stored operand at its
declared burst.
"""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass

import numpy as np

from meshjoin.deployment import BASE
from meshjoin.node.pools import Budget
from meshjoin.node.site import batch_bytes
from meshjoin.planner.demand import Demand
from meshjoin.planner.energy import QUIET_BITS, Traffic, frame_bits, full_bits, spread_mj, tree_mj
from meshjoin.planner.mesh import NO_PARENT, Mesh, positions, route
from meshjoin.planner.strategy import Shape
from meshjoin.query.join import Join
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.duty import TIME_STEP_MS, Timing

MOST_HOLDERS = 12
STATICS_BYTES = 10  # that a site keeps for each source of its cell
FRESH_SERIES_BITS = 34  # a series that is not anchored also carries a time and a first value
FRAME_MS = 160  # for a frame to cross a link while other cells use the same air
PACKET_IN_BITS = 350  # the fixed cost of a packet, as the bits that would cost as much


@dataclass(frozen=True)
class Cell:
    """Stations are named by index."""

    shape: Shape
    joins: tuple[Join, ...]
    stored_sides: tuple[int, ...]  # for each query, which of its sides is stored
    timing: Timing
    sources: tuple[tuple[int, ...], tuple[int, ...]]  # stored, routed
    holders: tuple[int, ...]  # the site, from the node where it starts
    toward_site: dict[int, int]


@dataclass(frozen=True)
class Siting:
    """One group of queries joined inside the mesh, and what that takes in an average round."""

    cells: tuple[Cell, ...]
    inbound_mj: np.ndarray
    sifted: Traffic

    def spent_mj(self, mesh: Mesh, also: Traffic | None = None) -> np.ndarray:
        traffic = self.sifted if also is None else Traffic(*np.add(self.sifted, also))
        return spread_mj(mesh, traffic, self.inbound_mj)


def group_key(join: Join, round_ms: int) -> tuple[tuple[str, ...], int, int]:
    """Tables, window size and advance. Windows that tile a round are all served by one firing."""
    query = join.query
    tiles = query.size_ms == query.advance_ms and round_ms % query.size_ms == 0
    return tuple(sorted(query.tables)), *(
        (round_ms, round_ms) if tiles else (query.size_ms, query.advance_ms)
    )


def grouped(demands: Sequence[Demand], round_ms: int) -> list[list[Demand]]:
    groups: dict[object, list[Demand]] = {}
    for demand in demands:
        if len(demand.join.left):
            groups.setdefault(group_key(demand.join, round_ms), []).append(demand)
    return list(groups.values())


class Siter:
    """Plans sites for one group of queries."""

    def __init__(
        self,
        mesh: Mesh,
        group: Sequence[Demand],
        round_ms: int,
        price: np.ndarray,
        shunned: Collection[int] = (),
    ) -> None:
        self._mesh, self._round_ms, self._price = mesh, round_ms, price
        self._joins = tuple(demand.join for demand in group)
        _, self._size_ms, self._advance_ms = group_key(group[0].join, round_ms)
        self._firings = min(1.0, round_ms / self._advance_ms)  # in a round
        self._span_ms = self._size_ms + max(0, round_ms - self._advance_ms)
        self._batch_bits = full_bits(mesh.deployment, self._span_ms) + FRESH_SERIES_BITS
        self._budget = Budget.of(mesh.deployment.settings.hardware.ram_bytes)
        self._usable = np.isfinite(mesh.distances[BASE])
        self._usable[list(shunned)] = False
        self._cost = np.where(self._usable[mesh.src], mesh.tries, np.inf)
        self._sides = self._smaller_sides(group)
        sided = list(zip(group, self._sides, strict=True))
        self._bits = [
            np.maximum.reduce([d.passes[side ^ flip] for d, side in sided]) * self._batch_bits
            for flip in (0, 1)
        ]
        self._match_bits = np.maximum.reduce([demand.matches for demand in group]) * self._batch_bits
        ends = [(d.join.left, d.join.right)[:: 1 - 2 * side] for d, side in sided]
        pairs = np.unique(np.concatenate([stored * mesh.size + routed for stored, routed in ends]))
        self._stored, self._routed = np.divmod(pairs, mesh.size)

    def plan(self, shape: Shape, taken: set[int]) -> Siting:
        """Adds the nodes that it uses to `taken`, and keeps off those that are there if it can."""
        cells, size = [], self._mesh.size
        inbound_mj, sifted = np.zeros(size), Traffic(np.zeros(size), np.zeros(size))
        for routed in self._cut(np.unique(self._routed))[1]:
            sources = (self._partners(routed), routed)
            if cell := self._cell(shape, sources, taken):
                cells.append(cell)
                taken.update(cell.holders)
                inbound_mj += self._firings * self._inbound_mj(cell)
                for members, holder in zip(sources, (cell.holders[0], cell.holders[-1]), strict=True):
                    sifted.bits[holder] += self._firings * (self._match_bits[members] + 2 * QUIET_BITS).sum()
                    sifted.speaks[holder] = self._firings
        return Siting(tuple(cells), inbound_mj, sifted)

    def _smaller_sides(self, group: Sequence[Demand]) -> tuple[int, ...]:
        """Which side of each query is stored. It is the same table for all of them."""
        tables = group[0].join.query.tables
        options = [tuple(int(d.join.query.tables != tables) ^ flip for d in group) for flip in (0, 1)]

        def size(sides: tuple[int, ...]) -> tuple[float, int]:
            passes = np.maximum.reduce([d.passes[side] for d, side in zip(group, sides, strict=True)])
            members = np.concatenate(
                [(d.join.left, d.join.right)[s] for d, s in zip(group, sides, strict=True)]
            )
            return float(passes @ self._batch_bits), len(np.unique(members))

        return min(options, key=size)

    def _partners(self, routed: np.ndarray) -> np.ndarray:
        return np.unique(self._stored[np.isin(self._routed, routed)])

    def _pull(self, sources: tuple[np.ndarray, np.ndarray]) -> np.ndarray:
        """By station: bits times hops, if the site started there."""
        distances = np.minimum(self._mesh.distances, 1e4)
        pull = sum(
            (self._bits[side][members] + 8) @ distances[members] for side, members in enumerate(sources)
        )
        outbound_bits = PACKET_IN_BITS + sum((self._match_bits[m] + QUIET_BITS).sum() for m in sources)
        pull = pull + outbound_bits * distances[BASE] + PACKET_IN_BITS * sum(map(len, sources))
        pull[BASE] = np.inf
        return np.where(self._usable, pull, np.inf)

    def _cut(self, routed: np.ndarray) -> tuple[float, list[np.ndarray]]:
        sources = (self._partners(routed), routed)
        whole = float(self._pull(sources).min())
        too_large = sum(map(len, sources)) * STATICS_BYTES > self._budget.duty_bytes // 2
        if len(routed) < 4:
            return whole, [routed]
        places = positions(self._mesh.deployment)[routed]
        order = routed[np.argsort(places[:, np.ptp(places, axis=0).argmax()], kind="stable")]
        halves = [self._cut(np.sort(half)) for half in np.array_split(order, 2)]
        split = halves[0][0] + halves[1][0]
        return (split, halves[0][1] + halves[1][1]) if too_large or split < whole else (whole, [routed])

    def _cell(self, shape: Shape, sources: tuple[np.ndarray, np.ndarray], taken: set[int]) -> Cell | None:
        pull = self._pull(sources)
        # The first node hears both operands, so it should not be one that is already strained.
        pull += (self._price - 1) * sum(
            self._bits[side][members].sum() for side, members in enumerate(sources)
        )
        pull[list(taken)] *= 4
        head = int(pull.argmin())
        if not np.isfinite(pull[head]):
            return None
        _, parent = self._mesh.tree(head, np.where(self._mesh.src == BASE, np.inf, self._cost))
        reached = [
            tuple(s for s in members.tolist() if s == head or parent[s] != NO_PARENT) for members in sources
        ]
        routes = [route(parent, source) for members in reached for source in members]
        holders = self._holders(shape, head, reached[0], taken)
        timing = self._timing(shape, max(map(len, routes), default=1) - 1, len(holders), sources)
        toward_site = {hop: int(parent[hop]) for hops in routes for hop in hops[:-1]}
        return Cell(shape, self._joins, self._sides, timing, (reached[0], reached[1]), holders, toward_site)

    def _holders(self, shape: Shape, head: int, stored: Sequence[int], taken: set[int]) -> tuple[int, ...]:
        mesh, holders = self._mesh, [head]
        table = mesh.deployment.settings.tables[self._joins[0].query.tables[self._sides[0]]]
        each_bytes = batch_bytes(math.ceil(self._span_ms / table.period_ms) * table.burst, len(table.columns))
        per_node = max(1, self._budget.tuples_bytes // each_bytes)
        lost_at_hub = math.ceil(per_node / 2) if shape == Shape.REGION else 0  # it keeps room for probing
        needed = math.ceil((len(stored) + lost_at_hub) / per_node)
        while shape != Shape.CENTROID and len(holders) < min(max(needed, 2), MOST_HOLDERS):
            last = holders[-1] if shape == Shape.PATH else head
            choices = [
                (node in taken, mesh.distances[last, node] + mesh.distances[BASE, node] / 2, node)
                for node in mesh.neighbours[last]
                if node != BASE and self._usable[node] and node not in holders
            ]
            if not choices:
                break
            holders.append(min(choices)[2])
        return tuple(holders)

    def _timing(
        self, shape: Shape, depth: int, holders: int, sources: tuple[np.ndarray, np.ndarray]
    ) -> Timing:
        """Time for each operand to arrive and cross the site, if all of it passes its predicates."""
        per_frame = frame_bits(self._mesh.deployment.settings.radio)
        cadence = Cadence.of(self._mesh.deployment.settings)
        crossing_ms = (4 if shape == Shape.REGION else 1) * max(FRAME_MS, cadence.frame_ms) * (holders + 2)
        store_ms, route_ms = (
            cadence.patience_ms(depth)
            + crossing_ms
            + 2 * FRAME_MS * self._batch_bits[members].sum() / per_frame
            for members in sources
        )
        squeeze = min(1.0, 0.8 * min(self._round_ms, 30_000) / (store_ms + route_ms))
        probe_ms, close_ms = (
            int(t * squeeze / TIME_STEP_MS) * TIME_STEP_MS for t in (store_ms, store_ms + route_ms)
        )
        return Timing(self._round_ms, self._size_ms, self._advance_ms, probe_ms, close_ms)

    def _inbound_mj(self, cell: Cell) -> np.ndarray:
        """Both operands travel to the first node. The routed one then visits each of the others."""
        size = self._mesh.size
        parent = np.full(size, NO_PARENT)
        parent[list(cell.toward_site)] = list(cell.toward_site.values())
        spent_mj = np.zeros(size)
        for side, members in enumerate(cell.sources):
            speaks = np.isin(np.arange(size), members)
            spent_mj += tree_mj(self._mesh, parent, Traffic(speaks * (self._bits[side] + QUIET_BITS), speaks))
        if cell.shape == Shape.PATH:
            walk, start = np.full(size, NO_PARENT), np.arange(size) == cell.holders[0]
            walk[list(cell.holders[:-1])] = cell.holders[1:]
            routed_bits = self._bits[1][list(cell.sources[1])].sum()
            spent_mj += tree_mj(
                self._mesh, walk, Traffic(start * routed_bits, start * min(1.0, routed_bits / 50))
            )
        return spent_mj
