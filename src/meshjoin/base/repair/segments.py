"""What a call asks for, and of whom, in one or two frames.

Nothing paces the answers to a flood, so a call never asks for more than the channel near the base can carry:

    those named                                   are asked for     which come home
    a crowd that is missing from a live round     its batches       merged and joined, like a wave
    any others, if their answers are small enough their readings    one by one
    too many, and silent or hidden                their presence    merged into one set
    too many, and within reach                    nothing           they get source routes, which are paced

Sources are named in runs. A gap between two runs can be bridged, which saves its bits, and makes the
*bystanders* in it answer for nothing. If even that is not enough, some sources are left for the next call.
"""

from collections.abc import Collection, Iterable, Set
from dataclasses import dataclass
from functools import reduce
from itertools import pairwise
from operator import or_
from statistics import fmean
from typing import NamedTuple

import numpy as np

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.detector import ALIVE
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.repair.answer_sizes import AnswerSizes
from meshjoin.base.repair.needs import CROWD, Needs
from meshjoin.base.round import Round
from meshjoin.net.link import longest_packet_bytes
from meshjoin.planner.workload import Workload
from meshjoin.wire import band, codec
from meshjoin.wire.messages import Flood, FloodedRequest
from meshjoin.wire.sets import members

MOST_SEGMENTS = 1 << codec.SEGMENT_BITS
BRIDGED_GAPS = (0, 1, 2, 4, 8, 16, 64)
LONGEST_SPAN_MS = 90_000
MOST_READ = 4 * CROWD  # sources, whose readings take some five seconds of air time near the base
MOST_READ_FRAMES = 60  # the same, of answers of any size
SUSPECT_SHARE = 0.5  # that are expected to answer, at most
FEW_BYSTANDERS = 16  # are always allowed. Beyond that, one for so many that are wanted:
PER_BATCH_BYSTANDER, PER_READINGS_BYSTANDER = 3, 4


class _Question(NamedTuple):
    blank: FloodedRequest  # that names nobody yet
    wanted: int
    most_bystanders: int


