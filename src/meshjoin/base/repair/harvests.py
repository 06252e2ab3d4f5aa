"""What has come of each recent round, and whether more of it is on its way.

In storm mode every source speaks in every round, so a harvest is also a roll call: a source that is silent in
three in a row is taken to be down, with no probe. Masks are by a source's number in its zone's directory.
"""

from collections import deque
from dataclasses import dataclass, field

import numpy as np

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.detector import ALIVE, Event
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.repair.calls import DEAF_CALLS, Calls
from meshjoin.base.repair.needs import CROWD, Needs, Rechecks
from meshjoin.base.round import Round
from meshjoin.gateway.interface import Gateway

MARGIN_TRIES = 37  # after the timetable, for the last hops. Three times as many until half has come
QUIET_TRIES = (
    49  # in which hardly anything more has come, when a harvest is in. Half as many more in harsh air
)
TRICKLE_SHARE, TRICKLE_SOURCES = 0.1, 10  # of those lacking, or so many: fewer than both is hardly anything
MOST_RERUNS = 3


@dataclass
class Harvest:
    """One round's, or one rerun of it."""

    from_ms: int  # when its timetable begins
    asked: np.ndarray
    is_swept: bool = True  # or it went up the tree
    reruns: int = 0
    is_in: bool = False
    awaited: int = 0  # at first
    lacking: deque[tuple[int, int]] = field(default_factory=deque)  # lately: when, and how many


@dataclass
class Harvests:
    sources: np.ndarray
    round: Round
    controller: Controller
    monitor: Monitor
    calls: Calls
    rechecks: Rechecks
    radio: Gateway

    def __post_init__(self) -> None:
        self.by_end: dict[int, Harvest] = {}

    @property
    def are_in(self) -> bool:
        return all(harvest.is_in for harvest in self.by_end.values())

    @property
    def is_hopeful(self) -> np.ndarray:
        """It has not been silent in the last two."""
        return self.calls.ignored[self.sources] < DEAF_CALLS

    def is_covered(self, end_ms: int) -> np.ndarray:
        return np.isin(self.sources, list(self.round.covered_in(end_ms)))

    def watch(self, now_ms: int) -> int:
        """In every step. Returns how many sources it has found to have fallen silent."""
        end_ms, timing = self.round.end_ms, self.radio.timing
        needed_from_ms = timing.live_from_ms(
            timing.live_from_ms(now_ms)
        )  # by windows as long as the deadline
        self.by_end = {ms: harvest for ms, harvest in self.by_end.items() if ms > needed_from_ms}
        if end_ms not in self.by_end and self.calls.storm_etx:
            self.by_end[end_ms] = Harvest(end_ms, self._speakers(end_ms))
        elif end_ms not in self.by_end:
            self.by_end[end_ms] = Harvest(end_ms, self.round.due[self.sources], is_swept=False, is_in=True)
        fallen = sum(self._follow(now_ms, ms, each) for ms, each in self.by_end.items() if not each.is_in)
        self.round.is_harvesting = not self.by_end[end_ms].is_in
        return fallen

    def forget(self) -> None:
        self.by_end, self.round.is_harvesting = {}, False

    def note_rerun(self, end_ms: int, from_ms: int, asked: np.ndarray) -> None:
        self.by_end[end_ms] = Harvest(from_ms, asked, reruns=self.by_end[end_ms].reruns + 1)

    def left_to_requests(self, needs: Needs) -> Needs:
        """Without the sources whose batches are on their way, and without a crowd of silent ones."""
        left, round_ms, ignored = dict(needs), self.controller.round_ms, self.calls.ignored
        for end_ms, harvest in self.by_end.items():
            coming = [] if harvest.is_in else self.sources[harvest.asked & ~self.is_covered(end_ms)].tolist()
            for station in left.keys() & coming:
                last_ms = left[station].round_end_ms(round_ms)
                if last_ms == end_ms or (last_ms > end_ms and left[station].start_ms >= end_ms - round_ms):
                    del left[station]
        for silences in (DEAF_CALLS, 1):
            if np.count_nonzero(ignored[list(left)]) > CROWD:
                left = {station: need for station, need in left.items() if ignored[station] < silences}
        return left

    def _speakers(self, end_ms: int) -> np.ndarray:
        """Those that have that round by the plan, and the followers, which a sweep wakes."""
        has_period, is_due = np.zeros((2, len(self.sources)), bool)
        for period_ms, speakers in self.controller.editions.periods.items():
            has_period |= speakers[self.sources]
            is_due |= speakers[self.sources] & (end_ms % period_ms == 0)
        return is_due | ~has_period

    def _follow(self, now_ms: int, end_ms: int, harvest: Harvest) -> int:
        is_lacking = harvest.asked & ~self.is_covered(end_ms)
        awaited = int((is_lacking & self.is_hopeful).sum())
        harvest.awaited = harvest.awaited or awaited
        harvest.lacking.append((now_ms, int(is_lacking.sum())))
        if awaited and self._is_coming(now_ms, end_ms, harvest, awaited):
            return 0
        harvest.is_in = True
        if not harvest.reruns:
            return self._count_silence(now_ms, end_ms, self.sources[is_lacking])
        if awaited > (1 - TRICKLE_SHARE) * harvest.awaited:  # they are dead, so another would bring no more
            harvest.reruns = MOST_RERUNS
        return 0

    def _is_coming(self, now_ms: int, end_ms: int, harvest: Harvest, awaited: int) -> bool:
        timing, lacking = self.radio.timing, harvest.lacking
        quiet_ms = QUIET_TRIES * timing.crowded_ms * (2 + self.monitor.air.is_harsh) // 2
        while len(lacking) > 1 and lacking[1][0] <= now_ms - quiet_ms:
            lacking.popleft()
        margin_ms = MARGIN_TRIES * timing.crowded_ms * (1 if 2 * awaited < harvest.awaited else 3)
        return (
            now_ms < harvest.from_ms + timing.harvest_ms(self.calls.storm_etx) + margin_ms
            or lacking[0][1] - lacking[-1][1] >= min(TRICKLE_SHARE * awaited, TRICKLE_SOURCES)
            or (awaited > CROWD and 2 * (now_ms - self.radio.batch_frame_ms) < quiet_ms)
            or any(ms < end_ms and not earlier.is_in for ms, earlier in self.by_end.items())
        )

    def _count_silence(self, now_ms: int, end_ms: int, uncovered: np.ndarray) -> int:
        """One silence may be a lost batch, and the next a slow one. It takes three, or two of a suspect."""
        calls, detector = self.calls, self.monitor.detector
        silent = uncovered[detector.heard_ms[uncovered] < end_ms]
        calls.note_ignored(end_ms, silent[calls.called_ms[silent] < end_ms])
        self.rechecks.note_try(now_ms, silent.tolist())
        deaf = silent[calls.ignored[silent] >= DEAF_CALLS + (detector.state[silent] == ALIVE)]
        detector.apply(now_ms, deaf, Event.MISSED)
        if end_ms == self.round.end_ms:
            detector.apply(now_ms, deaf, Event.PROBE_FAILED)
        return int((calls.ignored[silent] == 1).sum())
