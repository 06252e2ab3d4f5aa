"""Storm mode at the base."""

from collections import deque
from dataclasses import dataclass, field

import numpy as np

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.detector import ALIVE, Event
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.repair.calls import DEAF_CALLS, Calls
from meshjoin.base.repair.downlink import Downlink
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
    first: int = 0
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
    downlink: Downlink

    def __post_init__(self) -> None:
        self._sources = self.workload.zones.by_number[self.monitor.zone].station_of
        self._harvests: dict[int, _Harvest] = {}
        self.trouble_ms = -(1 << 40)
        self._farthest = 0
        self._loose: dict[int, np.ndarray] = {}

    @property
    def is_on(self) -> bool:
        return self.calls.storm_etx > 0

    @property
    def is_harvesting(self) -> bool:
        return not all(each.is_in for each in self._harvests.values())

    def step(self, now_ms: int, lacking: Lacking, is_roll_call: bool) -> None:
        round_, timing, monitor, controller = self.round, self.radio.timing, self.monitor, self.controller
        calls = self.calls
        can_run = K["on"] and controller.editions.latest.get(monitor.zone) and controller.queries and not controller.silence_ms
        if not can_run or now_ms < self.workload.deployment.settings.warmup_ms - 30_000:
            self._harvests, round_.is_harvesting = {}, False
            if self.is_on:
                self._end(now_ms)
            return
        live_ms = timing.live_from_ms(now_ms - 2 * timing.longest_round_ms)
        self._harvests = {ms: each for ms, each in self._harvests.items() if ms > live_ms}
        if round_.end_ms not in self._harvests:
            if self.is_on:
                self._harvests[round_.end_ms] = _Harvest(round_.end_ms, self._speakers(round_.end_ms))
            else:
                self._harvests[round_.end_ms] = _Harvest(round_.end_ms, round_.due[self._sources], 0, True)
        for end_ms, harvest in self._harvests.items():
            self._watch(now_ms, end_ms, harvest)
        round_.is_harvesting = not self._harvests[round_.end_ms].is_in
        is_damaged = monitor.recent_failures(now_ms) > K["fails"]
        if self.is_on:
            if is_damaged or monitor.is_returning(now_ms):
                self.trouble_ms = now_ms
        elif (is_damaged and calls.is_wave_stranded(now_ms)) or self._is_crowd_lost(now_ms, lacking):
            self.trouble_ms = now_ms
        elif now_ms > self.trouble_ms + 10_000:
            return
        if now_ms - calls.sent_ms < timing.sweep_ms(self._farthest):
            return
        left_ms, calm_ms = round_.next_end_ms - now_ms, now_ms - self.trouble_ms
        again = self._to_run_again(now_ms, lacking)
        is_unswept = calls.sent_ms + timing.ahead_ms < round_.next_end_ms
        if self.is_on and not (left_ms <= K["lead"] or self.may_flood(now_ms)):
            again = None
        if (again and (is_unswept or left_ms > K["lead"])) or not self.is_on or calls.sent_ms + timing.ahead_ms < round_.end_ms:
            self._sweep(now_ms, again)
        elif calm_ms > 1000 * K["stay"] and (calm_ms > 600_000 or not controller.reconciler.mending) and not self.is_harvesting and left_ms > 6000:
            self._end(now_ms)
        elif left_ms <= K["lead"] and is_unswept:
            self._sweep(now_ms, None)

    def may_flood(self, now_ms: int) -> bool:
        return not self.is_harvesting

    def _end(self, now_ms: int) -> None:
        self.calls.storm_etx = 0
        self.radio.flood(now_ms, self.calls.next_flood(now_ms, self.monitor.air.is_harsh))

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
        harvest.first = harvest.first or count
        has_begun = 2 * count < harvest.first
        if count and now_ms < harvest.from_ms + timing.harvest_ms(self._farthest) + K["margin"] * (1 if has_begun else 3):
            return
        is_flowing = 10 * (harvest.came[0][1] - harvest.came[-1][1]) >= min(count, 100)
        is_flowing |= any(ms < end_ms and not each.is_in for ms, each in self._harvests.items())
        is_flowing |= now_ms - self.radio.batch_frame_ms < quiet_ms / 2 and count > K["few"]
        if count and is_flowing:
            return
        harvest.is_in = True
        if harvest.runs > 1:
            harvest.runs += 2 * (10 * count > 9 * harvest.first)
            return
        silent = self._sources[is_lacking & (detector.heard_ms[self._sources] < harvest.from_ms)]
        self.calls.note_ignored(harvest.from_ms, silent[self.calls.called_ms[silent] < harvest.from_ms])
        self.rechecks.note_try(now_ms, silent.tolist())
        deaf = silent[self.calls.ignored[silent] >= DEAF_CALLS]
        detector.apply(now_ms, deaf, Event.MISSED)
        if end_ms == self.round.end_ms:
            detector.apply(now_ms, deaf, Event.PROBE_FAILED)

    def _to_run_again(self, now_ms: int, lacking: Lacking) -> tuple[int, int, np.ndarray] | None:
        round_ms = self.controller.round_ms
        if any(each.runs > 1 and not each.is_in for each in self._harvests.values()):
            return None
        is_hopeful = self.calls.ignored[self._sources] < DEAF_CALLS
        found = None
        for end_ms, harvest in sorted(self._harvests.items()):
            if not harvest.is_in or harvest.runs > 3:
                if found:
                    break
                continue
            uncovered = ~self._is_covered(end_ms) & is_hopeful
            if self.round.opened_ms >= end_ms:
                needed = [s for s, n in lacking.urgent.items() if n.start_ms < end_ms and n.end_ms > end_ms - round_ms]
                wanted = uncovered & np.isin(self._sources, needed)
            else:
                wanted = uncovered & harvest.asked
            wanted &= ~np.isin(self._sources, [s for s, ms in self.downlink.holed_ms.items() if ms > end_ms - round_ms])
            if found and (2 * (wanted & found[2]).sum() < found[2].sum() or self._has_sums(end_ms) and (found[2] & ~uncovered).any() or found[1] != end_ms - round_ms):
                break
            if found:
                if self._has_sums(end_ms) or any(map(self._has_sums, range(found[1], found[0], -round_ms))):
                    if (wanted & ~found[2]).sum() > K["few"]:
                        break
                    wanted = found[2]
                found = found[0], end_ms, found[2] | wanted
            elif wanted.sum() > K["few"]:
                found = end_ms - round_ms, end_ms, wanted
        return found

    def _has_sums(self, end_ms: int) -> bool:
        return self.controller.editions.latest[self.monitor.zone].plan.has_sums(end_ms)

    def _sweep(self, now_ms: int, again: tuple[int, int, np.ndarray] | None) -> None:
        timing, monitor, round_ms = self.radio.timing, self.monitor, self.controller.round_ms
        topology = monitor.topology
        mesh = topology.mesh if topology.is_mostly_known else Mesh.mapped(topology.deployment)
        whole = mesh.forest(mesh.tries)[0][self._sources]
        usual, now = (np.percentile([*each[np.isfinite(each)], 0], 97) for each in (whole, monitor.reached_etx()[self._sources]))
        self.calls.storm_etx = self._farthest = int(np.clip(now, usual, 1.5 * usual)) + 2
        flood = self.calls.next_flood(now_ms, monitor.air.is_harsh, bool(K["thorough"]))
        at_ms = 1000 * flood.stamp_s
        pages = []
        if again:
            start_ms, end_ms, wanted = again
            blank, ends_ms = FloodedRequest(0, flood, 0, start_ms, end_ms, (), 0), range(end_ms, start_ms, -round_ms)
            barred = np.any([self._is_covered(ms) & self._has_sums(ms) for ms in ends_ms], axis=0)
            frame_bytes = self.workload.deployment.settings.radio.frame_bytes
            bits, living = _bits(wanted), _bits(self.calls.ignored[self._sources] < DEAF_CALLS)
            pages = pages_for(blank, bits, living, int(wanted.sum()) // 2, frame_bytes, _bits(barred))
            pages = sorted(pages, key=lambda page: -(page.sources & bits).bit_count())[:MOST_PAGES]
            pages = [page._replace(number=number) for number, page in enumerate(pages)]
            asked = np.zeros(len(self._sources), bool)
            for page in pages:
                asked[members(page.sources)] = True
            for ms in ends_ms:
                runs = max(self._harvests[ms].runs, 1) + 1
                self._harvests[ms] = _Harvest(at_ms + timing.sweep_ms(self._farthest), asked, runs)
        self.radio.flood(now_ms, flood, pages)


def _bits(mask: np.ndarray) -> int:
    return int.from_bytes(np.packbits(mask, bitorder="little").tobytes(), "little")
