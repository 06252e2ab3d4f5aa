"""The two operands of a group of queries, and what a cell of them costs in time, memory and energy.

Queries over the same tables and windows form a group and share cells, so a reading travels to a site
once however many of them want it. The operand that takes fewer bits is the stored one.
"""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field, replace

import numpy as np

from meshjoin.deployment import BASE, Table
from meshjoin.node.pools import Budget
from meshjoin.node.site import MARKS_WAIT_MS, batch_bytes
from meshjoin.planner.demand import Demand, Sizes
from meshjoin.planner.energy import QUIET_BITS, Traffic, frame_bits, full_bits, link_cost, spread_mj, tree_mj
from meshjoin.planner.mesh import NO_PARENT, Mesh
from meshjoin.planner.rounds import air_bits_per_s
from meshjoin.planner.strategy import Shape
from meshjoin.planner.waves import air_ms, wave_ms
from meshjoin.query.join import Join
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.duty import Timing

PACKET_IN_BITS = 250  # the fixed cost of one more packet, as the bits that would cost as much
SIFTED_CLAIM_BITS = 5  # sources that arrive together are seldom a run of slots
BRANCHES_PER_PACKET = 4  # a hub broadcasts routed batches as they come, so each few branches make a packet
SCATTERED_COST = 1.5  # readings picked out of a series take this many times their share of its bits
SLOT_BYTES = 2
STATICS_BYTES = 6  # a position, and one more column
SLOW_WAVE = 1.1  # times what was expected: a cell must be in time in nearly every round
STALL_FRAMES = 5  # for a train that waits to have its gaps filled
REASSEMBLY_FILLS = 1.5  # not all of an operand's packets are partly received at the same moment
FETCH_SHARE = 0.25  # of the deadline
REMINDERS = 2  # that a hub may have to send before every member has answered


@dataclass(frozen=True)
class Cell:
    """Stations are named by index. The costs are for an average round, and no part of its identity."""

    shape: Shape
    joins: tuple[Join, ...]
    stored_sides: tuple[int, ...]  # for each query, which of its sides is stored
    timing: Timing
    sources: tuple[tuple[int, ...], tuple[int, ...]]  # stored, routed
    holders: tuple[int, ...]  # the site, from the node where it starts
    toward_site: dict[int, int]
    inside_mj: np.ndarray = field(compare=False, repr=False, default_factory=lambda: np.zeros(1))
    air_ms: np.ndarray = field(compare=False, repr=False, default_factory=lambda: np.zeros((2, 1)))  # by side
    outbound_bits: float = field(compare=False, default=0)  # from its last holder to the base
    overflows: bool = field(compare=False, default=False)

    @property
    def firings(self) -> float:
        """The share of its rounds that end a window."""
        return min(1.0, self.timing.round_ms / self.timing.advance_ms)

    def serves(self, join: Join) -> bool:
        """Whether it has any pair of this query. A cell is cut for a whole group, so it may have none."""
        if join not in self.joins:
            return False
        routed = (join.right, join.left)[self.stored_sides[self.joins.index(join)]]
        return bool(np.isin(self.sources[1], routed).any())


def traffic_of(cells: Sequence[Cell], stations: int) -> tuple[np.ndarray, Traffic]:
    """By station: what a round of these cells costs up to their sites, and what then goes to the base."""
    inside_mj, bits, packets = np.zeros((3, stations))
    for cell in cells:
        inside_mj += cell.inside_mj
        last = cell.holders[-1 if cell.shape == Shape.PATH else 0]
        bits[last] += cell.outbound_bits
        packets[last] += cell.timing.round_ms / cell.timing.advance_ms
    return inside_mj, Traffic(bits, np.minimum(packets, 1))


def round_mj(mesh: Mesh, cells: Sequence[Cell], at_base: Traffic | None = None) -> np.ndarray:
    inside_mj, sifted = traffic_of(cells, mesh.size)
    return spread_mj(mesh, Traffic(*np.add(sifted, at_base)) if at_base else sifted, inside_mj)


