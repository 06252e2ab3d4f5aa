"""Who can be reached, and how each of the others stands.

It is worked out again after any failure or return. The searches carry on from the last time, and all else
looks only at the stations that are out of reach. So news costs about the same in a mesh of any size.
"""

from typing import NamedTuple

import numpy as np

from meshjoin.base.health.detector import ALIVE, DOWN, GONE, SUSPECT, Detector
from meshjoin.base.health.failures import FAILURES_KEPT_MS, Failures
from meshjoin.base.health.forest import Areas, Forest, areas_among, links_into, links_out_of
from meshjoin.base.health.sides import Sides
from meshjoin.net.timing import LONGEST_BURST_MS
from meshjoin.planner.mesh import NO_PARENT, Mesh

TRUSTED_ETX = 8.0  # a failure on a poorer link tells against the link, not the node
FAILED_LINK_ETX = 6.0  # added for each recent failure, so that the next try comes from another neighbour
ASTRIDE_HOPS = 2

_NONE = np.zeros(0, int)


class Reach(NamedTuple):
    """Masks by index, and costs by the mesh's links."""

    mesh: Mesh
    link_etx: np.ndarray  # infinite for a link that has been given up for this round
    reachable: np.ndarray  # through nodes that are ALIVE
    border: np.ndarray  # SUSPECT, and one hop from a node that is reachable
    cut_off: np.ndarray  # every way to it has been found to fail, in this round
    area: np.ndarray  # a label that unreachable nodes share if one may lead to the other
    edge: np.ndarray  # like the border, but in any state
    beyond: np.ndarray  # like the area, but through any node, should it return
    severed: np.ndarray  # every fair way to it leads through a node that acknowledged nothing when last tried
    lost: np.ndarray  # in the area of a node that has failed its pings for longer than a burst could last
    astride: np.ndarray  # near what seems to be a partition with a gateway on each side
    untried: dict[int, list[int]]  # see `Sides.untried`
    ajar: np.ndarray  # those of them that are not GONE
    is_unsealed: np.ndarray  # a way to it has yet to be tried from another gateway's side


def sharing(labels: np.ndarray, seeds: np.ndarray | list[int]) -> np.ndarray:
    """A mask of the stations whose area is that of any of the seeds."""
    is_seeded = np.zeros(len(labels), bool)
    is_seeded[seeded := labels[seeds]] = True
    return is_seeded.take(labels) if len(seeded) else is_seeded


