"""What a call asks for, and of whom, in one or two frames.

A crowd that is missing from a round *runs the round again*: each source makes its batch afresh from its log,
and the batches are merged and joined on their way home, like a wave. Others are asked for their readings.

Sources are named in runs. A gap between two runs can be bridged, which saves its bits, and makes the
*bystanders* in it answer for nothing. If even that is not enough, some sources are left for the next call.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import reduce
from itertools import pairwise
from operator import or_
from typing import NamedTuple

import numpy as np

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.detector import ALIVE
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.repair.needs import CROWD, Needs
from meshjoin.base.round import Round
from meshjoin.deployment import BASE
from meshjoin.net.link import longest_packet_bytes
from meshjoin.net.timing import next_multiple
from meshjoin.planner.workload import Workload
from meshjoin.wire import band, codec
from meshjoin.wire.messages import Flood, FloodedRequest
from meshjoin.wire.sets import members

MOST_PAGES = 1 << codec.PAGE_BITS
BRIDGED_GAPS = (0, 1, 2, 4, 8, 16, 64)
LONGEST_SPAN_MS = 90_000
FEW_BYSTANDERS = 16  # are always allowed. Beyond that, one for so many that are wanted:
PER_BATCH_BYSTANDER, PER_READINGS_BYSTANDER = 3, 4


class _Question(NamedTuple):
    blank: FloodedRequest  # that names nobody yet
    wanted: int
    most_bystanders: int


@dataclass
class Pages:
    workload: Workload
    round: Round
    controller: Controller
    monitor: Monitor

    def __post_init__(self) -> None:
        self._number_of = {station: n for n, station in enumerate(self.workload.station_of.tolist())}
        self._frame_bytes = self.workload.deployment.settings.radio.payload_bytes

    def asking(
        self, flood: Flood, hopeful: Needs, others: Needs, called_ms: np.ndarray
    ) -> list[FloodedRequest]:
        """The others are named too if that takes no page more. Those called longest ago come first."""
        question = self._for_batches(flood, hopeful) or self._for_readings(flood, hopeful or others, others)
        blank, wanted, most = question
        bystanders = self._numbered(np.flatnonzero(self.monitor.reach.reachable).tolist())
        options = (wanted | self._numbered(others), wanted)
        pages = min(
            (pages_for(blank, each, bystanders, most, self._frame_bytes) for each in options), key=len
        )

        def mean_called_ms(page: FloodedRequest) -> float:
            stations = self.workload.station_of[members(page.sources & wanted)]
            return float(called_ms[stations].sum() / max(len(stations), 1))

        pages = sorted(pages, key=mean_called_ms)[: MOST_PAGES if hopeful else 1]
        return [page._replace(number=number) for number, page in enumerate(pages)]

    def named_by(self, pages: list[FloodedRequest]) -> set[int]:
        return set(self.workload.station_of[members(sum(page.sources for page in pages))].tolist())

    def _for_batches(self, flood: Flood, needs: Needs) -> _Question | None:
        """Of the earliest round from which a crowd is missing. Not if it has sums: a new batch might overlap
        one that the base has or will get, and then only one of them could count."""
        round_ms, edition, missing = self.controller.round_ms, self.controller.edition, dict[int, list[int]]()
        for station in (station for station in needs if self.monitor.detector.state[station] == ALIVE):
            end_ms = next_multiple(needs[station].end_ms - 1, round_ms)
            if end_ms <= self.round.end_ms and station not in self.round.covered_in(end_ms):
                missing.setdefault(end_ms, []).append(station)
        end_ms = min((ms for ms, stations in missing.items() if len(stations) > CROWD), default=0)
        if not (end_ms and edition) or edition.plan.has_sums(end_ms):
            return None
        stations = missing[end_ms]
        blank = FloodedRequest(0, flood, 0, end_ms - round_ms, end_ms, (), 0, self._farthest_etx(stations))
        most = max(FEW_BYSTANDERS, len(stations) // PER_BATCH_BYSTANDER)
        return _Question(blank, self._numbered(stations), most)

    def _for_readings(self, flood: Flood, needs: Needs, others: Needs) -> _Question:
        """Of a short span around the earliest window's end. Whoever answers can be asked for the rest."""
        workload, first_end_ms = self.workload, min(need.end_ms for need in needs.values())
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

    def _farthest_etx(self, stations: list[int]) -> int:
        mesh = self.monitor.reach.mesh
        costs = mesh.tree(BASE, mesh.tries)[0][stations]
        return min(int(costs[np.isfinite(costs)].max(initial=0)), 2 * int(mesh.deepest)) + 1

    def _numbered(self, stations: Iterable[int]) -> int:
        return sum(1 << self._number_of[station] for station in stations if station in self._number_of)


def pages_for(
    blank: FloodedRequest, wanted: int, bystanders: int, most_bystanders: int, frame_bytes: int
) -> list[FloodedRequest]:
    """As few as can name all that are wanted. `bystanders` are the sources that would answer if named."""
    options = (_bridged(wanted, gap) for gap in BRIDGED_GAPS)
    allowed = (each for each in options if (each & bystanders & ~wanted).bit_count() <= most_bystanders)
    return min((_cut(blank, sources, frame_bytes) for sources in allowed), key=len)


def _cut(blank: FloodedRequest, sources: int, frame_bytes: int) -> list[FloodedRequest]:
    pages = [blank]
    while sources:
        run = sources & ~(sources + (sources & -sources))  # the lowest
        longer = pages[-1]._replace(sources=pages[-1].sources | run)
        if not pages[-1].sources or len(codec.encode(longer, 0)) <= frame_bytes:
            pages[-1] = longer
        else:
            pages.append(blank._replace(sources=run))
        sources ^= run
    return pages


def _bridged(sources: int, gap: int) -> int:
    """With every gap between two members filled, if it is no longer than this."""
    for low, high in pairwise(members(sources)):
        if high - low <= gap + 1:
            sources |= (1 << high) - (1 << low)
    return sources
