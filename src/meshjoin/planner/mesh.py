"""The radio graph as the base believes it to be, with stations named by their index.

Sixteen beacons give a noisy figure for one link, so each figure is pulled toward the mean of links
of about the same length, by as much as their spread is explained by chance. Where nobody has
reported, the map stands in: such a link is a last resort, and trying it shows whether it is there.
"""

from collections.abc import Mapping, Sequence
from copy import copy
from functools import cached_property, lru_cache
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_matrix
from scipy.sparse.csgraph import breadth_first_order, connected_components, dijkstra
from scipy.spatial import KDTree

from meshjoin.deployment import BASE, Deployment
from meshjoin.memo import kept_with_first
from meshjoin.net.discovery import MOST_LISTED
from meshjoin.net.pools import Budget
from meshjoin.planner.energy import LinkCost
from meshjoin.planner.interruptions import were_interrupted
from meshjoin.planner.quality import Quality
from meshjoin.planner.stations import coordinates
from meshjoin.wire.messages import QUALITY_STEPS, Hello

WEAK = 0.2  # the quality given to a link that only one end, or only the map, speaks for
SOLICITED_TRUST = 0.85  # a few answers flatter a link
EDGE_DOUBT = 0.4  # of its quality, that a guess takes from a link at the full range. Real ones fade there
CAUTION = 1.0  # standard errors
LENGTH_BINS = 8
GOOD_QUANTILE, SOUND_SHARE = 0.9, 0.8  # of links, that no fault has spoilt; of their quality, that is sound
UNLISTED = 1 / 4  # a hello leaves out whoever was heard no better than this
ALIKE_DOUBT = (
    1.3  # some two standard errors, for one link. A lossy link then seldom passes for an interruption
)
FREAK_LINKS = 6  # on which a node at ground level may be heard beyond its range
NO_PARENT = -1


