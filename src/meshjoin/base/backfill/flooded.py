"""Flooded requests, for the last few sources that source routes have failed to reach.

Beside a partition, each dead node costs a routed request seconds, one after another. A flood finds every
working route at once. But it costs every node about as much as two rounds, and its answers have no flow
control. So floods are spaced, and a source that has ignored several is called only once in a round.
"""

from functools import reduce
from itertools import pairwise

import numpy as np

from meshjoin.base.backfill.needs import Needs
from meshjoin.net.timing import Timing
from meshjoin.planner.workload import Workload
from meshjoin.wire import band, codec
from meshjoin.wire.messages import Flood, FloodedRequest
from meshjoin.wire.sets import members

GAP_TRIES = 80  # for a flood to cross the mesh, and its answers to come back
INSISTENT_FLOODS = 4
MOST_PAGES = 1 << codec.PAGE_BITS
MOST_BYSTANDERS = 16  # sources that may be made to answer needlessly, if that saves a page
BRIDGED_GAPS = (0, 1, 2, 4, 8, 16)


class FloodedRequests:
    """Arrays are by station."""

    def __init__(self, workload: Workload) -> None:
        deployment = workload.deployment
        self._workload, self._frame_bytes = workload, deployment.settings.radio.payload_bytes
        self._gap_ms = GAP_TRIES * Timing.of(deployment.settings).try_ms
        self._number_of = {station: number for number, station in enumerate(workload.station_of.tolist())}
        self._sent_ms = -self._gap_ms
        self._called_ms = np.full(len(deployment.stations), -1)
        self._calls = np.zeros(len(deployment.stations), int)  # since it was last heard

    def is_ready(self, now_ms: int) -> bool:
        return now_ms - self._sent_ms >= self._gap_ms

    def ignored(self, now_ms: int, heard_ms: np.ndarray) -> np.ndarray:
        """How many floods have had time to reach each station since it was last heard."""
        self._calls[heard_ms >= self._called_ms] = 0
        return np.maximum(self._calls - (now_ms - self._called_ms < self._gap_ms), 0)

    def is_worth_calling(self, now_ms: int, heard_ms: np.ndarray, round_ms: int) -> np.ndarray:
        is_hopeful = self.ignored(now_ms, heard_ms) < INSISTENT_FLOODS
        return is_hopeful | (now_ms - self._called_ms >= round_ms - self._gap_ms)

    def note_call(self, called_ms: int, stations: np.ndarray | list[int]) -> None:
        self._called_ms[stations] = called_ms
        self._calls[stations] += 1

    def pages(
        self, now_ms: int, flood: Flood, needs: Needs, reachable: np.ndarray, longest_ms: int
    ) -> list[FloodedRequest]:
        """They ask for no more than the latest `longest_ms`. A source that answers can be asked for the rest."""
        workload, end_ms = self._workload, max(need.end_ms for need in needs.values())
        start_ms = max(min(need.start_ms for need in needs.values()), end_ms - longest_ms)
        bands = []
        for table in workload.directory:
            own = [workload.failing_bands(needs[s].joins)[s] for s in table if s in needs and needs[s].joins]
            bands.append(reduce(band.meet, own) if own else band.NOTHING)
        blank = FloodedRequest(0, flood, 0, start_ms, end_ms, tuple(bands), 0)
        wanted = sum(1 << self._number_of[station] for station in needs)
        options = []
        for gap in BRIDGED_GAPS:
            sources = _bridged(wanted, gap)
            if reachable[workload.station_of[members(sources ^ wanted)]].sum() <= MOST_BYSTANDERS:
                options.append(self._cut(now_ms, blank, sources))
        pages = min(options, key=len)[:MOST_PAGES]
        self._sent_ms = now_ms
        self.note_call(now_ms, workload.station_of[members(wanted & sum(page.sources for page in pages))])
        return pages

    def _cut(self, now_ms: int, blank: FloodedRequest, sources: int) -> list[FloodedRequest]:
        pages = [blank]
        while sources:
            run = sources & ~(sources + (sources & -sources))  # the lowest
            longer = pages[-1]._replace(sources=pages[-1].sources | run)
            if not pages[-1].sources or len(codec.encode(longer, now_ms)) <= self._frame_bytes:
                pages[-1] = longer
            else:
                pages.append(blank._replace(number=len(pages) % MOST_PAGES, sources=run))
            sources ^= run
        return pages


def _bridged(sources: int, gap: int) -> int:
    """With every gap between two members filled, if it is no longer than this."""
    numbers = members(sources)
    for low, high in pairwise(numbers):
        if high - low <= gap + 1:
            sources |= (1 << high) - (1 << low)
    return sources
