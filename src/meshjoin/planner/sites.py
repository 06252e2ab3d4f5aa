"""Cuts a join into cells, and gives each cell a site: a path, a region or a centroid.

The routed operand is split by geography, for as long as that is cheaper, and each part with the stored
sources that it pairs with is a cell. The classic site is where the size-weighted distance to both
operands and the base is least. That minimises the sum, while the first battery to die is the one that
counts, so it only ranks the candidates: each is then priced node by node, with its routes.
"""

from collections.abc import Collection, Sequence
from dataclasses import replace

import numpy as np

from meshjoin.deployment import BASE
from meshjoin.node.pools import Budget
from meshjoin.planner.energy import HOTTEST_WORTH, score, tree_mj
from meshjoin.planner.gathering import Gathering
from meshjoin.planner.mesh import Mesh, positions, route
from meshjoin.planner.operands import (
    PACKET_IN_BITS,
    SIFTED_CLAIM_BITS,
    Cell,
    Operands,
    round_mj,
    traffic_of,
)
from meshjoin.planner.strategy import Shape
from meshjoin.planner.waves import wave_ms
from meshjoin.wire.duty import TIME_STEP_MS, Timing

FEWEST_HOLDERS, MOST_HOLDERS = 2, 12  # on a path or in a region
SMALLEST_CUT = 4  # routed sources
MANY_SOURCES = 120  # routed ones. With more, only the most promising cut is planned with care
CUTS_TRIED = 3
CUT_DIRECTIONS = ((1, 0), (0, 1), (1, 1), (1, -1))
CUT_SHARES = (0.7, 0.8, 0.9, 1, 1.1, 1.2, 1.3)  # of half the routed sources, on one side of a cut
EVEN_IF_SMALLER = 0.97  # or the cut across the longer side is kept, which leaves the shortest routes
HEADS_TRIED = 10  # for one cell
COOLING_TRIES = 40  # for all the cells of a layout
WORTH_COOLING = 1.7  # times a finer cut's objective: so coarse a cut is only a last resort
SPARE_HOPS = 2  # for routes that spare the hottest node: every hop delays the site
MODEL_ERROR = 0.08  # of a busy node's energy
SPREAD_SHARE = 0.5  # of a shortest route's load, that stays on it once routes are rotated
SILENT_RELAY_PRICE = 2.0  # a node that has nothing of its own to send pays a whole frame to relay
TAKEN_PRICE = 4  # two sites on one node share its memory
CRAMPED_PRICE = 4  # a hub with too few neighbours spills, and then nothing is sifted
UNREACHABLE_TRIES = 1e4
MOST_STRETCH = 2.5
MOST_PROBE_STRETCH = 1.4  # every round waits for the probe time, but few for the closing time
BARE_WORD_BITS = 2 * PACKET_IN_BITS  # a frame of empty claims


def backlog_ms(mesh: Mesh, cells: Sequence[Cell]) -> float:
    """How much longer their matches take to reach the base than a bare word from each would."""
    parent, (_, sifted) = mesh.tree(BASE, mesh.tries)[1], traffic_of(cells, mesh.size)
    return wave_ms(mesh, parent, sifted.bits) - wave_ms(mesh, parent, np.minimum(sifted.bits, BARE_WORD_BITS))


def timed(cell: Cell, needed_ms: tuple[float, float], latest_ms: float) -> Cell:
    """Waiting costs no energy, so a cell takes more time than it needs, but closes by `latest_ms`."""
    store_ms, route_ms = needed_ms
    stretch = min(MOST_STRETCH, latest_ms / (store_ms + route_ms))
    times_ms = store_ms * min(stretch, MOST_PROBE_STRETCH), (store_ms + route_ms) * stretch
    probe_ms, close_ms = (int(time_ms / TIME_STEP_MS) * TIME_STEP_MS for time_ms in times_ms)
    return replace(cell, timing=cell.timing._replace(probe_ms=probe_ms, close_ms=close_ms))


def likely_score(spent_mj: np.ndarray) -> float:
    """The objective with a soft maximum: any node that is nearly the hottest may turn out to be so."""
    return float(spent_mj.sum() + HOTTEST_WORTH * np.linalg.norm(spent_mj, 1 / MODEL_ERROR))


def _taken(cells: Sequence[Cell]) -> set[int]:
    return {holder for cell in cells for holder in cell.holders}