class Searches:
    """All that is kept from one reach to the next. None of it is a belief: it can be dropped at any time."""

    def __init__(self, detector: Detector, failures: Failures, sides: Sides) -> None:
        self._detector, self._failures, self._sides = detector, failures, sides
        self._alive, self._acknowledging, self._reached, self._by_fair_links = (Forest() for _ in range(4))
        self._parts = Areas()
        self._mesh: Mesh | None = None
        self._positions: tuple[np.ndarray | None, int, int, np.ndarray, np.ndarray] = None, 0, 0, _NONE, _NONE
        self.version: object = None
        self.reach: Reach

    def work_out(self, mesh: Mesh, is_known: np.ndarray, is_untried: np.ndarray) -> None:
        """The masks are `Topology.is_known` and `Monitor.is_untried`."""
        detector, state, etx = self._detector, self._detector.state, self._link_etx(mesh)
        self._take_mesh(mesh, is_known)
        is_alive, is_hopeful = (state == ALIVE) | mesh.is_root, (state != DOWN) & (state != GONE)
        self._alive.follow(mesh, etx, is_alive)
        reachable = self._alive.root != NO_PARENT
        away, (edge, severed, ajar) = np.flatnonzero(~reachable), np.zeros((3, mesh.size), bool)
        outer = links_out_of(mesh, away)  # no other link can join anything more
        is_usable, is_inner = np.isfinite(etx[outer]), ~reachable[mesh.dst[outer]]
        inner, ways_in = outer[is_usable & is_inner], mesh.back[outer[~is_inner]]
        edge[mesh.src[outer[is_usable & ~is_inner]]] = True
        if len(away):
            self._acknowledging.follow(mesh, self._may_be_fair, is_alive | is_untried)
            severed = ~reachable & (self._acknowledging.root == NO_PARENT)
        area = areas_among(mesh, away, inner[is_hopeful[mesh.src[inner]] & is_hopeful[mesh.dst[inner]]])
        is_dead = detector.found_down_since() & (detector.down_ms - detector.suspected_ms > LONGEST_BURST_MS)
        beyond, untried = areas_among(mesh, away, inner), {}
        if len(mesh.roots) > 1 and len(ways_in := ways_in[mesh.tries[ways_in] < TRUSTED_ETX]):
            roots = self._roots_of(mesh.src[ways_in], mesh, reachable)
            untried = self._sides.untried(mesh.dst[ways_in], roots, beyond)
        ajar[list(untried)] = state[list(untried)] != GONE
        self.reach = Reach(
            mesh,
            etx,
            reachable,
            edge & (state == SUSPECT),
            ~(reachable | sharing(area, edge & is_hopeful)),
            area,
            edge,
            beyond,
            severed,
            ~reachable & sharing(area, is_dead),
            self._astride(mesh),
            untried,
            ajar,
            sharing(beyond, ajar),
        )
        self.farthest_etx: dict[int, int] = {}  # by zone, as far as it has been asked

    def reached_etx(self) -> np.ndarray:
        """By index: the cost of its best way through nodes that are within reach."""
        if not self.farthest_etx:
            self._reached.follow(self.reach.mesh, self.reach.mesh.tries, self.reach.reachable)
        return self._reached.distance

    def _take_mesh(self, mesh: Mesh, is_known: np.ndarray) -> None:
        if mesh is not self._mesh:
            is_fair, unknown = mesh.tries <= TRUSTED_ETX, np.flatnonzero(~is_known)
            is_fair[links_out_of(mesh, unknown)] = is_fair[links_into(mesh, unknown)] = True
            self._mesh, self._may_be_fair = mesh, np.where(is_fair, 1.0, np.inf)
            self._fair_etx = np.where(mesh.tries < TRUSTED_ETX, mesh.tries, np.inf)

    def _link_etx(self, mesh: Mesh) -> np.ndarray:
        table, (links, rounds, done, at, which) = self._failures.table, self._positions
        if links is not mesh.src or rounds != self._failures.rounds:
            done, at, which = 0, _NONE, _NONE
        if done < table.shape[1]:
            more = mesh.link_positions(table[:2, done:].T)
            at, which = np.concatenate([at, more[0]]), np.concatenate([which, more[1] + done])
        self._positions = mesh.src, self._failures.rounds, table.shape[1], at, which
        etx, counts = mesh.tries.copy(), table[2, which]
        is_kept = (counts < 2) | (etx[at] < TRUSTED_ETX)
        np.add.at(etx, at, np.where(is_kept, FAILED_LINK_ETX * counts, np.inf))
        return etx

    def _roots_of(self, indexes: np.ndarray, mesh: Mesh, reachable: np.ndarray) -> np.ndarray:
        """The one that heard each last. If no fair link leads from there any longer, the nearest."""
        root = np.where(mesh.is_root[indexes], indexes, self._sides.heard_by[indexes])
        is_relay = reachable & ~mesh.is_root
        part, first = (
            self._parts.labels(mesh, self._fair_etx, is_relay),
            links_out_of(mesh, np.array(mesh.roots)),
        )
        first = first[is_relay[mesh.dst[first]] & (self._fair_etx[first] < np.inf)]
        joined = np.append(np.unique(mesh.src[first] * mesh.size + part[mesh.dst[first]]), mesh.size**2)
        sought = root * mesh.size + part[indexes]
        has_way = mesh.is_root[indexes] | (joined[joined.searchsorted(sought)] == sought)
        if has_way.all():
            return root
        self._by_fair_links.follow(mesh, self._fair_etx, reachable)
        return np.where(has_way, root, self._by_fair_links.root[indexes])

    def _astride(self, mesh: Mesh) -> np.ndarray:
        """The sign is a failed link whose far end has lately turned up at another gateway."""
        is_near, heard_by = np.zeros(mesh.size, bool), self._sides.heard_by
        if len(mesh.roots) == 1 or not self._failures:
            return is_near
        one, other, _, failed_ms = self._failures.table
        is_cut = (heard_by[one] != heard_by[other]) & (heard_by[other] != one)
        is_cut &= self._detector.returned_ms[other] > np.maximum(failed_ms - FAILURES_KEPT_MS, 0)
        is_near[other[is_cut]] = True
        for _ in range(ASTRIDE_HOPS * is_cut.any()):
            is_near[mesh.dst[links_out_of(mesh, np.flatnonzero(is_near))]] = True
        return is_near
