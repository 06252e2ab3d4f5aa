"""The channel near a zone's gateways is one resource, and this is its one scheduler.

The wave has all the air that it needs. What is left goes to these steps, in order:

    step            does                                                      how much
    `storm`         after wide damage, sweeps the zone before each round      one flood
    `live`          calls and requests for windows that have no report yet    one flood, a congestion window
    `mending`       clears suspects, and sends parents                        one dispatch at a time
    `backlog`       fetches the past, and sends all other orders              what can drain in the round

In a jam, all that can wait does: see `congestion`. In a storm, it waits until the harvest is in.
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
from meshjoin.base.repair.mending import Mending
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
from meshjoin.base.repair.storm import Storm
from meshjoin.base.round import Round
from meshjoin.gateway.interface import Gateway
from meshjoin.planner.workload import Workload

STORM_HUSH_MS = 4_000  # before a round ends, which are the sweep's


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
        self.storm = Storm(workload, round_, controller, monitor, calls, rechecks, radio, downlink)
        self._live = LiveWindows(
            workload, round_, controller, monitor, downlink, calls, rechecks, sender, radio
        )
        self.mending = Mending(workload, round_, controller, monitor, downlink, sender)
        self._backlog = Backlog(workload, controller, monitor, downlink, calls, rechecks, sender)
        self._occupancy, self._called_ms = Occupancy(radio.timing), 0

    def step(
        self, now_ms: int, lacking: Lacking, backlog: Callable[[], Needs], roll_call_ms: int | None
    ) -> None:
        """`backlog` is called only when it is its turn. `roll_call_ms` is when one began that is not over."""
        moment = self._observe(now_ms, lacking, roll_call_ms)
        self.storm.step(now_ms, lacking)
        if self.storm.is_on:
            self._share_out_in_storm(moment, backlog)
        else:
            self._share_out(moment, backlog)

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

    def _share_out(self, moment: Moment, backlog: Callable[[], Needs]) -> None:
        if needs := self._live.worth_asking(moment):
            self._live.serve(moment, needs)
        elif moment.roll_call_ms is None:  # a wave may be stranded before its windows are opened
            self.calls.step(moment.now_ms, {}, {}, moment.lacking, is_last_chance=False)
        if not (is_resting := self.rest.is_due(moment.now_ms)):
            self.mending.scout(moment)
            self.mending.lay(moment)
        if not moment.is_jammed:
            self._backlog.serve(moment, backlog, needs, is_resting)

    def _share_out_in_storm(self, moment: Moment, backlog: Callable[[], Needs]) -> None:
        now_ms, harvests, lacking = moment.now_ms, self.storm.harvests, moment.lacking
        needs = harvests.left_to_requests(lacking.urgent)
        earliest = {station: need for station, need in lacking.earliest.items() if station in needs}
        moment = moment._replace(lacking=lacking._replace(urgent=needs, earliest=earliest))
        if needs:
            self._live.serve(moment, needs, may_flood=harvests.are_in)
        is_spare = harvests.are_in and self.round.next_end_ms - now_ms >= STORM_HUSH_MS
        if is_spare:
            self.mending.scout(moment)
        if is_spare and self.storm.is_easing(now_ms):
            self.mending.lay(moment)
        if is_spare or (self._backlog.overdue(now_ms) and not moment.is_jammed):
            self._backlog.serve(moment, backlog, needs, is_resting=False)
