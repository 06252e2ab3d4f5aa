"""When to give up on source routes, and for whom to flood a request instead.

A flood is sent for a lost district, for sources that routes should have settled by now, and to confirm that a
source is cut off. It is never sent while the answers to an earlier one are still coming in.
"""

from dataclasses import dataclass, field

import numpy as np

from meshjoin.base.health.detector import DOWN, Event
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.repair.downlink import Downlink
from meshjoin.base.repair.flooded import FloodedRequests
from meshjoin.base.repair.needs import FEW_SOURCES, MANY_SOURCES, Lacking, Needs, Rechecks, Urgency
from meshjoin.base.round import Round
from meshjoin.gateway.interface import Gateway
from meshjoin.wire.messages import Flood

STALLED_TRIES = 40  # without an answer
MOST_PRESSED = {Urgency.EARLY: 0, Urgency.LATE: FEW_SOURCES, Urgency.LAST_CHANCE: MANY_SOURCES}
"""If the earliest window lacks no more sources than this, they are flooded for even if they may be queued."""


@dataclass
class Escalation:
    round: Round
    monitor: Monitor
    downlink: Downlink
    flooded: FloodedRequests
    rechecks: Rechecks
    radio: Gateway
    _silent_ms: dict[int, int] = field(default_factory=dict, init=False)  # since when each owes an answer

    def suspect_the_deaf(self, now_ms: int) -> None:
        """Several floods that nobody has answered count as a failed probe, unless the way may just have
        opened: some node has come back since the last was sent."""
        detector = self.monitor.detector
        unanswered = self.flooded.unanswered(now_ms, detector.heard_ms)
        if detector.returned_ms.max() > self.flooded.sent_ms:
            return
        detector.apply(now_ms, unanswered, Event.PROBE_FAILED)
        detector.apply(now_ms, unanswered, Event.MISSED)

    def keep_to(self, needs: Needs) -> None:
        heard_ms = self.monitor.detector.heard_ms
        self._silent_ms = {s: max(ms, heard_ms[s]) for s, ms in self._silent_ms.items() if s in needs}

    def note_sought(self, now_ms: int, stations: list[int]) -> None:
        self._silent_ms = dict.fromkeys(stations, now_ms) | self._silent_ms

    def confirmed_cut_off(self, now_ms: int) -> np.ndarray:
        """The base may not know every link. So a source that lies behind dead nodes, or was probed only
        over links that the map suggests, is given up only once it has ignored a flood as well."""
        detector = self.monitor.detector
        has_ignored = self.flooded.ignored(now_ms, detector.heard_ms) > 0
        was_probed = (detector.state >= DOWN) & self.monitor.is_probe_conclusive
        return self.monitor.reach.cut_off & (was_probed | has_ignored)

    def lost_district(self, needs: Needs) -> set[int]:
        """To probe each of many silent sources that lie together would fill the air around them."""
        reach = self.monitor.reach
        silent = [station for station in needs if not reach.reachable[station]]
        is_large = len(silent) > 2 * FEW_SOURCES and reach.border[silent].sum() > FEW_SOURCES
        return set(silent) if is_large and self.flooded.is_compact(silent, reach.reachable) else set()

    def step(self, now_ms: int, needs: Needs, lacking: Lacking, urgency: Urgency, district: set[int]) -> None:
        flooded, reach, detector = self.flooded, self.monitor.reach, self.monitor.detector
        if not self._may_flood(now_ms):
            return
        is_harsh, is_last_chance = self.monitor.air.is_harsh, urgency == Urgency.LAST_CHANCE
        probing_ms = self.radio.timing.give_up_ms(is_harsh, is_probe=True) * (not is_last_chance)
        since_ms = now_ms - self._stalled_ms - probing_ms
        overdue = [station for station, ms in self._silent_ms.items() if station in needs and ms < since_ms]
        called = self._out_of_reach(now_ms, needs, district) + self._in_reach(
            now_ms, overdue, lacking, urgency
        )
        is_stalled = now_ms - self.downlink.progress_ms > self._stalled_ms
        causes = [*district, *(station for station in called if reach.cut_off[station] and is_stalled)]
        if is_stalled or urgency >= Urgency.LATE:
            was_down = detector.found_down_since()
            causes += [s for s in set(overdue).intersection(called) if is_last_chance or not was_down[s]]
        if flooded.is_worth_calling(now_ms, detector.heard_ms, self.round.end_ms)[causes].any():
            flood = self.radio.next_flood(now_ms, is_harsh, flooded.needs_care(causes, detector.returned_ms))
            self.flood(now_ms, flood, {s: needs[s] for s in (*called, *district)}, lacking)

    def flood(self, now_ms: int, flood: Flood, needs: Needs, lacking: Lacking) -> None:
        reach = self.monitor.reach
        self.rechecks.note_try(now_ms, list(needs))
        self._silent_ms |= {station: now_ms for station in needs if reach.reachable[station]}
        end_ms = max(lacking.earliest[s].end_ms if s in lacking.earliest else 0 for s in needs)
        end_ms = end_ms or max(need.end_ms for need in needs.values())
        self.radio.flood(now_ms, flood, self.flooded.pages(now_ms, flood, needs, reach, end_ms))

    def renew_gradient(self, now_ms: int) -> None:
        """Relays that start again together learn their costs from those behind them, and nobody reports a
        failure. A flood mends that, and fetches the batches that were parked meanwhile."""
        if self._may_flood(now_ms):
            self.flooded.note_roll_call(now_ms)
            self.radio.flood(now_ms, self.radio.next_flood(now_ms, self.monitor.air.is_harsh))

    @property
    def _stalled_ms(self) -> int:
        return STALLED_TRIES * self.radio.timing.crowded_ms

    def _may_flood(self, now_ms: int) -> bool:
        return self.flooded.is_ready(now_ms) and not (
            self.flooded.is_being_answered(now_ms, self.monitor.detector.heard_ms)
            or self.round.is_backed_up(now_ms)
            or self.round.is_still_jammed(now_ms)
        )

    def _out_of_reach(self, now_ms: int, needs: Needs, district: set[int]) -> list[int]:
        """But for those that are scattered, and left to probes. A node that has never been heard of is
        looking for the mesh itself, so one flood is enough for it."""
        reach, state = self.monitor.reach, self.monitor.detector.state
        is_settled = self.confirmed_cut_off(now_ms) & ~self.monitor.topology.is_known
        silent = [station for station in needs if not (reach.reachable[station] or is_settled[station])]
        if not district and reach.border[silent].sum() > FEW_SOURCES:
            return [station for station in silent if not reach.border[station] and state[station] < DOWN]
        return silent

    def _in_reach(self, now_ms: int, overdue: list[int], lacking: Lacking, urgency: Urgency) -> list[int]:
        """While answers keep coming, most of many are only queued, unless their routes are in doubt."""
        reachable, is_known = self.monitor.reach.reachable, self.monitor.topology.is_known
        stations = [station for station in overdue if reachable[station]]
        is_silent = now_ms - self.downlink.answered_ms > self._stalled_ms * (
            2 + 2 * self.monitor.air.is_harsh
        )
        if len(stations) > FEW_SOURCES and not is_silent:
            first = {station for station in lacking.earliest if reachable[station]}
            pressed = self.downlink.rerouted | (first if len(first) <= MOST_PRESSED[urgency] else set())
            stations = [station for station in stations if station in pressed or not is_known[station]]
        return sorted(stations, key=lambda station: station not in lacking.earliest)[:MANY_SOURCES]
