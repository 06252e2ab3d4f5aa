"""The channel near a zone's gateways is one resource, and this is its one scheduler.

The wave has all the air time that it needs. What is left goes to these steps, in order:

    step            does                                                      how much
    `live`          calls and requests for windows that have no report yet    one flood, a congestion window
    `census`        goes along with a call, and finds who is left after damage  no flood of its own
    `tree_repair`   clears suspects, and sends parents                        one dispatch at a time
    `backlog`       fetches the past, and sends all other orders              what can drain in the round

In a jam, all that can wait does: see `congestion`.
"""

from collections.abc import Callable
from dataclasses import dataclass

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.batteries import Batteries
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.repair.backlog import Backlog
from meshjoin.base.repair.calls import Calls
from meshjoin.base.repair.congestion import Occupancy, has_brakes
from meshjoin.base.repair.district import District
from meshjoin.base.repair.downlink import Downlink
from meshjoin.base.repair.live import LiveWindows
from meshjoin.base.repair.moment import Moment
from meshjoin.base.repair.needs import (
    MANY_SOURCES,
    Lacking,
    Needs,
    Rechecks,
    Urgency,
)
from meshjoin.base.repair.rest import Rest
from meshjoin.base.repair.sender import Sender
from meshjoin.base.repair.tree_repair import TreeRepair
from meshjoin.base.round import Round
from meshjoin.gateway.interface import Gateway
from meshjoin.planner.workload import Workload


@dataclass
class Scheduler:
    workload: Workload
    round: Round
    controller: Controller
    monitor: Monitor
    batteries: Batteries
    downlink: Downlink
    calls: Calls
    rechecks: Rechecks
    radio: Gateway
    district: District | None = None  # unless the zone is the whole mesh

    def __post_init__(self) -> None:
        workload, round_, controller, monitor = self.workload, self.round, self.controller, self.monitor
        downlink, calls, rechecks, radio = self.downlink, self.calls, self.rechecks, self.radio
        self.rest = Rest(controller, monitor)
        sender = Sender(
            controller, monitor, self.batteries, downlink, calls, rechecks, self.rest, radio, self.district
        )
        self._live = LiveWindows(
            workload, round_, controller, monitor, downlink, calls, rechecks, sender, radio
        )
        self.tree_repair = TreeRepair(workload, round_, controller, monitor, downlink, sender)
        self._backlog = Backlog(workload, controller, monitor, downlink, calls, rechecks, sender)
        self._occupancy, self._called_ms = Occupancy(radio.timing), 0

    def step(
        self, now_ms: int, lacking: Lacking, backlog: Callable[[], Needs], roll_call_ms: int | None
    ) -> None:
        """`backlog` is called only when it is its turn. `roll_call_ms` is when one began that is not over."""
        moment = self._observe(now_ms, lacking, roll_call_ms)
        if needs := self._live.worth_asking(moment):
            self._live.serve(moment, needs)
        elif roll_call_ms is None:  # a wave may be stranded before its windows are opened
            self.calls.step(now_ms, {}, {}, lacking, is_last_chance=False)
        if not (is_resting := self.rest.is_due(now_ms)):
            self.tree_repair.scout(moment)
            self.tree_repair.lay(moment)
        if not moment.is_jammed:
            self._backlog.serve(moment, backlog, needs, is_resting)

    def _observe(self, now_ms: int, lacking: Lacking, roll_call_ms: int | None) -> Moment:
        urgency = lacking.urgency(now_ms, self.workload.deployment.settings.deadline_ms)
        self._called_ms = roll_call_ms or self._called_ms
        moment = Moment(
            now_ms, lacking, urgency, roll_call_ms, self._called_ms, False, self.round, self.monitor
        )
        self._occupancy.observe(now_ms, self.radio.last_frame_ms)
        is_full = self._occupancy.is_full and moment.within_reach(lacking.urgent) > MANY_SOURCES
        if is_full and has_brakes(self.controller):
            if moment.within_reach(lacking.earliest) > MANY_SOURCES:
                urgency = min(urgency, Urgency.LATE)
            moment = moment._replace(urgency=urgency, is_jammed=True)
        self.calls.roll_call_ms = roll_call_ms
        self.calls.observe(now_ms, lacking, moment.is_last_chance)
        return moment
