"""Flooded requests, for the last few sources that source routes have failed to reach.

Beside a partition, each dead node costs a routed request seconds, one after another. A flood finds every
working route at once. But it costs every node about as much as two rounds, and its answers have no flow
control. So floods are spaced, and a source that has ignored several is called only once in a round.
"""

from collections.abc import Iterable
from functools import reduce
from itertools import pairwise

import numpy as np

from meshjoin.base.health.monitor import Reach
from meshjoin.base.repair.needs import FEW_SOURCES, MANY_SOURCES, Needs
from meshjoin.net.link import longest_packet_bytes
from meshjoin.net.timing import PACKET_LIFE_MS, Timing
from meshjoin.planner.workload import Workload
from meshjoin.wire import band, codec
from meshjoin.wire.messages import Flood, FloodedRequest
from meshjoin.wire.sets import members

HOP_TRIES, PAGE_TRIES = 4, 30  # for a flood to cross the mesh and its answers to come back
LEAST_HOPS = 12
ANSWERING_TRIES = 60
DEAF_FLOODS, INSISTENT_FLOODS = 2, 3
MOST_PAGES = 1 << codec.PAGE_BITS
LONGEST_SPAN_MS = 90_000
SOURCES_PER_PAGE = 100  # whose probes cost as much as one more page
MOST_BYSTANDERS = 16  # sources that may be made to answer needlessly, if that saves a page
BRIDGED_GAPS = (0, 1, 2, 4, 8, 16)


