"""Which rounds a sweep asks for again, and of whom.

A crowd that is missing from a round makes its batches again from its logs, and they come home merged. That
holds for rounds with sums too, since the question voids all older batches that are still on their way, and
names no source that the base already has. Masks are by a source's number in its zone's directory.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from meshjoin.base.repair.downlink import Downlink
from meshjoin.base.repair.harvests import MOST_RERUNS, Harvests
from meshjoin.base.repair.needs import CROWD, Needs
from meshjoin.base.repair.pages import MOST_PAGES, pages_for
from meshjoin.wire.messages import Flood, FloodedRequest
from meshjoin.wire.sets import members


class Rerun(NamedTuple):
    ends_ms: list[int]  # of rounds that follow each other
    wanted: np.ndarray


@dataclass
class Reruns:
    harvests: Harvests
    downlink: Downlink
    frame_bytes: int

    def due(self, urgent: Needs) -> Rerun | None:
        """The earliest round that live windows lack of a crowd, with the next ones that lack the same crowd.
        There is one rerun at a time, since each voids what came before."""
        harvests, rerun = self.harvests, None
        if any(each.reruns and not each.is_in for each in harvests.by_end.values()):
            return None
        for end_ms, harvest in sorted(harvests.by_end.items()):
            is_open = harvest.is_in and harvest.reruns < MOST_RERUNS
            wanted = self._wanted(end_ms, urgent) if is_open else np.zeros_like(harvest.asked)
            if rerun is None:
                rerun = Rerun([end_ms], wanted) if wanted.sum() > CROWD else None
            elif longer := self._prolonged(rerun, end_ms, wanted):
                rerun = longer
            else:
                break
        return rerun

    def ask(self, rerun: Rerun, flood: Flood) -> list[FloodedRequest]:
        """The pages of that sweep, which the caller must send. Those whom they have no room for must wait."""
        harvests, ends_ms = self.harvests, rerun.ends_ms
        blank = FloodedRequest(0, flood, 0, ends_ms[0] - harvests.controller.round_ms, ends_ms[-1], (), 0)
        barred = np.any([harvests.is_covered(ms) & self._has_sums(ms) for ms in ends_ms], axis=0)
        wanted, bystanders = _bits(rerun.wanted), _bits(harvests.is_hopeful)
        pages = pages_for(blank, wanted, bystanders, wanted.bit_count() // 2, self.frame_bytes, _bits(barred))
        pages = sorted(pages, key=lambda page: -(page.sources & wanted).bit_count())[:MOST_PAGES]
        asked = np.zeros_like(rerun.wanted)
        asked[[source for page in pages for source in members(page.sources)]] = True
        from_ms = 1000 * flood.stamp_s + harvests.radio.timing.sweep_ms(flood.storm_etx)
        for end_ms in ends_ms:
            harvests.note_rerun(end_ms, from_ms, asked)
        return [page._replace(number=number) for number, page in enumerate(pages)]

    def _wanted(self, end_ms: int, urgent: Needs) -> np.ndarray:
        """Once the next harvest has shown which of them are alive, only those. A hole leaves no batch."""
        harvests, sources = self.harvests, self.harvests.sources
        start_ms = end_ms - harvests.controller.round_ms
        wanted: np.ndarray = harvests.is_hopeful & ~harvests.is_covered(end_ms)
        if harvests.round.opened_ms >= end_ms:
            wanted &= np.isin(
                sources, [s for s, n in urgent.items() if n.start_ms < end_ms and start_ms < n.end_ms]
            )
        else:
            wanted &= harvests.by_end[end_ms].asked
        wanted &= ~np.isin(sources, [s for s, ms in self.downlink.holed_ms.items() if ms > start_ms])
        later = harvests.by_end.get(end_ms + harvests.controller.round_ms)
        is_alive = (harvests.calls.ignored[sources] == 0) & (
            harvests.controller.statistics.spoke_ms[sources] > end_ms
        )
        is_shown = later and later.is_in and later.is_swept and (wanted & is_alive).sum() > CROWD
        return wanted & is_alive if is_shown else wanted

    def _prolonged(self, rerun: Rerun, end_ms: int, wanted: np.ndarray) -> Rerun | None:
        """By that round, if most of the same sources lack it, and none would be counted twice in a sum."""
        ends_ms, harvests = [*rerun.ends_ms, end_ms], self.harvests
        is_next = rerun.ends_ms[-1] + harvests.controller.round_ms == end_ms
        if not is_next or 2 * (wanted & rerun.wanted).sum() < rerun.wanted.sum():
            return None
        if not any(map(self._has_sums, ends_ms)):
            return Rerun(ends_ms, rerun.wanted | wanted)
        would_overlap = self._has_sums(end_ms) and (rerun.wanted & harvests.is_covered(end_ms)).any()
        return (
            None if would_overlap or (wanted & ~rerun.wanted).sum() > CROWD else Rerun(ends_ms, rerun.wanted)
        )

    def _has_sums(self, end_ms: int) -> bool:
        return self.harvests.controller.editions.latest[self.harvests.monitor.zone].plan.has_sums(end_ms)


def _bits(mask: np.ndarray) -> int:
    return int.from_bytes(np.packbits(mask, bitorder="little").tobytes(), "little")