def group_key(join: Join, round_ms: int) -> tuple[tuple[str, ...], int, int]:
    """Tables, window size and advance. Windows that tile a round are all served by one firing."""
    query, tables = join.query, tuple(sorted(join.query.tables))
    if query.size_ms == query.advance_ms and round_ms % query.size_ms == 0:
        return tables, round_ms, round_ms
    return tables, query.size_ms, query.advance_ms


def grouped(demands: Sequence[Demand], round_ms: int) -> list[list[Demand]]:
    groups: dict[object, list[Demand]] = {}
    for demand in demands:
        if len(demand.join.left):
            groups.setdefault(group_key(demand.join, round_ms), []).append(demand)
    return list(groups.values())


def _held_bytes(table: Table, sizes: Sizes, span_ms: int) -> np.ndarray:
    """By station. Until a source's pace has been measured, there is room for its declared burst."""
    readings = np.ceil(np.nan_to_num(sizes.pace, nan=table.burst) * span_ms / table.period_ms - 0.01)
    return np.array([batch_bytes(int(count), len(table.columns)) for count in readings])


class Operands:
    """`bits[side]` and `match_bits` are by station, for one firing. Side 0 is the stored operand."""

    def __init__(
        self, mesh: Mesh, group: Sequence[Demand], round_ms: int, sides: tuple[int, ...] | None = None
    ) -> None:
        self.mesh, self.round_ms = mesh, round_ms
        self.joins = tuple(demand.join for demand in group)
        _, self.size_ms, self.advance_ms = group_key(group[0].join, round_ms)
        settings, sizes = mesh.deployment.settings, group[0].sizes
        span_ms = self.size_ms + max(0, round_ms - self.advance_ms)
        self._batch_bits = sizes.scaled(full_bits(mesh.deployment, span_ms)) + sizes.fresh_bits
        self.sides = sides or self._smaller_sides(group)
        sided = list(zip(group, self.sides, strict=True))
        self.bits = [self._passing_bits(group, [side ^ flip for side in self.sides]) for flip in (0, 1)]
        matches = np.maximum.reduce([demand.matches for demand in group])
        self.match_bits = np.minimum(SCATTERED_COST * matches, 1) * self._batch_bits
        ends = [(d.join.left, d.join.right)[:: 1 - 2 * side] for d, side in sided]
        pairs = np.unique(np.concatenate([stored * mesh.size + routed for stored, routed in ends]))
        self._stored, self.routed = np.divmod(pairs, mesh.size)
        self._batch_bytes, self._routed_bytes = (
            _held_bytes(settings.tables[self.joins[0].query.tables[self.sides[0] ^ flip]], sizes, span_ms)
            for flip in (0, 1)
        )
        budget = Budget.of(settings.hardware.ram_bytes)
        self._share_bytes, self._intake_bits = (
            budget.tuples_bytes,
            8 * REASSEMBLY_FILLS * budget.reassembly_bytes,
        )

    def partners(self, routed: np.ndarray) -> np.ndarray:
        return np.unique(self._stored[np.isin(self.routed, routed)])

    def roster_bytes(self, routed: np.ndarray) -> int:
        """To list a cell's sources in a duty. Their static columns matter only if some do not pair."""
        stored = self.partners(routed)
        all_pair = np.isin(self.routed, routed).sum() == len(stored) * len(routed)
        return (len(stored) + len(routed)) * (SLOT_BYTES + (0 if all_pair else STATICS_BYTES))

    def holders_needed(self, shape: Shape, stored: Collection[int]) -> int:
        """Batches are not split, and the hub of a region keeps half its room for probing."""
        sizes_bytes = self._batch_bytes[list(stored)]
        largest_bytes = int(sizes_bytes.max(initial=1))
        per_node = max(1, self._share_bytes // largest_bytes)
        lost_at_hub = math.ceil(per_node / 2) if shape == Shape.REGION else 0
        return max(1, math.ceil((sizes_bytes.sum() / largest_bytes + lost_at_hub) / per_node))

    def needed_ms(self, cell: Cell, among: Sequence[Cell]) -> tuple[float, float]:
        """For each operand to arrive and cross the site, if all of it passes its predicates. The cell is
        one of those `among`, which all use the air at once."""
        busy_ms = np.sum([other.air_ms for other in among], axis=0)
        mesh, parent, settings = self.mesh, self._inbound_tree(cell), self.mesh.deployment.settings
        cadence, per_frame = Cadence.of(settings), frame_bits(settings.radio)
        crossings = 1 if cell.shape == Shape.REGION else len(cell.holders) - 1
        store_ms, route_ms = (
            STALL_FRAMES * cadence.frame_ms
            + SLOW_WAVE * wave_ms(mesh, parent, bits, busy_ms[side])
            + crossings * cadence.frame_ms * (2 + bits.sum() / per_frame / 2)
            for side, bits in enumerate(self._whole_bits(cell))
        )
        return store_ms, route_ms + self._is_dealt(cell) * REMINDERS * 2 * MARKS_WAIT_MS

    def fetch_ms(self) -> float:
        """To bring every source's readings to the base, as it must if the sites fail."""
        sources = np.logical_or.reduce([join.sources for join in self.joins])
        return wave_ms(self.mesh, self.mesh.tree(BASE, self.mesh.tries)[1], sources * self._batch_bits)

    def hoards(self, cell: Cell) -> bool:
        """A site takes a long window all at once, at its end. If the site then fails, the base must be
        able to fetch the whole cell before the deadline, even at the declared burst."""
        deployment, members = self.mesh.deployment, list({*cell.sources[0], *cell.sources[1]})
        settings = deployment.settings
        bursts = [settings.tables[deployment.stations[source].kind].burst for source in members]
        bits = np.maximum(
            full_bits(deployment, self.size_ms)[members] * bursts, self._batch_bits[members]
        ).sum()
        fetch_ms = 1000 * bits / air_bits_per_s(settings.radio)
        return self.size_ms > settings.deadline_ms and fetch_ms > FETCH_SHARE * settings.deadline_ms

    def swamps(self, cell: Cell) -> bool:
        """An operand comes all at once, from several sides, and has to be put together at the head.
        A hub must also keep each routed batch until its members have probed it."""
        if (
            max(bits[list(members)].sum() for bits, members in zip(self.bits, cell.sources, strict=True))
            > self._intake_bits
        ):
            return True
        return (
            self._is_dealt(cell) and self._routed_bytes[list(cell.sources[1])].sum() > self._share_bytes / 2
        )

    def priced(self, cell: Cell) -> Cell:
        """What fits nowhere goes to the base unjoined, and then so does all of the routed operand."""
        mesh, parent, head = self.mesh, self._inbound_tree(cell), cell.holders[0]
        stored, routed = (list(members) for members in cell.sources)
        inside_mj = np.zeros(mesh.size)
        for bits, members in zip(self.bits, (stored, routed), strict=True):
            speaks = np.bincount(members, minlength=mesh.size)
            inside_mj += tree_mj(
                mesh, parent, Traffic(speaks * (bits + 3 * QUIET_BITS), speaks), is_round=False
            )
        needed = self.holders_needed(cell.shape, stored)
        if cell.shape == Shape.PATH:
            inside_mj += self._walk_mj(cell, needed)
        elif cell.shape == Shape.REGION and needed > 1:
            inside_mj += self._broadcast_mj(cell, needed, 1 + (parent == head).sum() / BRANCHES_PER_PACKET)
        bits = self.match_bits[stored + routed].sum()
        if overflows := needed > len(cell.holders):
            bits = self.bits[1][routed].sum() + self.bits[0][stored].sum() * (1 - len(cell.holders) / needed)
        bits += SIFTED_CLAIM_BITS * len(stored + routed) + PACKET_IN_BITS * (
            min(needed, len(cell.holders)) - 1
        )
        busy_ms = np.array([air_ms(mesh, parent, whole) for whole in self._whole_bits(cell)])
        return replace(
            cell,
            inside_mj=cell.firings * inside_mj,
            air_ms=busy_ms,
            outbound_bits=cell.firings * bits,
            overflows=overflows,
        )

    def _whole_bits(self, cell: Cell) -> list[np.ndarray]:
        return [np.bincount(members, minlength=self.mesh.size) * self._batch_bits for members in cell.sources]

    def _is_dealt(self, cell: Cell) -> bool:
        return cell.shape == Shape.REGION and self.holders_needed(cell.shape, cell.sources[0]) > 1

    def _passing_bits(self, group: Sequence[Demand], sides: Sequence[int]) -> np.ndarray:
        passes = np.maximum.reduce([d.passes[side] for d, side in zip(group, sides, strict=True)])
        return passes * self._batch_bits

    def _smaller_sides(self, group: Sequence[Demand]) -> tuple[int, ...]:
        """Which side of each query is stored. It is the same table for all of them."""
        tables = group[0].join.query.tables
        options = [tuple(int(d.join.query.tables != tables) ^ flip for d in group) for flip in (0, 1)]

        def size(sides: tuple[int, ...]) -> tuple[float, int]:
            members = [(d.join.left, d.join.right)[side] for d, side in zip(group, sides, strict=True)]
            return float(self._passing_bits(group, sides).sum()), len(np.unique(np.concatenate(members)))

        return min(options, key=size)

    def _inbound_tree(self, cell: Cell) -> np.ndarray:
        parent = np.full(self.mesh.size, NO_PARENT)
        parent[list(cell.toward_site)] = list(cell.toward_site.values())
        return parent

    def _walk_mj(self, cell: Cell, needed: int) -> np.ndarray:
        """The routed operand visits every holder, and the stored one thins out along the way."""
        stored_bits, routed_bits = (self.bits[side][list(cell.sources[side])].sum() for side in (0, 1))
        left_over = np.maximum(0, 1 - np.arange(1, len(cell.holders)) / needed)
        bits = routed_bits + stored_bits * left_over + PACKET_IN_BITS * (1 + (left_over > 0))
        return self._hops_mj(cell.holders[:-1], cell.holders[1:], bits)

    def _broadcast_mj(self, cell: Cell, needed: int, packets: float) -> np.ndarray:
        """Every neighbour of the hub pays to hear the routed operand. A member that misses one frame
        of a packet misses it all, so about half is sent to each member again."""
        mesh, hub, members = self.mesh, cell.holders[0], cell.holders[1:needed]
        radio, hubs = mesh.deployment.settings.radio, [hub] * len(members)
        stored_bits, routed_bits = (self.bits[side][list(cell.sources[side])].sum() for side in (0, 1))
        marks_bits = 2 * PACKET_IN_BITS * packets
        spent_mj = self._hops_mj(hubs, members, stored_bits / needed + routed_bits / 2 + marks_bits / 2)
        spent_mj += self._hops_mj(members, hubs, marks_bits)
        awake_s = (routed_bits / frame_bits(radio) + packets) * radio.awake_s(radio.payload_bytes)
        spent_mj[mesh.neighbours[hub]] += awake_s * radio.rx_mw
        spent_mj[hub] += awake_s * radio.tx_mw
        return spent_mj

    def _hops_mj(self, src: Sequence[int], dst: Sequence[int], bits: np.ndarray | float) -> np.ndarray:
        mesh, one, other = self.mesh, np.array(src, int), np.array(dst, int)
        radio = mesh.deployment.settings.radio
        cost = link_cost(radio, mesh.quality[one, other], mesh.quality[other, one])
        frames = bits / (frame_bits(radio) + PACKET_IN_BITS)
        sent_mj = np.bincount(one, frames * cost.send_frame + bits * cost.send_bit, mesh.size)
        return sent_mj + np.bincount(other, frames * cost.hear_frame + bits * cost.hear_bit, mesh.size)
