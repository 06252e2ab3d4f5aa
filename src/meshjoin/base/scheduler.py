"""The air near the base is one resource, and this is its one scheduler. In order of priority:

    what                          when                                           how much
    the wave                      from just before a round ends until it is in   all the air that it needs
    orders that mend the tree     as soon as the wave is in                      a window of their own
    requests for live windows     the same; a few of them, at any time           that window, oldest first
    a flooded request             when those have stalled                        a few sources at a time
    the backlog, other orders     with what is left, and at least once a round   what can drain in the round

Nothing that cures an overload waits behind it, and nothing is asked for that is only slow.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from meshjoin.base.backfill.downlink import Downlink
from meshjoin.base.backfill.flooded import FloodedRequests
from meshjoin.base.backfill.needs import (
    FEW_SOURCES,
    MANY_SOURCES,
    NOTHING_LACKING,
    Lacking,
    Needs,
    Rechecks,
    orders_for,
)
from meshjoin.base.control.controller import Controller
from meshjoin.base.health.batteries import Batteries
from meshjoin.base.health.detector import ALIVE, DOWN, Event
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.radio import Radio
from meshjoin.base.round import Phase, Round
from meshjoin.deployment import BASE
from meshjoin.net.timing import next_multiple
from meshjoin.planner.workload import Workload
from meshjoin.wire.codec import PLAN_CHECK_BITS
from meshjoin.wire.messages import Flood, Order

LAST_CHANCE_SHARE = 0.3  # of the deadline. With less left, nothing is waited for any longer
HEDGE_TRIES = 30  # then a few sources are asked again by another route this often, without a timeout
STALLED_TRIES = 40  # without an answer
MOST_CALLED = 300  # sources whose readings a roll call may ask for
BACKLOG_STEP_MS = 2_000
UNHEARD_PRICE = 10
STARVED_MS = 30_000
BACKLOG_PATIENCE_MS = 120_000  # after which the backlog has half a window that nothing can take
MANY_ORDERS_MS = 10_000  # of the round, that must be left for so many to arrive before the next wave


@dataclass
class Scheduler:
    workload: Workload
    round: Round
    controller: Controller
    monitor: Monitor
    batteries: Batteries
    downlink: Downlink
    flooded: FloodedRequests
    rechecks: Rechecks
    radio: Radio
    _backlog_at_ms: int = field(default=0, init=False)
    _roll_call_ms: int | None = field(default=None, init=False)
    _wanted: tuple[Needs, Lacking] = field(default=({}, NOTHING_LACKING), init=False)  # in the latest step
    _fed_ms: int = field(default=0, init=False)  # when the backlog last had its turn
    _owing_ms: dict[int, int] = field(default_factory=dict, init=False)  # since when it could have been asked
    _asked_ms: dict[int, int] = field(
        default_factory=dict, init=False
    )  # since when each has failed to answer

    def step(
        self, now_ms: int, lacking: Lacking, backlog: Callable[[], Needs], roll_call_ms: int | None
    ) -> None:
        """`backlog` is called only when it is its turn. `roll_call_ms` is when one began that is not over."""
        is_open = self.round.phase == Phase.REPAIRING and roll_call_ms is None
        is_planless = self._is_planless(lacking)
        if not is_planless:
            self._mend(now_ms)
        detector = self.monitor.detector
        unanswered = self.flooded.unanswered(now_ms, detector.heard_ms, self.monitor.air.is_harsh)
        detector.apply(now_ms, unanswered, Event.PROBE_FAILED)
        detector.apply(now_ms, unanswered, Event.MISSED)
        needs = self._not_merely_slow(now_ms, lacking)
        heard_ms = detector.heard_ms
        self._asked_ms = {s: max(ms, heard_ms[s]) for s, ms in self._asked_ms.items() if s in needs}
        within_reach = int(self.monitor.reach.reachable[list(needs)].sum())
        if within_reach > FEW_SOURCES and self.round.is_jammed:  # a window is given up, to save the rest
            needs = {}
        self._roll_call_ms, self._wanted = roll_call_ms, (needs, lacking)
        district = self._lost_district(needs)
        if is_planless and self.flooded.sent_ms < self.round.end_ms:
            district = {station for station in needs if self.controller.leads[station]}
        is_air_taken = (
            self._is_wave_near(now_ms) or roll_call_ms is not None or self.round.is_backed_up(now_ms)
        )
        is_air_taken |= is_planless and not self.flooded.is_ready(now_ms)
        is_narrow = is_air_taken and not self._is_last_chance(now_ms, lacking)
        if needs:
            routed = {station: need for station, need in needs.items() if station not in district}
            self._request(now_ms, routed, lacking, is_air_taken)
            if not is_narrow or within_reach <= MANY_SOURCES or is_planless:
                self._flood(now_ms, needs, lacking, district)
        is_overdue = now_ms - min(self._owing_ms.values(), default=now_ms) > BACKLOG_PATIENCE_MS
        is_pressed = within_reach > 0 and self._is_late(now_ms, lacking)
        is_starved = now_ms - self._fed_ms >= STARVED_MS or (
            is_overdue and not is_pressed and roll_call_ms is None
        )
        is_starved &= not self._is_wave_near(now_ms) and not self.round.is_jammed
        is_open &= self.monitor.reach.reachable[list(lacking.urgent)].sum() <= FEW_SOURCES
        if now_ms >= self._backlog_at_ms and (is_starved or is_open):
            self._backlog_at_ms, self._fed_ms = now_ms + BACKLOG_STEP_MS, now_ms
            self._use_spare_air(now_ms, backlog() | lacking.excused, is_starved)

    @property
    def are_many_lacking(self) -> bool:
        return int(self.monitor.reach.reachable[list(self._wanted[0])].sum()) > MANY_SOURCES

    def call_roll(self, now_ms: int, flood: Flood) -> None:
        """The call asks for what is lacking too, because routes that are known to work would come too late."""
        needs, lacking = self._wanted
        if 0 < len(needs) <= MOST_CALLED:
            self._send_flood(now_ms, flood, needs, lacking)
        else:
            self.flooded.note_roll_call(now_ms)
            self.radio.flood(now_ms, flood)

    def is_air_free(self, now_ms: int) -> bool:
        return (
            self.flooded.is_ready(now_ms)
            and not self.round.is_backed_up(now_ms)
            and not self.downlink.is_loaded
        )

    def confirmed_cut_off(self, now_ms: int) -> np.ndarray:
        """The base may not know every link. So a source that lies behind dead nodes, or was probed only
        over links that the map suggests, is given up only once it has ignored a flood as well."""
        detector = self.monitor.detector
        has_ignored = self.flooded.ignored(now_ms, detector.heard_ms) > 0
        was_probed = (detector.state >= DOWN) & self.monitor.topology.is_known
        return self.monitor.reach.cut_off & (was_probed | has_ignored)

    def _is_planless(self, lacking: Lacking) -> bool:
        """Most of the mesh has never had the query plan, and windows are falling due. A tree is then of no use
        yet, and each source answers any flood, so one flood a round fetches them all."""
        leads = self.controller.leads
        return (
            len(lacking.urgent.keys() | lacking.excused.keys()) > 2 * MANY_SOURCES
            and 2 * (leads & (self.controller.statistics.spoke_ms < 0)).sum() > leads.sum() > 0
        )

    def _is_wave_near(self, now_ms: int) -> bool:
        round_ = self.round
        is_early = 3 * (now_ms - round_.end_ms) < round_.next_end_ms - round_.end_ms
        return round_.phase == Phase.HUSHED or (round_.is_collecting and is_early)

    def _is_late(self, now_ms: int, lacking: Lacking) -> bool:
        return 2 * (lacking.deadline_ms - now_ms) < self.workload.deployment.settings.deadline_ms

    def _is_last_chance(self, now_ms: int, lacking: Lacking) -> bool:
        return (
            lacking.deadline_ms - now_ms < LAST_CHANCE_SHARE * self.workload.deployment.settings.deadline_ms
        )

    def _not_merely_slow(self, now_ms: int, lacking: Lacking) -> Needs:
        round_, needs, spoke_ms = self.round, lacking.urgent, self.controller.statistics.spoke_ms
        if self._is_last_chance(now_ms, lacking):
            return needs
        round_ms = round_.next_end_ms - round_.end_ms
        speaks = (
            round_.due | (spoke_ms > max(round_.end_ms - 3 * round_ms, 0))
        ) & self.monitor.reach.reachable
        slow = {s for s, need in needs.items() if speaks[s] and spoke_ms[s] < need.end_ms}
        ends_ms = {s: next_multiple(max(needs[s].start_ms, int(spoke_ms[s])), round_ms) for s in slow}
        flowing = {end_ms for end_ms in set(ends_ms.values()) if round_.is_wave_flowing(now_ms, end_ms)}
        slow = {station for station in slow if ends_ms[station] in flowing}
        if len(slow) <= MANY_SOURCES:  # then asking costs little
            is_undamaged = round_.is_collecting and not self.monitor.new_failures
            slow = {station for station in slow if is_undamaged and ends_ms[station] == round_.end_ms}
        return {station: need for station, need in needs.items() if station not in slow}

    def _lost_district(self, needs: Needs) -> set[int]:
        """To probe each of many silent sources that lie together would fill the air around them."""
        reach = self.monitor.reach
        silent = [station for station in needs if not reach.reachable[station]]
        is_large = len(silent) > 2 * FEW_SOURCES and reach.border[silent].sum() > FEW_SOURCES
        return set(silent) if is_large and self.flooded.is_compact(silent, reach.reachable) else set()

    def _mend(self, now_ms: int) -> None:
        controller, reach = self.controller, self.monitor.reach
        mending = {s: order for s, order in controller.reconciler.mending.items() if reach.reachable[s]}
        has_time = len(mending) <= MANY_SOURCES or self.round.next_end_ms - now_ms >= MANY_ORDERS_MS
        has_time |= now_ms - controller.reconciler.mending_since_ms > STARVED_MS
        is_pressing = bool(mending) and controller.reconciler.is_repairing(
            self.monitor.detector.state == ALIVE
        )
        if not controller.is_planning and (is_pressing or (has_time and not self._is_wave_near(now_ms))):
            self._send(now_ms, mending, self.downlink.mending_bytes())

    def _request(self, now_ms: int, needs: Needs, lacking: Lacking, is_air_taken: bool) -> None:
        """While the air is taken, only a window that has its last chance gets more than a trickle."""
        is_last_chance = self._is_last_chance(now_ms, lacking)
        is_hedged = is_last_chance and len(needs) <= FEW_SOURCES
        since_ms = now_ms - HEDGE_TRIES * self.radio.timing.crowded_ms if is_hedged else 0
        is_plentiful = self.monitor.reach.reachable[list(needs)].sum() <= 2 * MANY_SOURCES
        asked = self.downlink.awaited(is_urgent=True, since_ms=since_ms)
        awaited = set(asked)
        if is_plentiful:  # what has been found lacking since does not wait for the answer
            rest = {s: need for s in awaited & needs.keys() if (need := needs[s].outside(*asked[s]))}
            needs, awaited = needs | rest, awaited - rest.keys()
        for turn, each in enumerate((needs,) if is_plentiful else (lacking.earliest, needs)):
            self.downlink.is_narrow = is_air_taken and not (is_last_chance and turn == 0)
            orders = orders_for({s: each[s] for s in each if s in needs}, self.monitor.reach, self.workload)
            awaited |= self._send(now_ms, {s: order for s, order in orders.items() if s not in awaited})
        reach = self.monitor.reach
        sought = (s for s in needs if s in awaited or not (reach.reachable[s] or reach.border[s]))
        self._asked_ms = dict.fromkeys(sought, now_ms) | self._asked_ms

    def _flood(self, now_ms: int, needs: Needs, lacking: Lacking, district: set[int]) -> None:
        """For a lost district, for those that source routes should have settled by now, and to confirm a verdict."""
        flooded, reach, timing = self.flooded, self.monitor.reach, self.radio.timing
        detector = self.monitor.detector
        if flooded.is_being_answered(now_ms, detector.heard_ms):
            return
        if not flooded.is_ready(now_ms) or self.round.is_backed_up(now_ms) or self.round.is_jammed:
            return
        is_harsh, is_last_chance = self.monitor.air.is_harsh, self._is_last_chance(now_ms, lacking)
        is_late, stalled_ms = self._is_late(now_ms, lacking), STALLED_TRIES * timing.crowded_ms
        patience_ms = stalled_ms + timing.give_up_ms(is_harsh, is_probe=True) * (not is_last_chance)
        overdue = [s for s, ms in self._asked_ms.items() if s in needs and now_ms - ms > patience_ms]
        is_settled = self.confirmed_cut_off(now_ms) & ~self.monitor.topology.is_known
        called = [station for station in needs if not (reach.reachable[station] or is_settled[station])]
        if not district and reach.border[called].sum() > FEW_SOURCES:  # scattered: they are left to probes
            called = [s for s in called if not reach.border[s] and self.monitor.detector.state[s] < DOWN]
        is_stalled = now_ms - self.downlink.progress_ms > stalled_ms
        in_reach = [station for station in overdue if reach.reachable[station]]
        is_silent = now_ms - self.downlink.answered_ms > stalled_ms * (2 + 2 * is_harsh)
        if len(in_reach) > FEW_SOURCES and not is_silent:  # the others are probably only queued
            first = {station for station in lacking.earliest if reach.reachable[station]}
            pressed = (
                first if len(first) <= (MANY_SOURCES if is_last_chance else FEW_SOURCES * is_late) else ()
            )
            is_known = self.monitor.topology.is_known
            in_reach = [s for s in in_reach if s in self.downlink.rerouted or s in pressed or not is_known[s]]
        called += sorted(in_reach, key=lambda station: station not in lacking.earliest)[:MANY_SOURCES]
        causes = [*district, *(s for s in called if reach.cut_off[s] and is_stalled)]
        was_down = (
            (detector.state != ALIVE) & (detector.down_ms >= detector.suspected_ms) & (not is_last_chance)
        )
        causes += [
            s for s in set(overdue).intersection(called) if (is_stalled or is_late) and not was_down[s]
        ]
        called += district.difference(called)
        is_worth = flooded.is_worth_calling(now_ms, self.monitor.detector.heard_ms, self.round.end_ms)
        if is_worth[causes].any():
            flood = self.radio.next_flood(now_ms, is_harsh, flooded.needs_care(causes, detector.returned_ms))
            self._send_flood(now_ms, flood, {station: needs[station] for station in called}, lacking)

    def _send_flood(self, now_ms: int, flood: Flood, needs: Needs, lacking: Lacking) -> None:
        reach = self.monitor.reach
        self.rechecks.note_try(now_ms, list(needs))
        self._asked_ms |= {station: now_ms for station in needs if reach.reachable[station]}
        end_ms = max(lacking.earliest[s].end_ms if s in lacking.earliest else 0 for s in needs)
        end_ms = end_ms or max(need.end_ms for need in needs.values())
        self.radio.flood(now_ms, flood, self.flooded.pages(now_ms, flood, needs, reach, end_ms))

    def _use_spare_air(self, now_ms: int, backlog: Needs, is_starved: bool) -> None:
        controller, reach, detector = self.controller, self.monitor.reach, self.monitor.detector
        self._owing_ms = {s: self._owing_ms.get(s, now_ms) for s in backlog if reach.reachable[s]}
        is_owing = np.isin(np.arange(reach.mesh.size), list(backlog))
        is_due = self.rechecks.due(now_ms, detector, is_owing) & ~reach.cut_off
        is_due[BASE] = False
        needs = {s: need for s, need in backlog.items() if reach.reachable[s] or is_due[s]}
        pinged = np.flatnonzero(is_due & (reach.reachable | reach.border)).tolist()
        strangers = sorted(
            set(np.flatnonzero(reach.reachable).tolist()) - {BASE, *self.monitor.topology.hellos}
        )
        left_ms, reconciler = self.round.next_end_ms - now_ms, controller.reconciler
        owed = {} if controller.is_planning else reconciler.owed
        orders = {s: order for s, order in owed.items() if reach.reachable[s] and order.parent is None}
        orders |= dict.fromkeys(pinged, Order(ping=True)) | dict.fromkeys(strangers, Order(introduce=True))
        orders |= orders_for(needs, reach, self.workload)
        awaited = self.downlink.awaited()
        if not orders and not awaited and left_ms >= MANY_ORDERS_MS:
            orders = {s: order for s, order in reconciler.reminders.items() if reach.reachable[s]}
        orders = {station: order for station, order in orders.items() if station not in awaited}
        self._send(now_ms, orders, self.downlink.spare_bytes(left_ms, is_starved))

    @property
    def would_send_to_a_suspect(self) -> bool:
        """Holding back only such orders could close a loop, so the tree has to be mended first."""
        state, index_of = self.monitor.detector.state, self.workload.deployment.index_of
        return any(
            order.parent is not None
            and state[index_of[order.parent]] != ALIVE
            and self.monitor.reach.reachable[station]
            for station, order in self.controller.reconciler.owed.items()
        )

    def _send(self, now_ms: int, orders: dict[int, Order], spare_bytes: float | None = None) -> set[int]:
        """They are urgent, unless they are confined to `spare_bytes`. Returns whose have gone."""
        controller, reach, sent = self.controller, self.monitor.reach, set[int]()
        orders = controller.reconciler.added_to(orders)
        price = controller.plan.price if controller.plan else np.ones(reach.mesh.size)
        if self._roll_call_ms is not None:  # whoever has yet to answer it may be dead
            is_unheard = self.monitor.detector.heard_ms[reach.mesh.dst] < self._roll_call_ms
            reach = reach._replace(link_etx=reach.link_etx * np.where(is_unheard, UNHEARD_PRICE, 1))
        plan_check = controller.edition.plan.checksum % (1 << PLAN_CHECK_BITS) if controller.edition else 0
        for outgoing in self.downlink.send(now_ms, orders, reach, price, plan_check, spare_bytes):
            controller.reconciler.note_sent(outgoing.dispatch.issued_ms, outgoing.orders)
            self.rechecks.note_try(now_ms, list(outgoing.orders))
            self.batteries.charge(now_ms, outgoing.spent_mj)
            self.radio.send(now_ms, outgoing.first_hop, outgoing.dispatch)
            sent |= outgoing.orders.keys()
        return sent
