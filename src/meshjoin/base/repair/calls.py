"""The call: one flood that fetches whatever the windows lack, by every route that works.

A call names sources, and `Pages` says what it asks of them. It may also be a *replay*: each node whose parent
is gone then sends its latest wave another way. And every node that missed the flood before says that it is
back, so those that are long dead need not be named.

Each source that is lacking has one state. It is the first of these that fits:

    state      the source                                      source routes   cause for a call
    CALLED     was named by a call that has not had its time   no              no
    DEAF       is one of many suspects, and has ignored one    no              once in a round
    IN_CROWD   is one of too many for source routes            no              yes
    OVERDUE    should have answered a source route by now      yes             twice in a round
    NEW        any other                                       yes             no
"""

from dataclasses import dataclass
from enum import IntEnum

import numpy as np

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.detector import ALIVE, DOWN, Event
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.repair.needs import CROWD, FEW_SOURCES, Lacking, Needs
from meshjoin.base.repair.pages import Pages
from meshjoin.base.round import Round
from meshjoin.gateway.interface import Gateway
from meshjoin.planner.mesh import sums_to_root
from meshjoin.planner.workload import Workload
from meshjoin.wire import codec
from meshjoin.wire.messages import Flood

HOP_TRIES, PAGE_TRIES, LEAST_HOPS = 4, 30, 12  # for a call to cross the mesh and its answers to come back
STALLED_TRIES = 40  # without an answer to a source route
FLOWING_TRIES = 70  # in which more than a few sources come, while a queue drains
DEAF_CALLS = 2  # that a source ignores, before it is taken to be cut off
STRANDED = 2 * CROWD  # sources behind failed nodes, that are worth a replay


class State(IntEnum):
    NEW = 0
    OVERDUE = 1
    IN_CROWD = 2
    DEAF = 3
    CALLED = 4


