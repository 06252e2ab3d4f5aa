"""All that the rest of the base sees of repair.

It is told what the windows lack, sends whatever requests and orders the channel has room for, and says how
each station stands. It never sees a reading.
"""

from collections.abc import Callable
from functools import cache, partial
from itertools import zip_longest

import numpy as np

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.batteries import Batteries
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.health.roll_call import RollCall
from meshjoin.base.health.ways import Ways, ZoneMonitor
from meshjoin.base.repair.calls import Calls
from meshjoin.base.repair.courier import Courier
from meshjoin.base.repair.district import District
from meshjoin.base.repair.downlink import Downlink
from meshjoin.base.repair.needs import Lacking, Needs, Rechecks
from meshjoin.base.repair.scheduler import Scheduler
from meshjoin.base.repair.stamps import Stamps
from meshjoin.base.repair.standing import Standings
from meshjoin.base.repair.zone_radio import ZoneRadio
from meshjoin.base.repair.zones import Downlinks, ZoneRepair, needs_by_zone
from meshjoin.base.results.completeness import Standing
from meshjoin.base.round import Round
from meshjoin.base.turn import Sweep, Turn
from meshjoin.deployment import BASE
from meshjoin.gateway.interface import FETCHING_MS, Gateway
from meshjoin.gateway.several import Gateways
from meshjoin.net.ports import NEVER
from meshjoin.planner.workload import Workload
from meshjoin.wire.frame import CLOCK_SKEW_MS

IDLE_STEP_MS = 1_000
FLOOD_GAP_MS = 2_000  # so that one does not overtake the one before
STAMPS_AHEAD_MS = CLOCK_SKEW_MS // 4  # of the clock, at most. Each dispatch takes its zone's next stamp


