"""What some queries would cost each node, over a season like the past one, without laying a tree for them.

Each snapshot of history is taken for one round, and priced as `tree` prices a link. The planner moves its
paths as nodes wear, so a season is spent on many trees. They are stood in for by a mixture of shortest-path
trees, each of which avoids the nodes that those before it have strained (the Frank-Wolfe method). Such
trees do not pass through partners as laid ones do, so how far a tuple is held is estimated from the
distance to its partners.
"""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array

from meshjoin.node.collection import LARGEST_BATCH_FRAMES
from meshjoin.planner.digest_sizes import digest_bits, fresh_result_bits, slices_bits
from meshjoin.planner.energy import WAVE_BITS, burst_tries, days_left, frame_bits, link_cost
from meshjoin.planner.load import leads_of
from meshjoin.planner.mesh import NO_PARENT, Mesh, depths, sums_to_root
from meshjoin.planner.season import Profile, by_snapshot, stretched
from meshjoin.planner.sizes import Sizes
from meshjoin.planner.stations import batteries_j
from meshjoin.planner.sums import sums_of
from meshjoin.planner.ways import BlockKey, Placement, is_seldom
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Block
from meshjoin.wire.digest_code import REMEMBERED_ROUNDS
from meshjoin.wire.plan import Mode

SAMPLED_ROUNDS = 24  # that stand for the season
WET_SHARE = 0.1
WORST_WEATHER = 0.99  # the quantile of the season for which there must be air time
STRAYING_SHARE = 0.5  # of the sources that history shows quiet in that weather, but that send all the same
MIXED_TREES = 12
SPARING = 12.0  # how many times dearer the most strained node is made than an idle one, for the next tree
HOP_RANGES = 0.7  # the ground that a hop covers, in radio ranges


@dataclass(frozen=True)
class Traffic:
    """What the sources put into some rounds. Arrays are by [station, round]."""

    round_ms: int
    speaks: np.ndarray  # in what share of such rounds
    shipped_bits: np.ndarray  # that go all the way to the base
    held_bits: np.ndarray  # of a tuple that is held until it has met its partners
    held_hops: np.ndarray
    groups: csr_array  # by [station, group]: the sources of one partial aggregate
    group_bits: np.ndarray  # by [group, round]

    def usual(self) -> "Traffic":
        """A few rounds, evenly spread from the calmest to the busiest."""
        return self._at((np.arange(SAMPLED_ROUNDS) + 0.5) / SAMPLED_ROUNDS)

    def wet(self) -> "Traffic":
        """The same, of the busiest part of the season."""
        return self._at(1 - WET_SHARE * (np.arange(SAMPLED_ROUNDS) + 0.5) / SAMPLED_ROUNDS)

    def worst(self) -> "Traffic":
        """A snapshot shows one reading of a source. A round holds many, and any may stray and match."""
        round_ = self._at(np.array([WORST_WEATHER]))
        strayed_bits = STRAYING_SHARE * self.shipped_bits.max(axis=1, keepdims=True)
        shipped_bits = np.maximum(round_.shipped_bits, strayed_bits)
        return replace(round_, shipped_bits=shipped_bits, speaks=np.sign(round_.speaks + shipped_bits))

    def _at(self, quantiles: np.ndarray) -> "Traffic":
        ranked = np.argsort((self.shipped_bits + self.held_bits + self.speaks).sum(axis=0), kind="stable")
        chosen = ranked[(quantiles * len(ranked)).astype(int)]
        names = ("speaks", "shipped_bits", "held_bits", "held_hops", "group_bits")
        return replace(self, **{name: getattr(self, name).take(chosen, axis=1) for name in names})


class Cost(NamedTuple):
    """By index, in the mean round."""

    energy_mj: np.ndarray
    air_ms: np.ndarray  # for which its own frames, its children's and its parent's keep each other waiting
    wave_ms: float  # from the farthest source, as each node waits for its children


class Senders(NamedTuple):
    """Who sends what, by [round, station]. There is a round for each snapshot of history."""

    round_ms: int
    speaks: np.ndarray
    shipped: np.ndarray  # its readings go to the base
    summarised: np.ndarray  # it has a part in flags or totals
    held_hops: np.ndarray
    has_tuple: np.ndarray
    digest_bits: list[np.ndarray]  # in the mean round, and in one in which every window ends
    slice_bits: list[np.ndarray]  # likewise, with the results that are sent in full

    def traffic(self, sizes: Sizes) -> Traffic:
        round_ms, speaks, shipped, summarised, held_hops, has_tuple, digest_bits, slice_bits = self
        series_bits, row_bits, groups, group_bits, unjoined_share, is_due = sizes
        held_bits, shipped_bits = digest_bits[int(is_due)].copy("K"), shipped * series_bits
        np.add(held_bits, series_bits, out=held_bits, where=has_tuple & ~shipped)
        np.add(shipped_bits, row_bits, out=shipped_bits, where=summarised)
        shipped_bits += unjoined_share * held_bits
        shipped_bits += slice_bits[int(is_due)]
        group_bits = (groups.T @ summarised.T > 0) * group_bits[:, None]
        held_bits *= 1 - unjoined_share
        return Traffic(round_ms, speaks.T, shipped_bits.T, held_bits.T, held_hops.T, groups, group_bits)


