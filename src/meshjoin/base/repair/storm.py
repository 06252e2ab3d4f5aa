"""Storm mode: after wide damage the mesh leaves its tree, and each round goes by a fixed timetable.

    sweep      round ends                                        sweep      next round ends
      |--flood--|---- the harvest, farthest first ----|-- all else --|--flood--|

A broken tree is found out one failure at a time, and each costs tries, copies and news. A *sweep* finds all
the ways that work at once: it is a flood, and only living nodes pass it on. So the base sends one just before
each round ends. `harvests` follows what comes, `reruns` asks again for what a crowd has lost, and
`node/storm.py` is the nodes' part.

    it begins    when many nodes have failed with a wave stranded behind them, or a crowd's round is lost
    it lasts     while nodes keep failing or returning
    it ends      when they have not for four minutes and the tree has been mended, and after ten in any case
"""

from dataclasses import dataclass

import numpy as np

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.detector import ALIVE
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.repair.calls import FEW_FAILURES, STRANDED, Calls
from meshjoin.base.repair.downlink import Downlink
from meshjoin.base.repair.harvests import Harvests
from meshjoin.base.repair.needs import FEW_SOURCES, Lacking, Rechecks
from meshjoin.base.repair.reruns import Rerun, Reruns
from meshjoin.base.round import Round
from meshjoin.gateway.interface import Gateway
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import PACKET_LIFE_MS, STORM_MS
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.workload import Workload
from meshjoin.wire.messages import Flood

STORM_MODE = False
"""TODO"""

LEAD_TRIES = 67  # before a round ends, when its sweep goes
CALM_MS, LONGEST_MS = STORM_MS + 60_000, 600_000  # so it outlasts the storm of a node that was cut off
MENDING_MS = 60_000  # of calm, after which the tree is mended
ENTRY_MS = 10_000  # for which a cause to begin holds, while an earlier flood spreads
FARTHEST_PERCENTILE, DETOUR_SHARE, SPARE_ETX = 97, 1.5, 2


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
        sources = self.workload.zones.by_number[self.monitor.zone].station_of
        self.harvests = Harvests(
            sources, self.round, self.controller, self.monitor, self.calls, self.rechecks, self.radio
        )
        self._reruns = Reruns(
            self.harvests, self.downlink, self.workload.deployment.settings.radio.frame_bytes
        )
        self._trouble_ms = -NEVER

    @property
    def is_on(self) -> bool:
        return self.calls.storm_etx > 0

    def is_easing(self, now_ms: int) -> bool:
        """Then a tree that is laid may last."""
        return now_ms - self._trouble_ms > MENDING_MS

    def resume(self, now_ms: int, heard: Flood) -> None:
        """A base that has just started goes on with the storm that its neighbours are in."""
        if STORM_MODE and heard.storm_etx and now_ms - 1000 * heard.stamp_s < STORM_MS:
            self.calls.storm_etx, self._trouble_ms = heard.storm_etx, now_ms

    def step(self, now_ms: int, lacking: Lacking) -> None:
        """Sends at most one flood: a sweep, or the one that ends the storm."""
        is_free = now_ms - self.calls.sent_ms >= self.radio.timing.sweep_ms(self.calls.storm_etx)
        if not self._is_of_use(now_ms):
            self.harvests.forget()
            if self.is_on and is_free and (self.controller.plan or self.is_easing(now_ms)):
                self._end(now_ms)
            return
        if self.harvests.watch(now_ms) > FEW_SOURCES or self._is_troubled(now_ms, lacking):
            self._trouble_ms = now_ms
        if is_free and self.is_on:
            self._keep_timetable(now_ms, lacking)
        elif is_free and now_ms - self._trouble_ms <= ENTRY_MS:
            self._sweep(now_ms, self._reruns.due(lacking.urgent))

    def _is_of_use(self, now_ms: int) -> bool:
        """Sources that speak only every few minutes would spend more on sweeps than on their rounds."""
        controller, settings = self.controller, self.workload.deployment.settings
        if not STORM_MODE or settings.has_gateways or now_ms < settings.warmup_ms - PACKET_LIFE_MS:
            return False
        return bool(controller.editions.latest and controller.queries and not controller.silence_ms)

    def _is_troubled(self, now_ms: int, lacking: Lacking) -> bool:
        calls, monitor, failures = self.calls, self.monitor, self.monitor.recent_failures(now_ms)
        if self.is_on:
            return failures > FEW_FAILURES or monitor.is_returning(now_ms)
        if failures > FEW_FAILURES and calls.is_wave_stranded(now_ms):
            return True
        if not failures or calls.is_flowing or self.round.is_wave_flowing(now_ms, self.round.end_ms, now_ms):
            return False
        lacked = list(lacking.urgent)
        return bool(
            ((monitor.detector.state[lacked] == ALIVE) & (calls.ignored[lacked] == 0)).sum() > STRANDED
        )

    def _keep_timetable(self, now_ms: int, lacking: Lacking) -> None:
        """A flood slows a harvest by seconds. So only the next round's sweep goes while one is coming."""
        round_, timing, calm_ms = self.round, self.radio.timing, now_ms - self._trouble_ms
        swept_until_ms = self.calls.sent_ms + timing.ahead_ms
        is_time = round_.next_end_ms - now_ms <= min(LEAD_TRIES * timing.crowded_ms, timing.ahead_ms)
        is_owed = swept_until_ms < (round_.next_end_ms if is_time else round_.end_ms)
        is_spare = self.harvests.are_in and not is_time
        rerun = self._reruns.due(lacking.urgent) if is_owed or is_spare else None
        if is_owed or rerun:
            self._sweep(now_ms, rerun)
        elif is_spare and calm_ms > (LONGEST_MS if self.controller.reconciler.mending else CALM_MS):
            self._end(now_ms)

    def _sweep(self, now_ms: int, rerun: Rerun | None) -> None:
        self.calls.storm_etx = self._farthest_etx()
        flood = self.calls.next_flood(now_ms, self.monitor.air.is_harsh)
        self.radio.flood(now_ms, flood, self._reruns.ask(rerun, flood) if rerun else [])

    def _end(self, now_ms: int) -> None:
        self.calls.storm_etx = 0
        self.radio.flood(now_ms, self.calls.next_flood(now_ms, self.monitor.air.is_harsh))

    def _farthest_etx(self) -> int:
        """Of nearly all sources, with some allowance for ways round the damage."""
        topology, sources = self.monitor.topology, self.harvests.sources
        mesh = topology.mesh if topology.is_mostly_known else Mesh.mapped(topology.deployment)
        whole, damaged = (
            np.percentile([*costs[np.isfinite(costs)], 0], FARTHEST_PERCENTILE)
            for costs in (mesh.forest(mesh.tries)[0][sources], self.monitor.reached_etx()[sources])
        )
        return int(np.clip(damaged, whole, DETOUR_SHARE * whole)) + SPARE_ETX