class Repair:
    def __init__(
        self,
        workload: Workload,
        round_: Round,
        controller: Controller,
        monitor: Monitor,
        batteries: Batteries,
        radio: Gateways,
        now_ms: int,
        turn: Turn | None = None,
    ) -> None:
        deployment, settings = workload.deployment, workload.deployment.settings
        self._deadline_ms, self._fetching_until_ms = settings.deadline_ms, now_ms + FETCHING_MS
        self._round, self._controller, self._monitor, self._radio = round_, controller, monitor, radio
        self._zone_of, self._idle_step_ms = workload.zones.of, 0
        self._sweep = Sweep[ZoneRepair](turn or Turn())
        self.rechecks = rechecks = Rechecks(len(deployment.stations), now_ms)
        stamps = Stamps(len(deployment.stations))

        def repair_of(part: Round, watch: Monitor, gateway: Gateway, ways: Ways | None = None) -> ZoneRepair:
            downlink = Downlink(deployment, stamps)
            calls = Calls(workload, part, controller, watch, gateway, downlink.sizes)
            district = District(watch, ways, self._zone_of) if ways else None
            scheduler = Scheduler(
                workload, part, controller, watch, batteries, downlink, calls, rechecks, gateway, district
            )
            courier = Courier(settings, part, controller, watch, ways, downlink, gateway) if ways else None
            return ZoneRepair(part, watch, gateway, downlink, calls, scheduler, courier)

        ways = Ways(monitor, self._zone_of)
        self.zones = [
            repair_of(
                round_.part(number, zone.has),
                ZoneMonitor(monitor, zone),
                ZoneRadio(radio, workload, ways, number),
                ways,
            )
            if number
            else repair_of(round_, monitor, radio)
            for number, zone in workload.zones.by_number.items()
        ]
        self.roll_call = RollCall(deployment, monitor, max(now_ms, radio.timing.surveyed_ms))
        self.downlinks = Downlinks([zone.downlink for zone in self.zones])
        self._standings = Standings(
            deployment, round_, controller, monitor, self.roll_call, self._confirmed_cut_off, self._untested
        )

    @property
    def is_idle(self) -> bool:
        each = (zone.downlink.is_idle and self.roll_call_ms(zone) is None for zone in self.zones)
        return all(each) and not self._sweep.is_under_way

    @property
    def is_calling_roll(self) -> bool:
        return self.roll_call.called_ms is not None

    @property
    def needs_a_new_tree(self) -> bool:
        return self.zones[0].scheduler.tree_repair.would_send_to_a_suspect

    @property
    def has_picture(self) -> bool:
        """Of the whole mesh: no roll call is under way, or owed."""
        return all(each.is_at_rest for each in (self.roll_call, *self.roll_call.parts.values()))

    def take_over(self, now_ms: int, earlier: Monitor) -> None:
        """After a change of the fleet, so that only the zones which have changed are called."""
        before, after = earlier.topology.deployment, self._monitor.topology.deployment
        if len(self.zones) > 1 and before.present_gateways == after.present_gateways:
            self._monitor.set_roots(now_ms, earlier.topology.roots)
            self._monitor.detector.take_over(earlier.detector)
            has_changed = [old != new for old, new in zip_longest(before.stations, after.stations)]
            self.roll_call.confine_first(now_ms, set(self._zone_of[has_changed].tolist()))

    def turn(self, zones: list[int]) -> None:
        """A replay does that. The answers to a roll call would take the channel from the waves that it
        frees."""
        for zone in self.zones:
            zone.must_turn |= zone.monitor.zone in zones

    def standing(self, now_ms: int) -> Standing:
        return self._standings.judge(now_ms)

    def begin_round(self) -> None:
        for zone in self.zones:
            zone.downlink.begin_round()

    def expire(self, now_ms: int) -> None:
        for zone in self.zones:
            self._controller.reconciler.note_lost(zone.downlink.expire(now_ms))

    def step(self, now_ms: int, lacking: Lacking, backlog: Callable[[], Needs]) -> None:
        """`backlog` is called only when the channel has room for it."""
        self._standings.note_reach(now_ms)
        if len(self.zones) == 1:
            self.zones[0].scheduler.step(now_ms, lacking, backlog, self.roll_call.called_ms)
        else:
            self._step_each(now_ms, lacking, cache(lambda: needs_by_zone(backlog(), self._zone_of)))

    def roll_call_ms(self, zone: ZoneRepair) -> int | None:
        """When the roll call began that is not over, if it is for that zone."""
        return self.roll_call.of(zone.monitor.zone).called_ms

    def _step_each(self, now_ms: int, lacking: Lacking, backlog: Callable[[], dict[int, Needs]]) -> None:
        """One that lacks nothing is stepped rarely. One that a turn has no time for is first in the next."""
        parts = lacking.urgent, lacking.earliest, lacking.excused
        urgent, earliest, excused = (needs_by_zone(needs, self._zone_of) for needs in parts)
        if is_for_all := now_ms - self._idle_step_ms >= IDLE_STEP_MS:
            self._idle_step_ms = now_ms
        for zone in self.zones:
            zone.is_due |= is_for_all or zone.monitor.zone in urgent
        ahead_ms = now_ms + STAMPS_AHEAD_MS
        for zone in self._sweep.go_on(z for z in self.zones if z.is_due and z.downlink.issued_ms < ahead_ms):
            number = zone.monitor.zone
            own = lacking._replace(
                urgent=urgent.get(number, {}),
                earliest=earliest.get(number, {}),
                excused=excused.get(number, {}),
            )
            if not own.earliest:  # then that deadline is another zone's
                later_ms = own.deadline_ms + self._controller.round_ms if own.urgent else NEVER
                own = own._replace(earliest=own.urgent, deadline_ms=later_ms)
            zone.is_due = number in urgent
            zone.scheduler.step(now_ms, own, partial(_part_of, backlog, number), self.roll_call_ms(zone))
            if zone.courier:
                zone.courier.step(now_ms, own)

    def _untested(self) -> np.ndarray:
        is_untested = np.zeros(len(self._zone_of), bool)
        for zone in self.zones:
            is_untested[zone.calls.untested()] = True
        return is_untested

    def _confirmed_cut_off(self, now_ms: int) -> np.ndarray:
        cut_off = self._monitor.reach.cut_off
        is_confirmed = np.zeros_like(cut_off)
        for zone in self.zones:
            if len(own := zone.monitor.own[cut_off[zone.monitor.own]]):
                is_confirmed[own] = zone.calls.is_confirmed_cut_off(own) & ~zone.calls.may_yet_answer(
                    now_ms, own
                )
        return is_confirmed

    def call_roll(self, now_ms: int, urgent_deadline_ms: int) -> bool:
        """Ends the roll call that is over, and begins one that is due. Returns whether one has ended."""
        roll_call, bursts, radio = self.roll_call, self._monitor.bursts, self._radio
        # Without the mesh's plan it can read no wave, and the hellos would leave that no air time.
        is_empty = now_ms < self._fetching_until_ms and not self._monitor.topology.knows_a_node
        if radio.is_soliciting or (is_empty and radio.is_catching_up(now_ms)):
            if radio.heard_flood.is_bursty:
                bursts.resume(now_ms, 1000 * radio.heard_flood.stamp_s)
            return False
        roll_call.crowded_out_ms = max(roll_call.crowded_out_ms, radio.batch_frame_ms)
        if outcome := roll_call.end(now_ms, radio.last_heard_ms, radio.heard_flood.stamp_s):
            for zone in self.zones:
                zone.calls.note_ignored(outcome.called_ms, outcome.silent)
            if outcome.is_isolated:
                self._standings.note_isolation(outcome.called_ms)
        has_time = urgent_deadline_ms - now_ms > self._deadline_ms // 3
        has_time |= not self._monitor.topology.knows_a_node  # nobody can be asked, so waiting saves no window
        is_unechoed = all(zone.calls.is_unechoed(now_ms) for zone in self.zones)
        is_resting = roll_call.has_ended_once and all(z.scheduler.rest.is_due(now_ms) for z in self.zones)
        if (outcome or has_time) and not is_resting and roll_call.is_due(now_ms, is_unechoed):
            self._begin_roll_call(now_ms)
        elif roll_call.has_ended_once or roll_call.called_ms is not None:
            self._tell_of_bursts(now_ms)
        ended = [self._call_zone(now_ms, zone, has_time) for zone in self.zones if zone.monitor.zone]
        for zone in self.zones:
            zone.downlink.is_bursty = zone.monitor.bursts.is_bursty
        return bool(outcome) or any(ended)

    def _tell_of_bursts(self, now_ms: int) -> None:
        for zone in self.zones:
            if (bursts := zone.monitor.bursts).is_news(now_ms) and zone.calls.is_ready(now_ms):
                zone.radio.flood(now_ms, zone.calls.next_flood(now_ms, bursts.tell(now_ms)))
        if len(self.zones) > 1 and self._monitor.bursts.is_news(now_ms):  # for the planner and the store
            self._monitor.bursts.tell(now_ms)

    def _call_zone(self, now_ms: int, zone: ZoneRepair, has_time: bool) -> bool:
        """As `call_roll`. It waits for no echo, since a zone may have no way to any gateway."""
        roll_call = self.roll_call.parts[zone.monitor.zone]
        if roll_call.called_ms is not None:
            roll_call.crowded_out_ms = max(roll_call.crowded_out_ms, zone.radio.batch_frame_ms)
        if outcome := roll_call.end(now_ms, self._radio.last_heard_ms, echoed_s=NEVER):
            zone.calls.note_ignored(outcome.called_ms, outcome.silent)
        if has_time and not self.is_calling_roll and roll_call.is_due(now_ms, is_unechoed=False):
            flood = zone.calls.next_flood(now_ms, zone.monitor.bursts.tell(now_ms))
            zone.radio.flood(now_ms, roll_call.begin(now_ms, flood))
        elif zone.must_turn and now_ms - zone.calls.sent_ms >= FLOOD_GAP_MS:
            zone.must_turn = False
            zone.calls.replay(now_ms)
            return True
        return bool(outcome)

    def _begin_roll_call(self, now_ms: int) -> None:
        """It starts from every gateway at once, so it costs a node what one of its own zone's would."""
        topology, radio, bursts = self._monitor.topology, self._radio, self._monitor.bursts
        if BASE not in topology.hellos or not topology.hellos[BASE].heard:
            topology.add_hello(BASE, radio.hello())
            topology.note_survey(radio.survey_frames, radio.timing.survey_ms)
        for zone in self.zones:
            zone.scheduler.rest.note_roll_call(now_ms)
        is_bursty = bursts.tell(now_ms)
        flood = max(zone.calls.next_flood(now_ms, is_bursty) for zone in self.zones)
        if flood.zone:
            flood = flood._replace(serial=0, zone=0, hosts=b"")
            for zone in self.zones:
                zone.must_turn = False
                zone.calls.restart_count()
                zone.monitor.bursts.follow(bursts)
        radio.flood(now_ms, self.roll_call.begin(now_ms, flood))


def _part_of(backlog: Callable[[], dict[int, Needs]], zone: int) -> Needs:
    return backlog().get(zone, {})