def senders_of(
    workload: Workload,
    placed: Mapping[BlockKey, Placement],
    round_ms: int,
    profile_of: Callable[[Block], Profile],
) -> Senders:
    deployment, placements = workload.deployment, list(dict.fromkeys(placed.values()))
    size, hop_m = len(deployment.stations), HOP_RANGES * deployment.settings.radio.range_m
    length = max((len(profile_of(each.block).sends) for each in placements), default=1)
    shipped, summarised, has_tuple = (by_snapshot(length, size) for _ in range(3))
    bits, slice_bits = ([by_snapshot(length, size, float) for _ in range(2)] for _ in range(2))
    speaks, held_hops = by_snapshot(length, size, np.float32), by_snapshot(length, size, np.uint8)
    leads = leads_of(workload, placed)  # a follower that another query keeps awake serves them all
    terms = [(each, leads[workload.join(each.block).indexes].tobytes()) for each in placements]
    sums = sums_of(workload, profile_of == workload.profile, round_ms, length)
    totals = speaks, shipped, summarised, has_tuple, held_hops, *bits, *slice_bits
    for each in placements[sums.resume(terms, totals) :]:
        at, profile = workload.join(each.block).indexes, profile_of(each.block)
        awake = [
            profile.woken[side] | (profile.members[side] & (leads[at] | is_seldom(each, round_ms)))
            for side in (0, 1)
        ]
        passing = [stretched(profile.passes[side] & awake[side], length) for side in (0, 1)]
        passes = passing[0] | passing[1]
        # A long pane of one table, or a window that is seldom due, is spoken of only as it ends.
        rounds = (
            max(each.hop_ms // round_ms, 1) if len(each.block.tables) == 1 or is_seldom(each, round_ms) else 1
        )
        share = stretched(awake[0] | awake[1], length) * np.float32(1 / rounds)
        speaks[:, at] = np.maximum(speaks[:, at], share)
        if each.mode >= Mode.FLAGS:
            summarised[:, at] |= stretched(profile.sends, length)
        elif each.is_unfiltered:
            shipped[:, at] = True
        else:
            shipped[:, at] |= passes if each.mode == Mode.FILTER else stretched(profile.sends, length)
        if each.mode >= Mode.MATCHES and len(each.block.tables) == 2:
            hops = np.ceil(workload.farthest_m(each.block) / hop_m).clip(1, 255).astype(np.uint8)
            held_hops[:, at] = np.maximum(held_hops[:, at], passes * hops)
            has_tuple[:, at] |= passes & (not each.advance_ms)
        if hop_rounds := each.advance_ms / round_ms:
            left, right = (
                passing[side] * digest_bits(workload, each.block, side, each.window_ms, hop_rounds)
                for side in (0, 1)
            )
            larger = np.maximum(left, right, out=left)
            for total, windows in zip(bits, (1 / hop_rounds, np.ceil(1 / hop_rounds)), strict=True):
                total[:, at] += windows * larger
        if hop_rounds > REMEMBERED_ROUNDS:
            fresh = stretched(fresh_result_bits(profile), length) * passes
            for total, windows in zip(slice_bits, (1 / hop_rounds, 1), strict=True):
                total[:, at] += windows * fresh
        if each.slice_ms:
            sliced = stretched(slices_bits(workload, profile, each.slice_ms, round_ms), length) * passes
            for total, times in zip(slice_bits, (1, max(each.slice_ms / round_ms, 1)), strict=True):
                total[:, at] += times * sliced
    sums.keep(terms, totals)
    return Senders(round_ms, speaks, shipped, summarised, held_hops, has_tuple, bits, slice_bits)


def cost_on(mesh: Mesh, parent: np.ndarray, traffic: Traffic, is_bursty: bool = False) -> Cost:
    radio, nodes = mesh.deployment.settings.radio, np.flatnonzero(parent != NO_PARENT)
    children = csr_array((np.ones(len(nodes)), (parent[nodes], nodes)), shape=(mesh.size, mesh.size))
    subtrees, bits = _subtrees(parent), np.zeros(traffic.held_bits.shape)
    for hop in reversed(range(min(int(traffic.held_hops.max()), depths(parent).max()))):
        bits = children @ bits + traffic.held_bits * (traffic.held_hops > hop)
    speaks = np.zeros(bits.shape)
    for share in np.unique(traffic.speaks[traffic.speaks > 0]):  # as often as any source below
        speaks[subtrees @ (traffic.speaks == share) > 0] = share
    bits += subtrees @ traffic.shipped_bits + (subtrees @ traffic.groups).sign() @ traffic.group_bits
    bits += speaks * WAVE_BITS
    frames = np.maximum(bits / frame_bits(radio) + 0.4 * speaks, speaks).mean(axis=1)
    bits = bits.mean(axis=1)
    ways = mesh.both_ways(nodes, parent[nodes])
    link = np.zeros((4, mesh.size))
    link[:, nodes] = link_cost(radio, *np.maximum(ways.round(2), 0.01).astype(float).T)
    send_mj, hear_mj = frames * link[0] + bits * link[1], frames * link[2] + bits * link[3]
    if is_bursty:
        burst_s = speaks[nodes].mean(axis=1) * burst_tries(*ways.T) * radio.awake_s(0)
        send_mj[nodes] += burst_s * radio.tx_mw
        hear_mj[nodes] += burst_s * radio.rx_mw
    # Both ends pay while the link is on the air, one at the sender's power and one at the receiver's.
    link_ms = 1000 * (send_mj + hear_mj) / (radio.tx_mw + radio.rx_mw)
    energy_mj = send_mj + children @ hear_mj
    energy_mj[mesh.deployment.gateways] = 0
    # A batch that outgrows a node goes on in parts, which do not wait for each other.
    longest_ms = LARGEST_BATCH_FRAMES * radio.airtime_us(radio.frame_bytes) / 1000
    hop_ms = np.minimum(link_ms, longest_ms) + radio.hop_wait_ms * speaks.mean(axis=1)
    air_ms = link_ms + children @ link_ms + children.T @ link_ms
    return Cost(energy_mj, air_ms, float(sums_to_root(parent, hop_ms).max()))


def mixtures(
    mesh: Mesh, traffic: Traffic, used_j: np.ndarray | float = 0.0, is_bursty: bool = False
) -> Iterator[Cost]:
    """The cost on one tree, then on two in turn, and so on. Each is one that the planner could have."""
    deployment = mesh.deployment
    battery_j = batteries_j(deployment)
    battery_j = np.where(used_j < battery_j, battery_j - used_j, battery_j)
    idle_mj = deployment.settings.resting_mw * traffic.round_ms / 1000
    yield (mixed := cost_on(mesh, np.array(mesh.shortest), traffic, is_bursty))
    for trees in range(2, MIXED_TREES + 1):
        strain = ((mixed.energy_mj + idle_mj) / battery_j)[deployment.on_battery]
        heat = (strain - strain.min()) / max(np.ptp(strain), 1e-12)
        price = np.zeros(mesh.size)
        price[deployment.on_battery] = 1 + SPARING * heat**3
        parent = mesh.forest(mesh.priced(price))[1]
        cost = cost_on(mesh, parent, traffic, is_bursty)
        mixed = Cost(*(mean + (new - mean) / trees for mean, new in zip(mixed, cost, strict=True)))  # type: ignore[operator,arg-type]
        yield mixed


def season_days(mesh: Mesh, energy_mj: np.ndarray, round_ms: int) -> np.ndarray:
    """By index, if every round cost this much."""
    return days_left(mesh.deployment, energy_mj / round_ms * 1000)


def spread_mj(mesh: Mesh, traffic: Traffic) -> np.ndarray:
    """By index, on the mixture on which the first battery lasts longest."""
    spent = (cost.energy_mj for cost in mixtures(mesh, traffic))
    return max(spent, key=lambda energy_mj: season_days(mesh, energy_mj, traffic.round_ms).min())


def _subtrees(parent: np.ndarray) -> csr_array:
    """Entry [a, b] is 1 if what b sends crosses the link above a."""
    below = above = np.flatnonzero(parent != NO_PARENT)
    rows, columns = [above], [below]
    while len(below):
        goes_on = parent[parent[above]] != NO_PARENT
        below, above = below[goes_on], parent[above[goes_on]]
        rows.append(above)
        columns.append(below)
    entries = np.concatenate(rows), np.concatenate(columns)
    return csr_array((np.ones(len(entries[0])), entries), shape=(len(parent), len(parent)))