class Mesh:
    """`quality[a, b]` is the share of a's frames that b hears. Links are used both ways or not at all.

    The `roots` are the gateways that work, by default all. A route to any of them is a route to the base."""

    def __init__(self, deployment: Deployment, quality: Quality, roots: Sequence[int] = ()) -> None:
        self.deployment = deployment
        self.roots = list(roots or deployment.present_gateways)
        self.size = quality.size
        self.quality = quality
        self.src, self.dst, self.back, self.row_starts = _ends(
            self.size, quality.links.astype(int, copy=False).tobytes()
        )
        self.tries = 1 / (quality.shares * np.append(quality.shares, np.float32(0))[self.back]).astype(float)
        self._usable: dict[float, list[list[int]]] = {}

    @classmethod
    def mapped(cls, deployment: Deployment) -> "Mesh":
        """From the map and the data sheet alone, for judging queries before anything has been measured."""
        size, near = len(deployment.stations), _in_range(deployment)
        return cls(
            deployment, Quality.of(size, near, _on_the_data_sheet(deployment) * (near // size != near % size))
        )

    @classmethod
    def surveyed(cls, deployment: Deployment, hellos: Mapping[int, Hello], guesses: bool = False) -> "Mesh":
        """`hellos` is by index. If it `guesses`, those that are lacking are no bad sign: a link is
        as good as one of its ends has said, or else as the map suggests."""
        size, (links, src, dst, back, heard, in_range, counted) = (
            len(deployment.stations),
            _counts(deployment, hellos),
        )
        solicited = (np.bincount(np.fromiter(hellos, int), minlength=size) > 0) & ~counted
        measured = np.flatnonzero((heard > 0) & counted[dst])
        heard[measured] = _shrink(heard[measured], _lengths_m(deployment, links.tobytes())[measured])
        # An answer to a solicitation has crossed the link both ways. A count says nothing of the way back.
        answered, is_heard = heard * solicited[dst] * SOLICITED_TRUST, heard > 0
        is_counted = is_heard & is_heard[back] & counted[src] & counted[dst]
        quality = np.where(is_counted, heard, np.maximum(answered, answered[back]))
        most = Budget.of(deployment.settings.hardware.ram_bytes).neighbours
        is_crowded = np.bincount(dst[in_range], minlength=size) > most
        unknown = ~counted | is_crowded | (np.bincount(dst[is_heard], minlength=size) >= MOST_LISTED)
        on_map = in_range & (unknown[src] | unknown[dst])
        if deployment.settings.in_crowd:  # its hellos list few of its links, and every hop in it takes a turn
            is_unlisted = on_map & (quality == 0) & counted[src] & counted[dst]
            quality[is_unlisted] = SOLICITED_TRUST * _on_the_data_sheet(deployment)
        if guesses:
            is_silent = ~counted & ~solicited
            reach = _lengths_m(deployment, links.tobytes()) / deployment.settings.radio.range_m
            by_map = _on_the_data_sheet(deployment) * (1 - EDGE_DOUBT * reach**4)
            by_map *= unknown[src] & unknown[dst]  # or one of its ends would have listed it
            said = SOLICITED_TRUST * np.maximum(heard, heard[back])
            is_guessed = in_range & (quality == 0) & (is_silent[src] | is_silent[dst])
            quality = np.where(is_guessed, np.where(said > 0, said, by_map), quality)
        is_unheard = (heard == 0) & ~unknown[dst]  # as a mast is, by those that only hear it
        is_one_way = (is_unheard | is_unheard[back]) & ~in_range & (quality == 0)
        linked = (is_heard | is_heard[back] | on_map) & (src != dst)
        is_far = ~in_range & (quality == 0)
        far_listeners = np.bincount(src[is_far & is_heard], minlength=size)
        is_mast = far_listeners > np.clip(len(hellos) // 2, FREAK_LINKS, MOST_LISTED)
        linked &= ~(is_far & (is_mast[src] | is_mast[dst]))  # a reply to it would silence the whole mesh
        quality = linked * np.maximum(quality, np.where(is_one_way, WEAK / 2, WEAK))
        return cls(deployment, Quality.of(size, links, quality.astype(np.float32)))

    @classmethod
    def at_best(cls, deployment: Deployment, hellos: Mapping[int, Hello]) -> "Mesh":
        """The survey, less what a passing fault could explain. Sleep, a pause or a partition thins the counts
        between some stations and all the rest. So a link that was heard is as good as the mesh's good ones,
        and one that was not is missing only if sound links join its ends by another way."""
        counts = _counts(deployment, hellos)
        heard, back, mapped = counts.heard, counts.back, cls.mapped(deployment).quality.at(counts.links)
        both_ways = (heard + heard[back]) / 2 * ((heard > 0) & (heard[back] > 0) & counts.is_counted)
        is_heard = both_ways > 0
        good = min(np.quantile(both_ways[is_heard], GOOD_QUANTILE) if is_heard.any() else 1, mapped.max())
        may_be_good = (mapped > 0) & (is_heard | counts.between_parts(both_ways > SOUND_SHARE * good))
        quality = cls.surveyed(deployment, hellos).uninterrupted(hellos).quality
        return cls(deployment, quality.at_least(Quality.of(quality.size, counts.links, good * may_be_good)))

    @property
    def is_mostly_thin(self) -> bool:
        """Whether most links deliver under half of what the data sheet says."""
        heard = self.quality.shares
        return 2 * int((heard < (1 - self.deployment.settings.radio.loss) / 2).sum()) > len(heard)

    def as_the_base_hears(self, hellos: Mapping[int, Hello]) -> "Mesh":
        """Of a base that missed the survey or has lost its counts: without those of its links that neither
        end lists. That is no proof, since either may have been asleep when the other asked."""
        counts = _counts(self.deployment, hellos)
        listed = counts.dst[(counts.src == BASE) & (counts.heard + counts.heard[counts.back] > 0)]
        far_end, is_its_own = self.src + self.dst, (self.src == BASE) | (self.dst == BASE)
        is_missing = is_its_own & ~np.isin(far_end, listed) & np.isin(far_end, list(hellos))
        if counts.counted[BASE] or not (len(listed) and is_missing.any()):
            return self
        return Mesh(self.deployment, self.quality.where(~is_missing), self.roots)

    def uninterrupted(self, hellos: Mapping[int, Hello], undercounted: Sequence[int] = ()) -> "Mesh":
        """With the data sheet's quality for the links whose counts show that the survey was interrupted.

        Those links are thin, and part the mesh. Loss strikes a link's two ways apart, so that their counts
        differ by chance. Sleep or a partition takes the same seconds from both, and leaves them alike.
        Where too few links are listed both ways for that, a station's own counts may show that it slept.

        The base's own links are too few to tell by, but it knows whom it has `undercounted`. And one that has
        lost its counts is taken to hear those that answered it as well as they once heard it."""
        links, src, dst, back, heard, _, counted = counts = _counts(self.deployment, hellos)
        mapped, both_ways = Mesh.mapped(self.deployment).quality.at(links), heard + heard[back]
        is_sound = both_ways > 2 * SOUND_SHARE * mapped.max()
        is_thin = (both_ways > 0) & counts.is_counted & counts.between_parts(is_sound)
        slept = _have_slept(self.deployment, counts)
        is_forgiven = is_thin & _are_alike(counts, is_thin) | (both_ways > 0) & (slept[src] | slept[dst])
        better, own = mapped * is_forgiven, np.flatnonzero(src == BASE)
        if not counted[BASE]:
            recalled = np.minimum(heard, mapped) * counted[dst] * (heard[back] > 0)
            better[own] = better[back[own]] = recalled[own]
        own = own[np.isin(dst[own], undercounted)]
        better[own] = better[back[own]] = mapped[own]
        if not better.any():
            return self
        return Mesh(self.deployment, self.quality.at_least(Quality.of(self.size, links, better)), self.roots)

    def with_shares(self, places: np.ndarray, shares: np.ndarray) -> "Mesh":
        """The same links, of which these have other qualities."""
        other, quality = (
            Mesh.__new__(Mesh),
            Quality(self.size, self.quality.links, self.quality.shares.copy()),
        )
        for name in (
            "deployment",
            "roots",
            "size",
            "src",
            "dst",
            "back",
            "row_starts",
            "_by_tries",
            "is_root",
        ):
            setattr(other, name, getattr(self, name))
        other.quality, other.tries, other._usable = quality, self.tries.copy(), {}
        quality.shares[places] = shares
        places = np.concatenate([places, self.back[places]])
        other.tries[places] = 1 / (quality.shares[places] * quality.shares[self.back[places]]).astype(float)
        return other

    def without(self, is_gone: np.ndarray) -> "Mesh | None":
        """None if another station would lose its way to the base."""
        stays = ~is_gone | self.is_root
        rest = Mesh(self.deployment, self.quality.where(stays[self.src] & stays[self.dst]), self.roots)
        is_cut_off = (np.array(rest.shortest) == NO_PARENT) & (np.array(self.shortest) != NO_PARENT)
        return None if (is_cut_off & stays).any() else rest

    def usable(self, most_etx: float) -> list[list[int]]:
        """By index: its neighbours over links that are no worse than this."""
        if most_etx not in self._usable:
            kept = self.tries <= most_etx
            starts, others = (
                np.searchsorted(self.src[kept], np.arange(self.size + 1)),
                self.dst[kept].tolist(),
            )
            self._usable[most_etx] = [others[first:last] for first, last in pairwise(starts.tolist())]
        return self._usable[most_etx]

    def link_index(self, src: int, dst: int) -> int | None:
        """Its place in `src`, `dst` and `tries`."""
        first, last = self.row_starts[src : src + 2]
        at = int(first + self.dst[first:last].searchsorted(dst))
        return at if at < last and self.dst[at] == dst else None

    def both_ways(self, src: np.ndarray, dst: np.ndarray) -> np.ndarray:
        """By [pair, way]: the quality there, and back. It is quickest if `src` ascends."""
        ways, quality = np.zeros((len(src), 2), self.quality.shares.dtype), self.quality
        if len(quality.links):
            at = quality.links[:-1].searchsorted(links := src * self.size + dst)
            ways = (
                quality.shares[np.column_stack([at, self.back[at]])] * (quality.links[at] == links)[:, None]
            )
        return ways

    def link_positions(self, ends: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Of those of these pairs of stations that have a link, each one way and then the other: its place,
        and which of the pairs it is."""
        sought, links = np.ravel(ends * self.size + ends[:, ::-1]), self.quality.links
        exist = np.flatnonzero(self.quality.at(sought))
        return links.searchsorted(sought[exist]), exist // 2

    def tree(self, root: int, cost: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Each station's distance from `root` and its next hop toward it. `cost` is by link, from
        the end nearer the root to the end farther away; an infinite one is not used."""
        graph = self.graph(cost)
        distance, parent = dijkstra(graph, indices=root, return_predecessors=True)
        return distance, np.where(np.isfinite(distance) & (parent >= 0), parent, NO_PARENT)

    def forest(self, cost: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """As `tree`, from whichever root is nearest."""
        if len(self.roots) == 1:
            return self.tree(self.roots[0], cost)
        graph = self.graph(cost)
        distance, parent, _ = dijkstra(graph, indices=self.roots, return_predecessors=True, min_only=True)
        return distance, np.where(np.isfinite(distance) & (parent >= 0), parent, NO_PARENT)

    def graph(self, cost: np.ndarray) -> csr_matrix:
        """To check and convert the indexes each time would take half as long as a search."""
        graph = copy(self._by_tries)
        graph.data = cost
        return graph

    @cached_property
    def _by_tries(self) -> csr_matrix:
        return csr_matrix((self.tries, self.dst, self.row_starts), shape=(self.size, self.size))

    @cached_property
    def is_root(self) -> np.ndarray:
        return np.isin(np.arange(self.size), self.roots)

    @property
    def others(self) -> list[int]:
        """The stations that need a parent."""
        return np.flatnonzero(~self.is_root).tolist()

    def areas(self, is_kept: np.ndarray) -> np.ndarray:
        """By index: a label that is shared by those which these links join. They are a mask, or places."""
        kept = np.flatnonzero(is_kept) if is_kept.dtype == bool else is_kept
        rows = np.ones(len(kept)), self.dst[kept], np.searchsorted(kept, self.row_starts)
        return connected_components(csr_matrix(rows, shape=(self.size, self.size)), directed=False)[1]

    def rooted(self, is_kept: np.ndarray) -> np.ndarray:
        """A mask of the stations to which these links lead from a root."""
        start = self.size  # a further one, with a link to each root. A link that is not kept leads back to it
        ends = np.append(np.where(is_kept, self.dst, start), self.roots).astype(np.int32)
        rows = np.ones(len(ends)), ends, np.append(self.row_starts, len(ends)).astype(np.int32)
        reached = breadth_first_order(csr_matrix(rows, shape=(start + 1, start + 1)), start, True, False)
        return np.bincount(reached)[:start] > 0

    def priced(self, price: np.ndarray) -> np.ndarray:
        """Link costs, when a joule at each station is worth `price`."""
        return self.tries * (price[self.src] + price[self.dst]) / 2

    @cached_property
    def link_costs(self) -> list[dict[int, LinkCost]]:
        """By sender and receiver: those that trees have needed so far. Each round has a new tree."""
        return [{} for _ in range(self.size)]

    @cached_property
    def shortest(self) -> list[int]:
        """By index: the next hop of its best route to the base."""
        return self.forest(self.tries)[1].tolist()

    @property
    def nearest_root(self) -> np.ndarray:
        """By index, or NO_PARENT."""
        return sums_to_root(np.array(self.shortest), self.is_root * np.arange(1, self.size + 1)) - 1

    @property
    def largest_district(self) -> int:
        """The most stations to which one root is the nearest, with all those that have no route."""
        astray, *sizes = np.bincount(self.nearest_root + 1).tolist()
        return astray + max(sizes)

    @cached_property
    def deepest(self) -> int:
        """The most hops on any station's best route to the base."""
        return int(depths(np.array(self.shortest)).max())


@kept_with_first()
def within_range(deployment: Deployment) -> csr_matrix:
    """By the map. Each station is of itself."""
    size, near = len(deployment.stations), _in_range(deployment)
    return csr_matrix((np.ones(len(near), bool), np.divmod(near, size)), shape=(size, size))


def route(parent: np.ndarray | list[int], index: int) -> list[int]:
    """From `station` to the root of a tree, both included."""
    hops = [index]
    while (index := int(parent[index])) != NO_PARENT:
        hops.append(index)
    return hops


def sums_to_root(parent: np.ndarray, own: np.ndarray) -> np.ndarray:
    """By index: the sum of `own` along its route, itself and the root included."""
    total, above = own.copy(), parent
    while own.dtype.kind == "i" and (more := above != NO_PARENT).any():  # in leaps, as no sum is rounded
        total += more * total[above]
        above = np.where(more, above[above], NO_PARENT)
    while (more := above != NO_PARENT).any():
        total += more * own[above]
        above = np.where(more, parent[above], NO_PARENT)
    return total


def depths(parent: np.ndarray) -> np.ndarray:
    """By index: hops to the root of its tree."""
    return sums_to_root(parent, np.ones(len(parent), int)) - 1


class _Counts(NamedTuple):
    """Of the links that a hello or the map speaks for, and their reverses. All but `counted` are by link."""

    links: np.ndarray
    src: np.ndarray
    dst: np.ndarray
    back: np.ndarray  # the place of its reverse
    heard: np.ndarray  # the share of its frames that the far end says it heard
    in_range: np.ndarray
    counted: np.ndarray  # by index: it was in the survey

    @property
    def is_counted(self) -> np.ndarray:
        return self.counted[self.src] & self.counted[self.dst]

    def between_parts(self, is_sound: np.ndarray) -> np.ndarray:
        """The links whose ends no sound ones join."""
        size, ends = len(self.counted), (self.src[is_sound], self.dst[is_sound])
        part = connected_components(csr_matrix((is_sound[is_sound], ends), shape=(size, size)))[1]
        return part[self.src] != part[self.dst]


@lru_cache(maxsize=4)
def _ends(size: int, links: bytes) -> tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray]:
    """By link: its two ends, and the place of its reverse or -1. By index: the place of its first link.
    Remembered, because qualities change far more often than which links there are."""
    ascending = np.frombuffer(links, int)
    src = ascending // size
    dst, back = ascending - src * size, np.empty(len(src), int)
    order = np.argsort(dst.astype(np.min_scalar_type(size)), kind="stable")
    sought = (dst * size + src)[order]
    if np.array_equal(sought, ascending):
        back = order
    else:
        found = ascending[:-1].searchsorted(sought)
        back[order] = np.where(ascending[found] == sought, found, -1)
    return src, dst, back, np.searchsorted(src, np.arange(size + 1))


def _counts(deployment: Deployment, hellos: Mapping[int, Hello]) -> _Counts:
    size, near, read = len(deployment.stations), _in_range(deployment), _read_hellos(deployment)
    counted, each_listed = np.zeros(size, bool), []
    for index, hello in hellos.items():
        if (known := read.get(index)) is None or known[0] is not hello:
            read[index] = known = hello, _listed(deployment, index, hello)
        each_listed.append(known[1])
    counted[[index for index, hello in hellos.items() if hello.surveyed]] = True
    listed, counts, place = np.frombuffer(b"".join(each_listed), int).reshape(-1, 3).T
    links, in_range = near, np.ones(len(near), bool)
    if len(far := listed[place < 0]):
        links = np.sort(np.concatenate([near, np.union1d(far, _reversed(far, size))]), kind="stable")
        place, in_range = links.searchsorted(listed), np.zeros(len(links), bool)
        in_range[links.searchsorted(near)] = True
    heard = np.zeros(len(links), np.float32)
    heard[place] = counts / QUALITY_STEPS
    return _Counts(links, *_ends(size, links.tobytes())[:3], heard, in_range, counted)


@kept_with_first()
def _read_hellos(deployment: Deployment) -> dict[int, tuple[Hello, bytes]]:
    """Each station's latest, as `_listed` has it. A new hello has all the others counted again."""
    return {}


def _listed(deployment: Deployment, index: int, hello: Hello) -> bytes:
    """For each station that it has heard: the link, its count, and its place in `_in_range` or -1."""
    index_of, near = deployment.index_of, _in_range(deployment)
    heard = {index_of[node] * len(index_of) + index: n for node, n in hello.heard if node in index_of}
    found = near[:-1].searchsorted(links := np.fromiter(heard, int))
    columns = links, list(heard.values()), np.where(near[found] == links, found, -1)
    return np.array(columns, int).T.tobytes()


@kept_with_first()
def _in_range(deployment: Deployment) -> np.ndarray:
    """The links that the map speaks for, with one from each station to itself."""
    return _within(deployment.settings.radio.range_m, coordinates(deployment).astype(np.float32).tobytes())


@lru_cache(maxsize=4)
def _within(range_m: float, places: bytes) -> np.ndarray:
    xy = np.frombuffer(places, np.float32).reshape(-1, 2)
    a, b = KDTree(xy).query_pairs(range_m + 1, output_type="ndarray").T
    links = (a * len(xy) + b)[np.hypot(*(xy[a] - xy[b]).T) <= range_m]
    return np.sort(np.concatenate([links, _reversed(links, len(xy)), np.arange(len(xy)) * (len(xy) + 1)]))


@kept_with_first()
def _lengths_m(deployment: Deployment, links: bytes) -> np.ndarray:
    (x, y), (src, dst, *_) = (
        coordinates(deployment).astype(np.float32).T,
        _ends(len(deployment.stations), links),
    )
    return np.hypot(x[src] - x[dst], y[src] - y[dst])


def _reversed(links: np.ndarray, size: int) -> np.ndarray:
    return links % size * size + links // size


def _on_the_data_sheet(deployment: Deployment) -> np.float32:
    return np.float32(max(1 - deployment.settings.radio.loss, WEAK))


def _have_slept(deployment: Deployment, counts: _Counts) -> np.ndarray:
    """By index. A gateway sends more frames than the survey's, so its count says nothing."""
    _, src, dst, _, heard, in_range, counted = counts
    size, frames = len(counted), np.rint(heard * QUALITY_STEPS).astype(int).clip(0, QUALITY_STEPS)
    is_witness = in_range & counts.is_counted & (src != dst) & ~np.isin(src, deployment.gateways)
    listed = np.zeros((size, QUALITY_STEPS + 1))
    np.add.at(listed, (dst[is_witness], frames[is_witness]), 1)
    entries = np.bincount(dst[frames > 0], minlength=size)
    room = Budget.of(deployment.settings.hardware.ram_bytes).neighbours - entries
    unlisted, listed[:, 0] = np.minimum(listed[:, 0], room.clip(0)), 0
    at_most = np.where(entries >= MOST_LISTED, (listed > 0).argmax(axis=1), int(UNLISTED * QUALITY_STEPS))
    return were_interrupted(listed, unlisted, at_most, float(_on_the_data_sheet(deployment)))


def _are_alike(counts: _Counts, links: np.ndarray) -> bool:
    """Whether the two counts of these links differ less than loss would make them."""
    _, src, dst, back, heard, _, counted = counts
    least, listed = np.ones(len(counted), np.float32), np.bincount(dst[heard > 0], minlength=len(counted))
    np.minimum.at(least, dst[heard > 0], heard[heard > 0])
    lists_all = (listed < MOST_LISTED) | (least <= UNLISTED + 1 / QUALITY_STEPS)
    compared = links & lists_all[src] & lists_all[dst] & (src <= dst)
    if not compared.any():
        return False
    there, back = (np.maximum(way[compared], UNLISTED) for way in (heard, heard[back]))
    mean = (there + back).mean() / 2
    by_loss = np.sqrt(4 / np.pi * mean * (1 - mean) / QUALITY_STEPS)
    by_loss *= min(0.25 + 1.5 * mean, 1)  # low counts differ less, as those that are unlisted are all alike
    return abs(there - back).mean() < by_loss * (1 - ALIKE_DOUBT / np.sqrt(len(there)))


def _shrink(heard: np.ndarray, length_m: np.ndarray) -> np.ndarray:
    if not len(heard):
        return heard
    bins = (length_m / (length_m.max() + 1) * LENGTH_BINS).astype(int)
    for number in np.flatnonzero(np.bincount(bins)):
        alike = heard[own := np.flatnonzero(bins == number)]
        mean = alike.mean()
        by_chance = mean * (1 - mean) / QUALITY_STEPS
        trust = max(0.15, 1 - by_chance / max(alike.var(), 1e-9))
        likely = mean + trust * (alike - mean)
        # The planner picks whichever links look best, and so those that were lucky. Doubt is charged for.
        heard[own] = likely - CAUTION * trust * np.sqrt(likely * (1 - likely) / QUALITY_STEPS)
    return heard