@dataclass
class Segments:
    workload: Workload
    round: Round
    controller: Controller
    monitor: Monitor
    sizes: AnswerSizes

    def __post_init__(self) -> None:
        self._index_by_number = self.workload.zones.by_number[self.monitor.zone].index_by_number
        self._number_of = {index: n for n, index in enumerate(self._index_by_number.tolist())}
        self._frame_bytes = self.workload.deployment.settings.radio.frame_bytes

    def asking(
        self,
        flood: Flood,
        crowd: Needs,
        few: Needs,
        others: Needs,
        earliest: Needs,
        called_ms: np.ndarray,
        is_last_chance: bool = False,
        silent: Set[int] = frozenset(),
    ) -> list[FloodedRequest]:
        """A question that only a crowd is asked leaves a segment for the readings of the few. The `others`,
        which are most likely dead, are named only if that takes no segment more.

        In the last chance there is no time to ask for presence first."""
        reachable, hopeful = self.monitor.reach.reachable, crowd | few
        hidden = [index for index in hopeful if not reachable[index]]
        if not (hopeful or silent):
            return self._in_segments(self._for_presence(flood, list(others), False), {}, called_ms)[
                : bool(others)
            ]
        question = self._for_batches(flood, {s: earliest.get(s, need) for s, need in hopeful.items()})
        if not question:
            segments = self._reading(flood, hopeful, others, earliest, called_ms)
            is_enough = len(segments) <= MOST_SEGMENTS or len(hidden) <= CROWD or is_last_chance
            if segments and is_enough and len(silent - self.indexes_in(segments[:MOST_SEGMENTS])) <= CROWD:
                return _numbered_segments(segments)
            question = self._for_presence(flood, [*silent, *hidden], True) if silent or hidden else None
            few = {s: need for s, need in hopeful.items() if reachable[s]} if silent else few
        segments = self._in_segments(question, others, called_ms) if question else []
        if segments and not segments[0].is_for_presence:
            del segments[
                1:
            ]  # near the base, a second frame's flood costs more than source routes to its sources
        wanted = question.wanted if question else 0
        rest = {s: need for s, need in few.items() if not wanted & self._numbered([s])}
        last = self._reading(flood, rest, {}, earliest, called_ms)[: MOST_SEGMENTS - bool(segments)]
        return _numbered_segments(segments[: MOST_SEGMENTS - len(last)] + last)

    def may_read(self, needs: Needs, others: Collection[int] = ()) -> bool:
        """Whether the channel can take all their answers at once. Each is for the span of all the needs."""
        indexes = [*needs, *others]
        is_suspect = self.monitor.detector.state[list(needs)] != ALIVE
        answers = len(indexes) - (1 - SUSPECT_SHARE) * is_suspect.sum()
        if not (needs and CROWD < answers <= MOST_READ):
            return bool(answers <= CROWD)
        span_ms = max(need.end_ms for need in needs.values()) - min(need.start_ms for need in needs.values())
        span_ms, asks = min(span_ms, 2 * LONGEST_SPAN_MS), reduce(or_, (n.asks for n in needs.values()))
        mean_bytes = fmean(self.sizes.expected_bytes(index, span_ms, asks) for index in indexes)
        return bool(answers * mean_bytes <= MOST_READ_FRAMES * self._frame_bytes)

    def indexes_in(self, segments: list[FloodedRequest]) -> set[int]:
        return set(
            self._index_by_number[members(reduce(or_, (segment.sources for segment in segments), 0))].tolist()
        )

    def named_by(self, segments: list[FloodedRequest], needs: Needs) -> set[int]:
        """Whose answers will help. One that is within reach must have been asked for what it lacks."""
        reachable, named = self.monitor.reach.reachable, set[int]()
        for segment in segments:
            for index in needs.keys() & self._index_by_number[members(segment.sources)].tolist():
                need = needs[index]
                is_asked = max(need.start_ms, segment.start_ms) < min(need.end_ms, segment.end_ms)
                named.update([index] * bool(is_asked or not reachable[index]))
        return named

    def _reading(
        self, flood: Flood, needs: Needs, others: Needs, earliest: Needs, called_ms: np.ndarray
    ) -> list[FloodedRequest]:
        """If they are too many: those with the earliest deadline, or those of them that lack a live round,
        or those for only what that deadline needs."""
        live_from_ms = 1000 * flood.stamp_s - self.workload.deployment.settings.deadline_ms
        pressed = {s: need for s, need in needs.items() if s in earliest}
        live = {s: need for s, need in pressed.items() if earliest[s].end_ms > live_from_ms}
        options = needs, pressed, live, {s: earliest[s] for s in live}
        if not (needs := next(filter(self.may_read, options), {})):
            return []
        others = others if self.may_read(needs, others) else {}
        return self._in_segments(self._for_readings(flood, needs, others), others, called_ms)

    def _in_segments(self, question: _Question, others: Needs, called_ms: np.ndarray) -> list[FloodedRequest]:
        """Those called longest ago come first."""
        blank, wanted, most = question
        bystanders = self._numbered(np.flatnonzero(self.monitor.reach.reachable).tolist())
        options = dict.fromkeys((wanted | self._numbered(others), wanted))
        segments = min(
            (segments_for(blank, each, bystanders, most, self._frame_bytes) for each in options), key=len
        )

        def mean_called_ms(segment: FloodedRequest) -> float:
            indexes = self._index_by_number[members(segment.sources & wanted)]
            return float(called_ms[indexes].sum() / max(len(indexes), 1))

        return sorted(segments, key=mean_called_ms)

    def _for_batches(self, flood: Flood, needs: Needs) -> _Question | None:
        """Of the earliest live round from which a crowd is missing. Not if it has sums: a new batch might
        overlap one that the base has or will get, and then only one of them could count."""
        edition = self.controller.editions.latest.get(self.monitor.zone)
        round_ms, missing = self.controller.round_ms, dict[int, list[int]]()
        live_from_ms = 1000 * flood.stamp_s - self.workload.deployment.settings.deadline_ms
        for index in (index for index in needs if self.monitor.detector.state[index] == ALIVE):
            need = needs[index]
            end_ms = need.round_end_ms(round_ms)
            if need.start_ms < end_ms - round_ms and need.end_ms < end_ms:
                continue  # a batch has its own round, and the windows that end with it
            if live_from_ms < end_ms <= self.round.end_ms and index not in self.round.covered_in(end_ms):
                missing.setdefault(end_ms, []).append(index)
        end_ms = min((ms for ms, indexes in missing.items() if len(indexes) > CROWD), default=0)
        if not (end_ms and edition) or edition.plan.has_sums(end_ms):
            return None
        indexes = missing[end_ms]
        blank = FloodedRequest(0, flood, 0, end_ms - round_ms, end_ms, (), 0, self._farthest_etx(indexes))
        most = max(FEW_BYSTANDERS, len(indexes) // PER_BATCH_BYSTANDER)
        return _Question(blank, self._numbered(indexes), most)

    def _for_presence(self, flood: Flood, indexes: list[int], is_pressing: bool) -> _Question:
        """A bystander's answer is one bit in a set, so if it is pressing any number of them may answer."""
        at_ms = 1000 * flood.stamp_s
        blank = FloodedRequest(0, flood, 0, at_ms, at_ms, (), 0, self._farthest_etx(indexes) * is_pressing)
        return _Question(blank, self._numbered(indexes), len(self._number_of) * is_pressing)

    def _for_readings(self, flood: Flood, needs: Needs, others: Needs) -> _Question:
        """Of a short span around the earliest window's end. Whoever answers can be asked for the rest."""
        workload, ends_ms = self.workload, [need.end_ms for need in needs.values()]
        live_from_ms = 1000 * flood.stamp_s - workload.deployment.settings.deadline_ms
        first_end_ms = min([ms for ms in ends_ms if ms > live_from_ms] or ends_ms)
        span_ms = LONGEST_SPAN_MS * (4 if len(needs) <= CROWD else 1)
        start_ms = max(min(need.start_ms for need in needs.values()), first_end_ms - span_ms)
        end_ms = min(max(need.end_ms for need in needs.values()), first_end_ms + LONGEST_SPAN_MS)
        named, bands = others | needs, list[band.Band | None]()
        for table in workload.directory:
            own = [workload.failing_bands(named[s].joins)[s] for s in table if s in named and named[s].joins]
            is_named = not named.keys().isdisjoint(table)
            bands.append(reduce(band.meet, own) if own else band.NOTHING if is_named else None)
        asks = reduce(or_, (need.asks for need in needs.values()))
        blank = FloodedRequest(0, flood, 0, start_ms, end_ms, tuple(bands), 0, asks=asks)
        if 2 * len(codec.encode(blank, 0)) > longest_packet_bytes(self._frame_bytes):
            blank = blank._replace(bands=tuple(each and band.NOTHING for each in bands))
        within_reach = int(self.monitor.reach.reachable[list(needs)].sum())
        most = max(FEW_BYSTANDERS, within_reach // PER_READINGS_BYSTANDER)
        return _Question(blank, self._numbered(needs), most)

    def _farthest_etx(self, indexes: list[int]) -> int:
        mesh = self.monitor.reach.mesh
        costs = mesh.forest(mesh.tries)[0][indexes]
        return min(int(costs[np.isfinite(costs)].max(initial=0)), 2 * int(mesh.deepest)) + 1

    def _numbered(self, indexes: Iterable[int]) -> int:
        return sum(1 << self._number_of[index] for index in indexes if index in self._number_of)


def _numbered_segments(segments: list[FloodedRequest]) -> list[FloodedRequest]:
    return [segment._replace(number=number) for number, segment in enumerate(segments[:MOST_SEGMENTS])]


def segments_for(
    blank: FloodedRequest, wanted: int, bystanders: int, most_bystanders: int, frame_bytes: int
) -> list[FloodedRequest]:
    """As few as can name all that are wanted. `bystanders` are the sources that would answer if named."""
    options = (_bridged(wanted, gap) for gap in BRIDGED_GAPS)
    allowed = (each for each in options if (each & bystanders & ~wanted).bit_count() <= most_bystanders)
    return min((_cut(blank, sources, frame_bytes) for sources in allowed), key=len)


def _cut(blank: FloodedRequest, sources: int, frame_bytes: int) -> list[FloodedRequest]:
    segments = [blank]
    while sources:
        run = sources & ~(sources + (sources & -sources))  # the lowest
        longer = segments[-1]._replace(sources=segments[-1].sources | run)
        if not segments[-1].sources or len(codec.encode(longer, 0)) <= frame_bytes:
            segments[-1] = longer
        else:
            segments.append(blank._replace(sources=run))
        sources ^= run
    return segments


def _bridged(sources: int, gap: int) -> int:
    """With every gap between two members filled, if it is no longer than this."""
    for low, high in pairwise(members(sources)):
        if high - low <= gap + 1:
            sources |= (1 << high) - (1 << low)
    return sources