class Siter:
    """Plans sites for one group of queries. `price` is what a joule is worth at each station."""

    def __init__(self, operands: Operands, price: np.ndarray, shunned: Collection[int] = ()) -> None:
        self._operands, self._price = operands, price
        self._mesh = mesh = operands.mesh
        self._room_bytes = (
            Budget.of(mesh.deployment.settings.hardware.ram_bytes).duty_bytes // 2
        )  # for sources
        self._places = positions(mesh.deployment)
        self._to_base = mesh.tree(BASE, mesh.tries)[1]
        self._usable = np.isfinite(mesh.distances[BASE])
        self._usable[[BASE, *shunned]] = False

    def sketch(self, shape: Shape, beside: Sequence[Cell] = ()) -> list[Cell]:
        """The classic sites, with shortest routes. It takes a tenth of the time of `layouts`."""
        return self._lay_out(shape, self._parts(shape), beside, polish=False)

    def layouts(self, shape: Shape, beside: Sequence[Cell] = ()) -> list[list[Cell]]:
        """The cut that costs least in all, then finer ones that halve the busiest cells. The cells are
        priced and not yet timed, and keep off the nodes that those `beside` them strain."""
        cuts = [self._parts(shape)]
        while len(cuts) < CUTS_TRIED and (most := max(map(len, cuts[-1]))) >= SMALLEST_CUT:
            cuts.append(
                [half for p in cuts[-1] for half in (self._even_halves(p) if 2 * len(p) > most else [p])]
            )
        if is_large := sum(map(len, cuts[0])) > MANY_SOURCES:
            sketches = [[*beside, *self._lay_out(shape, cut, beside, polish=False)] for cut in cuts]
            cuts = [cuts[int(np.argmin([score(round_mj(self._mesh, cells)) for cells in sketches]))]]
        layouts = [self._lay_out(shape, cut, beside, polish=True) for cut in cuts]
        scores = [likely_score(self._own_mj([*beside, *cells])) for cells in layouts]
        return [
            cells if is_large or scores[i] > WORTH_COOLING * min(scores[i:]) else self._cooled(cells, beside)
            for i, cells in enumerate(layouts)
        ]

    def hurried(self, cells: list[Cell], beside: Sequence[Cell] = ()) -> list[Cell]:
        """The same sites, with no spare hops on their routes. Mostly that is quicker, and dearer."""
        cells = list(cells)
        for index, cell in enumerate(cells):
            others = [*beside, *cells[:index], *cells[index + 1 :]]
            cells[index] = self._cell(cell.shape, cell.holders[0], np.array(cell.sources[1], int), others, 0)
        return cells

    def _parts(self, shape: Shape) -> list[np.ndarray]:
        return self._cut(shape, np.unique(self._operands.routed))[1]

    def _lay_out(
        self, shape: Shape, parts: list[np.ndarray], beside: Sequence[Cell], polish: bool
    ) -> list[Cell]:
        cells: list[Cell] = []
        for routed in parts:
            others = [*beside, *cells]
            for head in self._heads(shape, routed, others)[:1]:
                cells.append(self._cell(shape, head, routed, others, SPARE_HOPS if polish else None))
        return cells

    def _cooled(self, cells: list[Cell], beside: Sequence[Cell]) -> list[Cell]:
        """The cell that weighs most on the hottest node tries its other heads, knowing all the rest."""
        cells, tried = list(cells), [0] * len(cells)
        for _ in range(min(COOLING_TRIES, HEADS_TRIED * len(cells))):
            spent_mj = self._own_mj([*beside, *cells])
            hottest = int(spent_mj.argmax())
            index = max(
                range(len(cells)), key=lambda i: (tried[i] < HEADS_TRIED, cells[i].inside_mj[hottest])
            )
            cell, others = cells[index], [*beside, *cells[:index], *cells[index + 1 :]]
            routed = np.array(cell.sources[1], int)
            for head in self._heads(cell.shape, routed, others)[tried[index] :][:1]:
                option = self._cell(cell.shape, head, routed, others, SPARE_HOPS)
                does_as_much = option.sources == cell.sources and option.overflows <= cell.overflows
                if does_as_much and likely_score(self._own_mj([*others, option])) < likely_score(spent_mj):
                    cells[index] = option
            tried[index] += 1
        return cells

    def _own_mj(self, cells: Sequence[Cell]) -> np.ndarray:
        """By station, at its price. Only a site's own hop toward the base cannot be spread over others."""
        inside_mj, sifted = traffic_of(cells, self._mesh.size)
        outbound_mj = tree_mj(self._mesh, self._to_base, sifted, is_round=False)
        outbound_mj[sifted.bits == 0] *= SPREAD_SHARE
        return self._price * (inside_mj + outbound_mj)

    def _pull(self, routed: np.ndarray) -> np.ndarray:
        """By station: bits times tries, if the site started there."""
        operands, distances = self._operands, self._mesh.distances
        pull, outbound_bits = np.zeros(self._mesh.size), 2.0 * PACKET_IN_BITS
        for bits, members in zip(operands.bits, (operands.partners(routed), routed), strict=True):
            pull += (bits[members] + SIFTED_CLAIM_BITS) @ np.minimum(distances[members], UNREACHABLE_TRIES)
            pull += PACKET_IN_BITS * len(members)
            outbound_bits += (operands.match_bits[members] + SIFTED_CLAIM_BITS).sum()
        return np.where(self._usable, pull + outbound_bits * distances[BASE], np.inf)

    def _halves(self, routed: np.ndarray) -> list[np.ndarray]:
        places = self._places[routed]
        order = routed[np.argsort(places[:, np.ptp(places, axis=0).argmax()], kind="stable")]
        return [np.sort(half) for half in np.array_split(order, 2)]

    def _even_halves(self, routed: np.ndarray) -> list[np.ndarray]:
        """The straight cut whose larger cell hears fewest bits. Partners near it are heard on both sides."""
        operands, middle = self._operands, len(routed) / 2

        def larger_bits(halves: list[np.ndarray]) -> float:
            stored_bits, routed_bits = (bits + SIFTED_CLAIM_BITS for bits in operands.bits)
            return max(
                stored_bits[operands.partners(half)].sum() + routed_bits[half].sum() for half in halves
            )

        plain = self._halves(routed)
        cuts = [
            [np.sort(half) for half in np.split(routed[np.argsort(self._places[routed] @ across)], [count])]
            for across in CUT_DIRECTIONS
            for count in sorted({round(middle * share) for share in CUT_SHARES})
        ]
        evenest = min(cuts, key=larger_bits)
        return evenest if larger_bits(evenest) < EVEN_IF_SMALLER * larger_bits(plain) else plain

    def _cut(self, shape: Shape, routed: np.ndarray) -> tuple[float, list[np.ndarray]]:
        operands, stored = self._operands, self._operands.partners(routed)
        whole = float(self._pull(routed).min())
        if operands.holders_needed(shape, stored) > (1 if shape == Shape.CENTROID else MOST_HOLDERS):
            whole += operands.bits[1][routed] @ np.minimum(
                self._mesh.distances[BASE, routed], UNREACHABLE_TRIES
            )
        if len(routed) < SMALLEST_CUT:
            return whole, [routed]
        (one, parts), (other, more_parts) = (self._cut(shape, half) for half in self._halves(routed))
        if one + other < whole or operands.roster_bytes(routed) > self._room_bytes:
            return one + other, parts + more_parts
        return whole, [routed]

    def _heads(self, shape: Shape, routed: np.ndarray, beside: Sequence[Cell]) -> list[int]:
        pull = self._pull(routed) * self._price
        pull[list(_taken(beside))] *= TAKEN_PRICE
        if shape == Shape.REGION:
            mesh, needed = self._mesh, self._operands.holders_needed(shape, self._operands.partners(routed))
            members = np.bincount(mesh.src[self._usable[mesh.dst]], minlength=mesh.size)
            pull[1 + members < min(needed, MOST_HOLDERS)] *= CRAMPED_PRICE
        return [head for head in np.argsort(pull, kind="stable")[:HEADS_TRIED].tolist() if self._usable[head]]

    def _cell(
        self, shape: Shape, head: int, part: np.ndarray, beside: Sequence[Cell], spare_hops: int | None
    ) -> Cell:
        """With no `spare_hops` given, routes are simply the shortest. Sources that have no route to the head
        are left out, and go the slow way."""
        operands, mesh, sources = self._operands, self._mesh, (self._operands.partners(part), part)
        loads = np.zeros((mesh.size, 2), int)
        for side, members in enumerate(sources):
            loads[members, side] = operands.bits[side][members] + SIFTED_CLAIM_BITS
        cost = mesh.priced(self._price * np.where(loads.any(axis=1), 1, SILENT_RELAY_PRICE))
        distance, shortest = mesh.tree(head, np.where(self._usable[mesh.src], cost, np.inf))
        stored, routed = (tuple(members[np.isfinite(distance[members])].tolist()) for members in sources)
        parent = shortest.tolist()
        if spare_hops is not None and stored + routed:
            own = {source: tuple(loads[source].tolist()) for source in stored + routed}
            gathering = Gathering(mesh, parent, own, self._price, traffic_of(beside, mesh.size)[0])
            parent = gathering.improved(self._usable, spare_hops)
        toward_site = {hop: parent[hop] for source in stored + routed for hop in route(parent, source)[:-1]}
        holders = self._holders(
            shape, head, operands.holders_needed(shape, stored), _taken(beside), toward_site
        )
        timing = Timing(operands.round_ms, operands.size_ms, operands.advance_ms, 0, 0)
        return operands.priced(
            Cell(shape, operands.joins, operands.sides, timing, (stored, routed), holders, toward_site)
        )

    def _holders(
        self, shape: Shape, head: int, needed: int, taken: set[int], toward_site: dict[int, int]
    ) -> tuple[int, ...]:
        """A path heads for the base. Both shapes prefer nodes that have no other work."""
        mesh, holders, relays = self._mesh, [head], set(toward_site.values())
        while shape != Shape.CENTROID and len(holders) < min(max(needed, FEWEST_HOLDERS), MOST_HOLDERS):
            last = holders[-1] if shape == Shape.PATH else head
            tries = self._price * mesh.distances[last] + mesh.distances[BASE] / 2
            choices = [
                (node in taken, node in relays, tries[node], node)
                for node in mesh.neighbours[last]
                if self._usable[node] and node not in holders
            ]
            if not choices:
                break
            holders.append(min(choices)[-1])
        return tuple(holders)
