"""What can wait: the readings for late windows, orders that repair nothing, and checks on silent nodes.

It gets the air time that is left over. As there may never be any, it also has a turn in every half minute,
and a share of its own once a source has waited for long.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.monitor import Monitor, sharing
from meshjoin.base.repair.calls import Calls
from meshjoin.base.repair.downlink import Downlink
from meshjoin.base.repair.moment import Moment
from meshjoin.base.repair.needs import (
    BACKLOG_PING_MS,
    FEW_SOURCES,
    Need,
    Needs,
    Rechecks,
    Urgency,
    oldest_run,
    orders_for,
)
from meshjoin.base.repair.segments import MOST_READ
from meshjoin.base.repair.sender import Sender
from meshjoin.base.round import Phase
from meshjoin.planner.workload import Workload
from meshjoin.wire.messages import Order

STEP_MS, STARVED_MS = 2_000, 30_000  # between its turns, at least and at most
PATIENCE_MS = 120_000
CALL_REST_MS = 10_000  # between calls for the past, while they are answered


@dataclass
class Backlog:
    workload: Workload
    controller: Controller
    monitor: Monitor
    downlink: Downlink
    calls: Calls
    rechecks: Rechecks
    sender: Sender
    _fed_ms: int = field(default=0, init=False)  # when it last had its turn
    _owing_ms: dict[int, int] = field(
        default_factory=dict, init=False
    )  # since when each could have been asked
    _unrouted: dict[int, tuple[int, Need]] = field(default_factory=dict, init=False)  # and since when
    _called_ms: int = field(default=0, init=False)

    def serve(self, moment: Moment, backlog: Callable[[], Needs], asked: Needs, is_resting: bool) -> None:
        """`asked` is what live windows are being fetched. `backlog` is called only when it is its turn."""
        now_ms, lacking = moment.now_ms, moment.lacking
        is_pressed = moment.within_reach(asked) > 0 and moment.urgency >= Urgency.LATE
        round_, is_roll_call = moment.round, moment.is_roll_call_fresh
        is_starved = self._is_starved(now_ms, is_pressed or is_roll_call)
        is_starved &= not moment.is_wave_near
        is_spare = round_.phase == Phase.REPAIRING and not is_roll_call
        is_spare &= (lacks_few := moment.within_reach(lacking.urgent) <= FEW_SOURCES)
        if not (self._is_ready(now_ms) and (is_starved or is_spare)):
            return
        is_for_all = lacks_few or self._has_turn(now_ms)  # or else only the overdue go before a wave
        # Relays know nothing of excuses, so they would serve such answers before the wave.
        excused = lacking.excused if lacks_few else {}
        orders = self._take_turn(now_ms, old := backlog(), excused, moment.roll_call_ms is not None)
        if is_resting and not old:
            return
        if lacks_few and self.calls.is_ready(now_ms) and (unrouted := self._take_unrouted(now_ms)):
            self.calls.call_for_readings(now_ms, unrouted)
        awaited, left_ms = self.downlink.awaited(), round_.next_end_ms - now_ms
        orders = {index: order for index, order in orders.items() if index not in awaited}
        first = {index: orders.pop(index) for index in self.overdue(now_ms) if index in orders}
        # Old readings would take a wave's air time, or that of the last answers before a deadline.
        if moment.within_reach(lacking.urgent) > (FEW_SOURCES if is_pressed else MOST_READ):
            reachable = self.monitor.reach.reachable  # a request to any other is a ping
            orders = {s: order for s, order in orders.items() if not (order.request and reachable[s])}
        is_hurried = self._is_hurried(now_ms) and not is_pressed
        for each in (first, orders if is_for_all else {}):
            self.sender.send(moment, each, self.downlink.spare_bytes(left_ms, is_starved, is_hurried))

    def _is_ready(self, now_ms: int) -> bool:
        return now_ms - self._fed_ms >= STEP_MS

    def _has_turn(self, now_ms: int) -> bool:
        return now_ms - self._fed_ms >= STARVED_MS

    def _is_starved(self, now_ms: int, is_pressed: bool) -> bool:
        """`is_pressed` if a live window needs all the channel just now."""
        return self._has_turn(now_ms) or (bool(self.overdue(now_ms)) and not is_pressed)

    def _is_hurried(self, now_ms: int) -> bool:
        """A revision has a deadline too, and its share has not been enough."""
        return now_ms - min(self._owing_ms.values(), default=now_ms) > 2 * PATIENCE_MS

    def overdue(self, now_ms: int) -> list[int]:
        """The sources that have waited for long. They go first, or newer trouble could starve them."""
        return [index for index, since_ms in self._owing_ms.items() if now_ms - since_ms > PATIENCE_MS]

    def _take_unrouted(self, now_ms: int) -> Needs:
        """The needs of the sources that must be called, as they are heard by a way that no source route has
        found for long. It leads through a relay that was never added to the fleet."""
        heard_ms, rested_ms = self.monitor.detector.heard_ms, now_ms - self._called_ms
        needs = {
            index: need
            for index, (since_ms, need) in self._unrouted.items()
            if now_ms - since_ms > PATIENCE_MS
            and rested_ms >= (CALL_REST_MS if heard_ms[index] > self._called_ms else BACKLOG_PING_MS)
        }
        self._called_ms = now_ms if needs else self._called_ms
        return needs

    def _take_turn(self, now_ms: int, old: Needs, excused: Needs, is_roll_call: bool) -> dict[int, Order]:
        """In a roll call, nodes whose links are unknown may be about to introduce themselves unasked."""
        controller, reach, detector = self.controller, self.monitor.reach, self.monitor.detector
        both = {s: oldest_run([old[s], excused[s]]) for s in old.keys() & excused.keys()}
        both = {
            s: need for s, need in both.items() if reach.reachable[s] and need.end_ms >= excused[s].end_ms
        }
        self._fed_ms = now_ms
        needs = old | excused | {s: old[s] for s in self.overdue(now_ms) if s in old} | both
        self._owing_ms = {s: self._owing_ms.get(s, now_ms) for s in needs if reach.reachable[s]}
        before = self._unrouted
        is_unrouted = self.monitor.has_unknown_way & self.monitor.topology.has_strangers
        self._unrouted = {s: (before.get(s, (now_ms,))[0], old[s]) for s in old if is_unrouted[s]}
        is_owing = sharing(reach.beyond, list(needs))  # and so is whatever lies in the way
        stations = self.workload.deployment.stations
        in_use = [index for index in needs if not stations[index].is_absent]  # a retired one may be long gone
        is_due = self.rechecks.due(
            now_ms, detector, is_owing if len(in_use) == len(needs) else sharing(reach.beyond, in_use)
        )
        is_own = self.monitor.has & reach.reachable
        is_due &= self.monitor.has | is_owing
        is_due[reach.mesh.roots] = False
        if (is_sought := is_due & is_owing & reach.edge & reach.cut_off).any():  # though it was written off
            is_sought &= ~controller.is_sure_to_speak(detector.suspected_ms)
        # Silence may be only a queue. One try at each way in tells whether the area is really cut off.
        is_untried = self.monitor.is_untried & self.monitor.topology.is_known
        is_sought |= is_owing & reach.edge & ~reach.severed & is_untried
        is_due &= ~reach.cut_off
        pinged = np.flatnonzero(is_sought | (is_due & (reach.reachable | reach.border))).tolist()
        is_stranger = is_own & ~reach.mesh.is_root & ~self.monitor.topology.is_known
        owed = {} if controller.is_planning else controller.reconciler.owed
        asked = {s: need for s, need in needs.items() if reach.reachable[s] or is_due[s]}
        return (
            {s: order for s, order in owed.items() if is_own[s] and order.parent is None}
            | dict.fromkeys(pinged, Order(ping=True))
            | dict.fromkeys(
                () if is_roll_call else np.flatnonzero(is_stranger).tolist(), Order(introduce=True)
            )
            | orders_for(asked, reach, self.workload)
        )
