"""Storm mode at the base."""

from collections import deque
from dataclasses import dataclass, field

import numpy as np

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.detector import ALIVE, Event
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.repair.calls import DEAF_CALLS, Calls
from meshjoin.base.repair.needs import CROWD, Lacking, Needs, Rechecks
from meshjoin.base.repair.pages import MOST_PAGES, pages_for
from meshjoin.base.round import Round
from meshjoin.gateway.interface import Gateway
from meshjoin.knobs import K
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.workload import Workload
from meshjoin.wire.messages import FloodedRequest
from meshjoin.wire.sets import members


@dataclass
class _Harvest:
    from_ms: int
    asked: np.ndarray
    runs: int = 1
    is_in: bool = False
    came: deque[tuple[int, int]] = field(default_factory=deque)


@dataclass
class Storm:
    workload: Workload
    round: Round
    controller: Controller
    monitor: Monitor
    calls: Calls
    rechecks: Rechecks
    radio: Gateway

    def __post_init__(self) -> None:
        self._sources = self.workload.zones.by_number[self.monitor.zone].station_of
        self._harvests: dict[int, _Harvest] = {}
        self.trouble_ms = self._until_ms = self._swept_ms = -(1 << 40)
        self._farthest = 0
        self._loose: dict[int, np.ndarray] = {}

    def is_on(self, now_ms: int) -> bool:
        return now_ms <= self._until_ms

    @property
    def is_harvesting(self) -> bool:
        return not all(each.is_in for each in self._harvests.values())

    def step(self, now_ms: int, lacking: Lacking, is_roll_call: bool) -> None:
        round_, timing, monitor, controller = self.round, self.radio.timing, self.monitor, self.controller
        if not (K["on"] and controller.editions.latest.get(monitor.zone) and controller.queries) or controller.silence_ms:
            self._harvests, round_.is_harvesting = {}, False
            return
        live_ms = timing.live_from_ms(now_ms)
        self._harvests = {ms: each for ms, each in self._harvests.items() if ms > live_ms}
        if round_.end_ms not in self._harvests:
            if round_.end_ms <= self._until_ms:
                self._harvests[round_.end_ms] = _Harvest(round_.end_ms, self._speakers(round_.end_ms))
            else:
                self._harvests[round_.end_ms] = _Harvest(round_.end_ms, round_.due[self._sources], 0, True)
        for end_ms, harvest in self._harvests.items():
            self._watch(now_ms, end_ms, harvest)
        round_.is_harvesting = not self._harvests[round_.end_ms].is_in
        if now_ms < self.workload.deployment.settings.warmup_ms - 30_000:
            return
        is_damaged = monitor.recent_failures(now_ms) > K["fails"]
        if self.is_on(now_ms):
            if is_damaged or monitor.is_returning(now_ms):
                self.trouble_ms = now_ms
        elif (is_damaged and self.calls.is_wave_stranded(now_ms)) or self._is_crowd_lost(now_ms, lacking):
            self.trouble_ms = now_ms
        if now_ms - self.trouble_ms > 1000 * K["stay"] and not (self.is_on(now_ms) and controller.reconciler.mending and now_ms - self.trouble_ms < 600_000):
            return
        if now_ms - self.calls.sent_ms < timing.sweep_ms(self._farthest):
            return
        left_ms = round_.next_end_ms - now_ms
        again = self._to_run_again(now_ms, lacking)
        is_stale = now_ms - self.calls.sent_ms > 8000 or self._until_ms < round_.next_end_ms + controller.round_ms
        if again or not self.is_on(now_ms) or (left_ms <= K["lead"] and is_stale):
            self._sweep(now_ms, again)

    def left_to_requests(self, now_ms: int, needs: Needs) -> Needs:
        """Without those whom a harvest or a sweep is seeing to."""
        left, round_ms = dict(needs), self.controller.round_ms
        ignored = self.calls.ignored
        for end_ms, harvest in self._harvests.items():
            if not harvest.is_in:
                for s in self._sources[harvest.asked & ~self._has_spoken(end_ms)].tolist():
                    if s in left and left[s].round_end_ms(round_ms) >= end_ms and left[s].start_ms >= end_ms - round_ms:
                        del left[s]
                    elif s in left and left[s].round_end_ms(round_ms) == end_ms:
                        del left[s]
        for least in (DEAF_CALLS, 1):
            silent = [s for s in left if ignored[s] >= 1]
            if len(silent) > K["few"]:
                left = {s: need for s, need in left.items() if ignored[s] < least}
        return left

    def _is_crowd_lost(self, now_ms: int, lacking: Lacking) -> bool:
        if self.calls.is_flowing or not self.monitor.recent_failures(now_ms):
            return False
        is_hopeful = (self.monitor.detector.state == ALIVE) & (self.calls.ignored == 0)
        if self.round.is_wave_flowing(now_ms, self.round.end_ms, now_ms):
            return False
        return bool(is_hopeful[list(lacking.urgent)].sum() > 2 * CROWD)

    def _speakers(self, end_ms: int) -> np.ndarray:
        has_period, is_due = np.zeros((2, len(self._sources)), bool)
        for period_ms, speakers in self.controller.editions.periods.items():
            has_period |= speakers[self._sources]
            is_due |= speakers[self._sources] & (end_ms % period_ms == 0)
        return is_due | (~has_period if K["wake"] else self.round.due[self._sources])

    def _is_covered(self, end_ms: int) -> np.ndarray:
        return np.isin(self._sources, list(self.round.covered_in(end_ms)))

    def _has_spoken(self, end_ms: int) -> np.ndarray:
        return self._is_covered(end_ms)

    def _watch(self, now_ms: int, end_ms: int, harvest: _Harvest) -> None:
        if harvest.is_in:
            return
        timing, detector = self.radio.timing, self.monitor.detector
        quiet_ms = K["quiet"] * (1.5 if self.monitor.air.is_harsh else 1)
        is_lacking = harvest.asked & ~self._is_covered(end_ms)
        count = int((is_lacking & (self.calls.ignored[self._sources] < DEAF_CALLS)).sum())
        harvest.came.append((now_ms, int(is_lacking.sum())))
        while len(harvest.came) > 1 and harvest.came[1][0] <= now_ms - quiet_ms:
            harvest.came.popleft()
        if now_ms < harvest.from_ms + timing.harvest_ms(self._farthest) + K["margin"] * bool(count):
            return
        is_flowing = 10 * (harvest.came[0][1] - harvest.came[-1][1]) >= min(count, 100)
        is_flowing |= now_ms - self.radio.batch_frame_ms < quiet_ms / 2 and count > K["few"]
        if count and is_flowing:
            return
        harvest.is_in = True
        silent = self._sources[is_lacking & (detector.heard_ms[self._sources] < harvest.from_ms)]
        self.calls.note_ignored(harvest.from_ms, silent)
        self.rechecks.note_try(now_ms, silent.tolist())
        deaf = silent[self.calls.ignored[silent] >= DEAF_CALLS]
        detector.apply(now_ms, deaf, Event.MISSED)
        if end_ms == self.round.end_ms:
            detector.apply(now_ms, deaf, Event.PROBE_FAILED)

    def _to_run_again(self, now_ms: int, lacking: Lacking) -> tuple[int, np.ndarray] | None:
        timing, round_ms = self.radio.timing, self.controller.round_ms
        if any(each.runs > 1 and not each.is_in for each in self._harvests.values()):
            return None
        is_hopeful = self.calls.ignored[self._sources] < DEAF_CALLS
        for end_ms, harvest in sorted(self._harvests.items()):
            if not harvest.is_in or harvest.runs > 3 or end_ms < timing.live_from_ms(now_ms + 12_000):
                continue
            wanted = ~self._is_covered(end_ms) & is_hopeful
            if self.round.opened_ms >= end_ms:
                needed = [s for s, n in lacking.urgent.items() if n.start_ms < end_ms and n.end_ms > end_ms - round_ms]
                wanted &= np.isin(self._sources, needed)
            else:
                wanted &= harvest.asked
            if harvest.runs:  # one that was heard meanwhile has had no batch to give
                wanted &= (self.monitor.detector.heard_ms[self._sources] < harvest.from_ms) | (self.controller.statistics.spoke_ms[self._sources] > end_ms)
            if wanted.sum() > K["few"]:
                return end_ms, wanted | (harvest.asked & ~self._is_covered(end_ms) & is_hopeful & (not harvest.runs))
        return None

    def _sweep(self, now_ms: int, again: tuple[int, np.ndarray] | None) -> None:
        timing, monitor = self.radio.timing, self.monitor
        topology = monitor.topology
        mesh = topology.mesh if topology.is_mostly_known else Mesh.mapped(topology.deployment)
        whole = mesh.forest(mesh.tries)[0][self._sources]
        usual, now = (np.percentile([*each[np.isfinite(each)], 0], 97) for each in (whole, monitor.reached_etx()[self._sources]))
        self._farthest = int(np.clip(now, usual, 1.5 * usual)) + 2
        flood = self.calls.next_flood(now_ms, monitor.air.is_harsh, bool(K["thorough"]))
        at_ms = 1000 * flood.stamp_s
        pages = [FloodedRequest(0, flood, 0, at_ms, at_ms, (), 0, self._farthest, is_sweep=True)]
        if again:
            end_ms, wanted = again
            blank = pages[0]._replace(start_ms=end_ms - self.controller.round_ms, end_ms=end_ms)
            has_sums = self.controller.editions.latest[monitor.zone].plan.has_sums(end_ms)
            most = 0 if has_sums else int(wanted.sum()) // 2
            frame_bytes = self.workload.deployment.settings.radio.frame_bytes
            bits = _bits(wanted)
            pages = pages_for(blank, bits, _bits(self._is_covered(end_ms)), most, frame_bytes, bridges_freely=True)
            pages = sorted(pages, key=lambda page: -(page.sources & bits).bit_count())[:MOST_PAGES]
            pages = [page._replace(number=number) for number, page in enumerate(pages)]
            asked = np.zeros(len(self._sources), bool)
            for page in pages:
                asked[members(page.sources)] = True
            runs = max(self._harvests[end_ms].runs, 1) + 1
            self._harvests[end_ms] = _Harvest(at_ms + timing.sweep_ms(self._farthest), asked, runs)
        self._until_ms = at_ms + timing.storm_ms
        self.radio.flood(now_ms, flood, pages)


def _bits(mask: np.ndarray) -> int:
    return int.from_bytes(np.packbits(mask, bitorder="little").tobytes(), "little")