@dataclass
class Calls:
    """Arrays are by station."""

    workload: Workload
    round: Round
    controller: Controller
    monitor: Monitor
    radio: Gateway

    def __post_init__(self) -> None:
        size = len(self.workload.deployment.stations)
        self._pages = Pages(self.workload, self.round, self.controller, self.monitor)
        self.sent_ms = self._until_ms = 0
        """When the latest flood went, and when it will have had its time."""
        self._named: list[int] = []  # by the latest call, until it has had its time
        self._called_ms, self._routed_ms = np.full((2, size), -1)
        self._ignored = np.zeros(size, int)  # calls, since it was last heard
        self._listened_ms = 0  # when the latest flood went that has had its time
        self._serial = self._replayed_ms = 0
        self.is_flowing = False
        self._lacked: Needs = {}
        self._came: list[tuple[int, int]] = []  # when so many ceased to be lacking

    def is_ready(self, now_ms: int) -> bool:
        return now_ms >= self._until_ms

    def next_flood(self, now_ms: int, is_harsh: bool, is_thorough: bool = True) -> Flood:
        """Any flood, which the caller must send. Its answers get their time before the next call."""
        self._serial = (self._serial + 1) % (1 << codec.SERIAL_BITS)
        self.sent_ms, self._until_ms = now_ms, now_ms + self._crossing_ms(1)
        return self.radio.next_flood(now_ms, is_harsh, is_thorough)._replace(serial=self._serial)

    def note_ignored(self, called_ms: int, stations: np.ndarray | list[int]) -> None:
        self._called_ms[stations] = called_ms
        self._ignored[stations] += 1

    def note_routed(self, now_ms: int, stations: list[int]) -> None:
        """A source route has been tried, to them or to a node in their way."""
        since_ms = np.maximum(self._routed_ms[stations], self.monitor.detector.heard_ms[stations])
        self._routed_ms[stations] = np.where(self._routed_ms[stations] < 0, now_ms, since_ms)

    def confirmed_cut_off(self) -> np.ndarray:
        """The base may not know every link. So a source that lies behind dead nodes, or was probed only
        over links that the map suggests, is given up only once it has ignored a call as well."""
        detector = self.monitor.detector
        has_ignored = (self._ignored > 0) & (detector.heard_ms < self._called_ms)
        was_probed = (detector.state >= DOWN) & self.monitor.topology.is_known
        return self.monitor.reach.cut_off & (was_probed | has_ignored)

    def is_unechoed(self, now_ms: int) -> bool:
        return self.is_ready(now_ms) and self.radio.last_heard_ms <= self.sent_ms > 0

    def observe(self, now_ms: int, lacking: Lacking, is_last_chance: bool) -> None:
        """In every step: whether data keep coming, and who has ignored the latest call.

        The base cannot tell slow from lost. But while a crowd's data keep coming, the rest is queued."""
        detector, urgent, try_ms = self.monitor.detector, lacking.urgent, self.radio.timing.crowded_ms
        came = sum(s not in urgent or urgent[s].start_ms > need.start_ms for s, need in self._lacked.items())
        since_ms = now_ms - FLOWING_TRIES * try_ms
        self._came = [each for each in (*self._came, (now_ms, came)) if each[0] > since_ms and each[1]]
        self._routed_ms[list(self._lacked.keys() - urgent.keys())] = -1
        self._lacked = urgent
        awaited = (detector.state[list(lacking.earliest if is_last_chance else urgent)] == ALIVE).sum()
        self.is_flowing = awaited > (2 * CROWD if is_last_chance else FEW_SOURCES) and (
            sum(count for _, count in self._came) > FEW_SOURCES
            or now_ms - self.radio.batch_frame_ms < FLOWING_TRIES * try_ms // 4
        )
        self._ignored[detector.heard_ms >= self._called_ms] = 0
        if self._listened_ms < self.sent_ms and self.is_ready(now_ms) and not self.is_flowing:
            self._listened_ms, named, self._named = self.sent_ms, set(self._named), []
            self.note_ignored(self.sent_ms, [s for s in named if detector.heard_ms[s] < self.sent_ms])
            deaf = [s for s in urgent if self._ignored[s] >= DEAF_CALLS]
            if self.sent_ms >= self.round.end_ms and detector.returned_ms.max() < self.sent_ms:
                detector.apply(now_ms, deaf, Event.PROBE_FAILED)
            detector.apply(now_ms, deaf, Event.MISSED)

    def replay_after_damage(self, now_ms: int) -> None:
        """Before any window is opened. One failure is left to the nodes around it."""
        detector, parent, end_ms = self.monitor.detector, self.controller.parent, self.round.end_ms
        if not parent or not self.is_ready(now_ms) or self._replayed_ms >= end_ms:
            return
        since_ms = max(now_ms - self.controller.round_ms, self._replayed_ms + self._crossing_ms(2))
        has_failed = (detector.state != ALIVE) & (detector.suspected_ms > since_ms) & (self._ignored == 0)
        if has_failed.sum() <= 1:
            return
        is_behind = sums_to_root(np.array(parent), has_failed.astype(int)) > 0
        is_missing = self.round.due & (self.controller.statistics.spoke_ms < end_ms)
        if (is_behind & is_missing & (detector.state == ALIVE)).sum() > STRANDED:
            self._replayed_ms, flood = now_ms, self.next_flood(now_ms, self.monitor.air.is_harsh)
            self.radio.flood(now_ms, flood._replace(is_replay=True))

    def states(self, now_ms: int, needs: Needs, is_last_chance: bool) -> dict[int, State]:
        monitor, timing, stations = self.monitor, self.radio.timing, np.array(list(needs), int)
        is_suspect = monitor.detector.state[stations] != ALIVE
        stalled_ms = STALLED_TRIES * timing.crowded_ms
        stalled_ms += timing.give_up_ms(monitor.air.is_harsh, is_probe=True) * (not is_last_chance)
        routed_ms = self._routed_ms[stations]
        is_overdue = (routed_ms >= 0) & (now_ms - routed_ms > stalled_ms) | monitor.reach.cut_off[stations]
        is_damaged = monitor.recent_failures(now_ms) > 1 or is_suspect.sum() > CROWD
        is_crowd = (~is_suspect & (is_damaged | self.round.due[stations])).sum() > CROWD
        is_crowd = np.where(is_suspect, is_suspect.sum() > CROWD, is_crowd)
        ignored, was_down = self._ignored[stations], monitor.detector.found_down_since()[stations]
        is_hopeful = (ignored < DEAF_CALLS) & (
            is_last_chance | ~was_down | (ignored == 0) & monitor.reach.cut_off[stations]
        )
        table = {
            State.CALLED: np.isin(stations, self._named),
            State.DEAF: is_crowd & is_suspect & (ignored > 0),
            State.IN_CROWD: is_crowd,
            State.OVERDUE: is_overdue & is_hopeful,
        }
        states = np.select(list(table.values()), list(table), State.NEW)
        return dict(zip(needs, map(State, states.tolist()), strict=True))

    def step(
        self, now_ms: int, needs: Needs, states: dict[int, State], lacking: Lacking, is_last_chance: bool
    ) -> list[int]:
        """Calls, if there is cause and the answers to the last call are in. Returns whom it has named."""
        if not self.is_ready(now_ms) or self._listened_ms < self.sent_ms or self.is_flowing:
            return []
        round_, is_alive = self.round, self.monitor.detector.state == ALIVE
        is_wave_in = bool(is_alive[list(lacking.urgent.keys() - needs.keys())].sum() <= FEW_SOURCES)
        is_rested = is_last_chance or 2 * (now_ms - self.sent_ms) >= self.controller.round_ms
        is_cause = np.zeros((len(State), len(is_alive)), bool)
        is_cause[State.DEAF] = is_wave_in and self.sent_ms < round_.end_ms
        is_cause[State.IN_CROWD] = is_wave_in | is_alive
        is_cause[State.OVERDUE] = is_rested
        is_cause &= ~self.confirmed_cut_off()
        if not (causes := [station for station, state in states.items() if is_cause[state, station]]):
            return []
        hopeful = {s: lacking.earliest.get(s, needs[s]) for s in causes if states[s] != State.DEAF}
        if is_alive[list(hopeful)].sum() > CROWD:
            hopeful = {s: need for s, need in hopeful.items() if is_alive[s]}
        is_thorough = bool(is_alive[list(hopeful)].sum() > CROWD or self._ignored[list(hopeful)].any())
        flood = self.next_flood(now_ms, self.monitor.air.is_harsh, is_thorough)
        if self._replayed_ms < round_.end_ms and (is_alive & round_.due)[list(hopeful)].sum() > CROWD:
            flood, self._replayed_ms = flood._replace(is_replay=True), now_ms
        others = {s: needs[s] for s in needs if not self.monitor.reach.reachable[s] and s not in hopeful}
        others = others or {s: needs[s] for s in causes if s not in hopeful}
        pages = self._pages.asking(flood, hopeful, others, self._called_ms)
        self._until_ms = now_ms + self._crossing_ms(len(pages))
        self._named = sorted(self._pages.named_by(pages) & needs.keys())
        self._routed_ms[self._named] = -1
        self.radio.flood(now_ms, flood, pages)
        return self._named

    def _crossing_ms(self, pages: int) -> int:
        tries = HOP_TRIES * max(self.monitor.reach.mesh.deepest, LEAST_HOPS) + PAGE_TRIES * pages
        return tries * self.radio.timing.crowded_ms * (2 + self.monitor.air.is_harsh) // 2