class FloodedRequests:
    """Arrays are by station."""

    def __init__(self, workload: Workload) -> None:
        deployment = workload.deployment
        self._workload, self._frame_bytes = workload, deployment.settings.radio.payload_bytes
        self._try_ms = Timing.of(deployment.settings).crowded_ms
        self._gap_ms = PAGE_TRIES * self._try_ms
        self._number_of = {station: number for number, station in enumerate(workload.station_of.tolist())}
        self.sent_ms, self._named = -self._gap_ms, np.zeros(0, int)
        self._crowd, self._compact = self._named, (0, True)
        self._called_ms = np.full(len(deployment.stations), -1)
        self._calls = np.zeros(len(deployment.stations), int)  # since it was last heard

    def is_ready(self, now_ms: int) -> bool:
        return now_ms - self.sent_ms >= self._gap_ms

    def is_fetching_batches(self, now_ms: int) -> bool:
        """The latest flood named nobody, and has not had the time to bring what was stranded."""
        return not (self.is_ready(now_ms) or len(self._named))

    def is_being_answered(self, now_ms: int, heard_ms: np.ndarray) -> bool:
        """Many that the latest flood named have spoken a moment ago, so more of their answers are queued."""
        since_ms = max(self.sent_ms, now_ms - ANSWERING_TRIES * self._try_ms)
        is_fresh = now_ms - self.sent_ms < PACKET_LIFE_MS and len(self._crowd) > 2 * MANY_SOURCES
        return is_fresh and bool((heard_ms[self._crowd] > since_ms).sum() > FEW_SOURCES)

    def ignored(self, now_ms: int, heard_ms: np.ndarray) -> np.ndarray:
        """How many floods have had time to reach each station since it was last heard."""
        self._calls[heard_ms >= self._called_ms] = 0
        return np.maximum(self._calls - (now_ms - self._called_ms < self._gap_ms), 0)

    def is_worth_calling(self, now_ms: int, heard_ms: np.ndarray, round_end_ms: int) -> np.ndarray:
        is_hopeful = self.ignored(now_ms, heard_ms) < INSISTENT_FLOODS
        return is_hopeful | (self._called_ms < round_end_ms)

    def needs_care(self, stations: list[int], returned_ms: np.ndarray) -> bool:
        """A flood that is not thorough may miss a pocket with only one way in. So the second for any source
        is thorough, and so is the first since a node has come back."""
        return bool(
            (self._calls[stations] == 1).any()
            or (returned_ms.max() > self.sent_ms and self._calls[stations].any())
        )

    def note_roll_call(self, now_ms: int) -> None:
        """It is a flood too."""
        self.sent_ms, self._named = now_ms, self._named[:0]
        self._gap_ms = max(self._gap_ms, (HOP_TRIES * LEAST_HOPS + PAGE_TRIES) * self._try_ms)

    def note_call(self, called_ms: int, stations: np.ndarray | list[int]) -> None:
        self._called_ms[stations] = called_ms
        self._calls[stations] += 1

    def pages(
        self, now_ms: int, flood: Flood, needs: Needs, reach: Reach, first_end_ms: int
    ) -> list[FloodedRequest]:
        """They ask for a short span around the end of the earliest window. A source that answers can be asked
        for the rest. If the pages cannot name everyone, those that were called longest ago come first."""
        workload = self._workload
        span_ms = LONGEST_SPAN_MS * (4 if len(needs) <= MANY_SOURCES else 1)
        # All answer for the whole span. So those that have ignored floods may not lengthen it for a crowd.
        hopeful = [need for station, need in needs.items() if self._calls[station] < DEAF_FLOODS]
        starts_ms = [need.start_ms for need in (hopeful if len(hopeful) > FEW_SOURCES else needs.values())]
        start_ms = max(min(starts_ms), first_end_ms - span_ms)
        latest_ms = max(start_ms, first_end_ms) + LONGEST_SPAN_MS
        end_ms = min(max(need.end_ms for need in needs.values()), latest_ms)
        bands: list[band.Band | None] = []
        for table in workload.directory:
            own = [workload.failing_bands(needs[s].joins)[s] for s in table if s in needs and needs[s].joins]
            bands.append(
                reduce(band.meet, own) if own else band.NOTHING if needs.keys() & set(table) else None
            )
        blank, wanted = FloodedRequest(0, flood, 0, start_ms, end_ms, tuple(bands), 0), self._numbered(needs)
        if 2 * len(codec.encode(blank, now_ms)) > longest_packet_bytes(self._frame_bytes):
            blank = blank._replace(bands=tuple(each and band.NOTHING for each in bands))
        pages = self._fewest_pages(now_ms, blank, wanted, reach.reachable)
        pages.sort(
            key=lambda page: self._called_ms[workload.station_of[members(page.sources & wanted)]].min()
        )
        pages = [page._replace(number=number) for number, page in enumerate(pages[:MOST_PAGES])]
        self.sent_ms, self._gap_ms = (
            now_ms,
            (HOP_TRIES * max(reach.mesh.deepest, LEAST_HOPS) + PAGE_TRIES * len(pages)) * self._try_ms,
        )
        self._named = workload.station_of[members(wanted & sum(page.sources for page in pages))]
        self._gap_ms *= 1 + (flood.is_harsh and len(self._named) > FEW_SOURCES)
        self._crowd = self._named[~reach.reachable[self._named]]
        self.note_call(now_ms, self._named)
        return pages

    def is_compact(self, stations: list[int], reachable: np.ndarray) -> bool:
        """Whether one flood can name them all, as when they lie together in a district."""
        if (wanted := self._numbered(stations)) != self._compact[0]:
            blank = FloodedRequest(0, Flood(0), 0, 0, 0, (((0, 0),),) * 2, 0)
            self._compact = (
                wanted,
                len(self._fewest_pages(0, blank, wanted, reachable))
                <= min(1 + len(stations) // SOURCES_PER_PAGE, MOST_PAGES),
            )
        return self._compact[1]

    def unanswered(self, now_ms: int, heard_ms: np.ndarray) -> np.ndarray:
        """Once, when the latest flood has had its time: those that it named, if none of them has answered."""
        if not self.is_ready(now_ms):
            return self._named[:0]
        named, self._named = self._named, self._named[:0]
        is_met_with_silence = (heard_ms[named] < self.sent_ms).all()
        return named[self._calls[named] >= INSISTENT_FLOODS] if is_met_with_silence else named[:0]

    def _numbered(self, stations: Iterable[int]) -> int:
        return sum(1 << self._number_of[station] for station in stations if station in self._number_of)

    def _fewest_pages(
        self, now_ms: int, blank: FloodedRequest, wanted: int, reachable: np.ndarray
    ) -> list[FloodedRequest]:
        options = []
        for gap in BRIDGED_GAPS:
            sources = _bridged(wanted, gap)
            if reachable[self._workload.station_of[members(sources ^ wanted)]].sum() <= MOST_BYSTANDERS:
                options.append(self._cut(now_ms, blank, sources))
        return min(options, key=len)

    def _cut(self, now_ms: int, blank: FloodedRequest, sources: int) -> list[FloodedRequest]:
        pages = [blank]
        while sources:
            run = sources & ~(sources + (sources & -sources))  # the lowest
            longer = pages[-1]._replace(sources=pages[-1].sources | run)
            if not pages[-1].sources or len(codec.encode(longer, now_ms)) <= self._frame_bytes:
                pages[-1] = longer
            else:
                pages.append(blank._replace(sources=run))
            sources ^= run
        return pages


def _bridged(sources: int, gap: int) -> int:
    """With every gap between two members filled, if it is no longer than this."""
    numbers = members(sources)
    for low, high in pairwise(numbers):
        if high - low <= gap + 1:
            sources |= (1 << high) - (1 << low)
    return sources
