"""The radio graph as the base knows it: what the hellos say, less what has since proved to be poorer."""

import math
from collections.abc import Sequence
from itertools import pairwise
from typing import Any

import numpy as np

from meshjoin.base.health.bursts import Burstiness
from meshjoin.base.health.survey import are_losses_scattered, hints_at_bursts, shows_bursts
from meshjoin.deployment import Deployment
from meshjoin.net.discovery import MOST_LISTED
from meshjoin.planner.mesh import WEAK, Mesh
from meshjoin.wire.messages import QUALITY_STEPS, Hello

MOSTLY = 0.7
DOUBTED_MS = 1_800_000
FALSE_ALARM_SHARE = 0.8  # of its quality, that a link keeps when it fails although its far end is alive
MISSED_FRAMES, MISSED_SHARE = 16, 1 / 4  # of the survey, in a row, that loss does not take by chance


class Topology:
    def __init__(self, deployment: Deployment, state: Any = None, undercounted: Any = None) -> None:
        self.deployment = deployment
        self.undercounted: list[int] = undercounted or []
        """The stations that the base heard, if it missed a part of the survey."""
        self.hellos = {
            index: Hello(node, surveyed, tuple(map(tuple, heard)))
            for index, (node, surveyed, heard) in state or ()
        }
        self.is_saved = True
        self.has_strangers = False
        """A node has spoken that is not in the fleet, so there are links of which this knows nothing."""
        self.guesses = False
        """The survey is lost, and the map stands in for each hello that has not come."""
        self.roots = deployment.present_gateways
        """The gateways that work."""
        self.is_known = np.isin(np.arange(len(deployment.stations)), list(self.hellos))
        """By index: its hello has come."""
        self._may_show_bursts = not self.is_mostly_known  # or an earlier life has looked
        # By link: its quality at most, and until when.
        self._poorer: dict[tuple[int, int], tuple[float, int]] = {}
        self._recapped: set[tuple[int, int]] = set()  # since the mesh was made
        self._surveyed: Mesh | None = None
        self._mesh: Mesh | None = None

    @property
    def state(self) -> list[tuple[int, Hello]]:
        return list(self.hellos.items())

    @property
    def knows_a_node(self) -> bool:
        """Some hello has come over the air."""
        return len(self.hellos) > self.is_known[self.deployment.gateways].sum()

    @property
    def has_links(self) -> np.ndarray:
        """By index: they are known, or guessed."""
        return self.is_known | self.guesses

    @property
    def is_mostly_known(self) -> bool:
        return len(self.hellos) >= MOSTLY * len(self.deployment.stations)

    @property
    def mesh(self) -> Mesh:
        if self._mesh is None:
            surveyed, self._recapped = self._survey, set(self._poorer)
            is_same = self.roots == surveyed.roots
            self._mesh = surveyed if is_same else Mesh(self.deployment, surveyed.quality, self.roots)
        if self._recapped:
            ends = np.array(list(self._recapped))
            at, which = self._survey.link_positions(ends)
            most = np.array([self._most(*link) for link in ends.tolist()], np.float32)
            self._mesh = self._mesh.with_shares(at, np.minimum(self._survey.quality.shares[at], most[which]))
            self._recapped = set()
        return self._mesh

    def quality(self, one: int, other: int) -> np.float32:
        """As in `mesh`, which need not be made for it."""
        return min(self._survey.quality[one, other], np.float32(self._most(one, other)))

    def neighbours(self, index: int) -> np.ndarray:
        return self._survey.dst[slice(*self._survey.row_starts[index : index + 2])]

    @property
    def _survey(self) -> Mesh:
        self._surveyed = self._surveyed or Mesh.surveyed(self.deployment, self.hellos, self.guesses)
        return self._surveyed

    def _most(self, one: int, other: int) -> float:
        caps = (self._poorer[link][0] for link in ((one, other), (other, one)) if link in self._poorer)
        return max(min(caps, default=math.inf), WEAK)

    @property
    def poorer_links(self) -> int:
        """That have lately worked worse than surveyed, between nodes that are alive."""
        return len(self._poorer)

    def is_crowded_out(self, index: int, of: int) -> bool:
        """Whether the station took part in the survey, yet no hello lists it, and the other's is full."""
        node, hello = self.deployment.stations[index].node, self.hellos.get(of)
        if not (hello and self.hellos[index].surveyed) or len(hello.heard) < MOST_LISTED:
            return False
        return all(node != heard for each in self.hellos.values() for heard, _ in each.heard)

    def set_roots(self, roots: list[int]) -> None:
        self.roots, self._mesh = roots, None

    def guess(self) -> None:
        self.guesses, self._surveyed, self._mesh = True, None, None

    def add_hello(self, index: int, hello: Hello) -> None:
        if hello.node in self.deployment.fleet.moved:
            hello = self._since_its_move(index, hello)
        elif index in self.deployment.gateways and not hello.surveyed:
            before = self.hellos.get(index, hello)  # as a relay, it has forgotten its survey
            hello = before if before.surveyed and before.heard else hello
        if self.hellos.get(index) != hello:
            self.hellos[index], self.is_saved = hello, False
            self.is_known[index] = True
            self._surveyed = self._mesh = None

    def note_survey(self, frames: Sequence[tuple[int, int]], survey_ms: int) -> None:
        """When the base heard which node. Loss thins each link by itself, so a long silence of all of them
        at once was a fault."""
        silent_ms = max(end - start for start, end in pairwise([0, *(ms for ms, _ in frames), survey_ms]))
        is_long, index_of = silent_ms >= MISSED_SHARE * survey_ms, self.deployment.index_of
        if is_long and len(frames) * silent_ms > MISSED_FRAMES * (survey_ms - silent_ms):
            self.undercounted = sorted({index_of[node] for _, node in frames if node in index_of})
        self._may_show_bursts &= not are_losses_scattered(frames, survey_ms)

    def take_news_of_bursts(self) -> Burstiness:
        """Given only once: when enough of the survey has come."""
        if not (self._may_show_bursts and self.is_mostly_known):
            return Burstiness.NONE
        self._may_show_bursts = False
        if shows_bursts(self.hellos.values()):
            return Burstiness.WEARING
        return Burstiness.LASTING if hints_at_bursts(self.hellos.values()) else Burstiness.NONE

    def degrade(self, now_ms: int, one: int, other: int, quality: int) -> None:
        self._cap(now_ms, one, other, quality / QUALITY_STEPS)

    def note_false_alarm(self, now_ms: int, one: int, other: int) -> None:
        self._cap(now_ms, one, other, FALSE_ALARM_SHARE * float(self.quality(one, other)))

    def forgive(self, now_ms: int) -> None:
        """A link that is not used is not measured, so what was held against it lapses."""
        for link in [link for link, (_, until_ms) in self._poorer.items() if until_ms <= now_ms]:
            del self._poorer[link]
            self._recapped.add(link)

    def _since_its_move(self, index: int, hello: Hello) -> Hello:
        """It still recalls the survey at its old place, and its new neighbours never counted it."""
        stations, range_m = self.deployment.stations, self.deployment.settings.radio.range_m
        point = stations[index].x, stations[index].y
        near = {each.node for each in stations if math.dist(point, (each.x, each.y)) <= range_m}
        return Hello(hello.node, False, tuple(each for each in hello.heard if each[0] in near) or hello.heard)

    def _cap(self, now_ms: int, one: int, other: int, quality: float) -> None:
        self._poorer[one, other] = quality, now_ms + DOUBTED_MS
        self._recapped.add((one, other))
