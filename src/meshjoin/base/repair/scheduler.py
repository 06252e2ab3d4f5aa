"""The channel near the base is one resource, and this is its one scheduler. In order of priority:

    what                          when                                           how much
    the wave                      from just before a round ends until it is in   all that it needs
    a call                        for a crowd, or when source routes have failed one at a time
    requests for live windows     for the others                                 a congestion window
    parents                       while no crowd is lacking                      one dispatch at a time
    the backlog, other orders     with what is left, and at least once a round   what can drain in the round

Nothing is asked for that is only slow. A broken tree can wait, because the nodes work round it themselves.
In a jam, all that can wait does: see `congestion`.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.batteries import Batteries
from meshjoin.base.health.detector import ALIVE
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.repair.backlog import Backlog
from meshjoin.base.repair.calls import Calls, State
from meshjoin.base.repair.congestion import Occupancy, has_brakes
from meshjoin.base.repair.downlink import PARENT_WAIT_MS, Downlink, Outgoing
from meshjoin.base.repair.needs import (
    CROWD,
    FEW_SOURCES,
    MANY_SOURCES,
    Lacking,
    Needs,
    Rechecks,
    Urgency,
    orders_for,
)
from meshjoin.base.repair.pages import MOST_READ
from meshjoin.base.repair.rest import Rest
from meshjoin.base.repair.routing import from_every_side, routes_down
from meshjoin.base.repair.storm import Storm
from meshjoin.knobs import K
from meshjoin.base.round import Phase, Round
from meshjoin.gateway.interface import Gateway
from meshjoin.net.timing import next_multiple
from meshjoin.planner.mesh import route, sums_to_root
from meshjoin.planner.workload import Workload
from meshjoin.wire.codec import PLAN_CHECK_BITS
from meshjoin.wire.messages import Order

HEDGE_TRIES = 30  # in the last chance, a few sources are asked again by another route this often
ROLL_CALL_AIR_MS = 30_000  # for which its answers go before requests. A whole mesh's hellos take minutes
DOUBTED_PRICE = 10  # of a link to a node that may be dead, such as one that has yet to answer a roll call
MANY_ORDERS_MS = 10_000  # of the round, that must be left for so many to arrive before the next wave
MENDING_PATIENCE_MS = 30_000  # unless they have waited for this long
GATHERING_SHARE = 0.8  # of the longest round, for which a relay that answers polls is waited for
SCOUTS, SCOUT_REST_MS = 4, 5_000
CALM_MS = 60_000  # since the last failure
LOT_PATIENCE_MS = 20_000  # at most, between two lots of the parents that can wait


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

    def __post_init__(self) -> None:
        self._backlog = Backlog(self.workload, self.controller, self.monitor, self.rechecks)
        self.rest = Rest(self.controller, self.monitor)
        self._occupancy, self._is_jammed = Occupancy(self.radio.timing), False
        self.storm = Storm(
            self.workload, self.round, self.controller, self.monitor, self.calls, self.rechecks, self.radio, self.downlink
        )
        self._roll_call_ms: int | None = None
        self._called_ms = 0  # when the latest roll call began, though it may have ended with no verdict
        self._scouted_ms = 0
        self._lot_ms = 0  # when parents that can wait last went, or none was owed

    def step(
        self, now_ms: int, lacking: Lacking, backlog: Callable[[], Needs], roll_call_ms: int | None
    ) -> None:
        """`backlog` is called only when it is its turn. `roll_call_ms` is when one began that is not over."""
        urgency = lacking.urgency(now_ms, self.workload.deployment.settings.deadline_ms)
        self._occupancy.observe(now_ms, self.radio.last_frame_ms)
        self._is_jammed = (
            self._occupancy.is_full
            and self._within_reach(lacking.urgent) > MANY_SOURCES
            and has_brakes(self.controller)
        )
        if self._is_jammed and self._within_reach(lacking.earliest) > MANY_SOURCES:
            urgency = min(urgency, Urgency.LATE)
        self._roll_call_ms, self._called_ms = roll_call_ms, roll_call_ms or self._called_ms
        self.calls.roll_call_ms = roll_call_ms
        self.calls.observe(now_ms, lacking, urgency == Urgency.LAST_CHANCE)
        self.storm.step(now_ms, lacking, roll_call_ms is not None)
        if self.storm.is_on:
            self._step_in_storm(now_ms, lacking, backlog, urgency)
            return
        if self.downlink.is_draining(now_ms, self.round.end_ms):
            self.round.note_held_up(now_ms)
        if needs := self._up_to_date(self._not_merely_slow(now_ms, lacking, urgency)):
            self._serve_live_windows(now_ms, needs, lacking, urgency == Urgency.LAST_CHANCE)
        elif roll_call_ms is None:  # a wave may be stranded before its windows are opened
            self.calls.step(now_ms, {}, {}, lacking, is_last_chance=False)
        if not (is_resting := self.rest.is_due(now_ms)):
            if roll_call_ms is None and not self.monitor.is_returning(now_ms):
                self._scout(now_ms)
            self._mend(now_ms, lacking, urgency)
        if not self._is_jammed:
            is_pressed = self._within_reach(needs) > 0 and urgency >= Urgency.LATE
            self._serve_backlog(now_ms, lacking, backlog, is_pressed, is_resting)

    def _step_in_storm(self, now_ms: int, lacking: Lacking, backlog: Callable[[], Needs], urgency: Urgency) -> None:
        storm = self.storm
        urgent = storm.left_to_requests(now_ms, lacking.urgent)
        lacking = lacking._replace(urgent=urgent, earliest={s: n for s, n in lacking.earliest.items() if s in urgent})
        if urgent:
            self._serve_live_windows(now_ms, urgent, lacking, urgency == Urgency.LAST_CHANCE)
        if storm.is_harvesting:
            return
        if self._roll_call_ms is None and not self.monitor.is_returning(now_ms):
            self._scout(now_ms)
        if now_ms - storm.trouble_ms > 1000 * K["mend"]:
            self._mend(now_ms, lacking, urgency)
        self._serve_backlog(now_ms, lacking, backlog, self._within_reach(urgent) > 0 and urgency >= Urgency.LATE, False)

    @property
    def would_send_to_a_suspect(self) -> bool:
        """Parents go down the tree, so that has to be mended first."""
        reachable, parent = self.monitor.reach.reachable, self.controller.parent or []
        owed = (station for station in self.controller.reconciler.mending if reachable[station])
        return any(not reachable[route(parent, station)].all() for station in owed)

    # In order of priority

    def _mend(self, now_ms: int, lacking: Lacking, urgency: Urgency) -> None:
        """A node with no working parent sends every round by a detour. The others can wait."""
        controller, reconciler = self.controller, self.controller.reconciler
        owed = reconciler.parents_due(now_ms, self.monitor.has)
        routes = routes_down(self.monitor.reach, controller.parent or [], owed) if owed else {}
        self._lot_ms = self._lot_ms if routes else now_ms
        if not routes:
            return
        has_time = len(routes) <= MANY_SOURCES or self.round.next_end_ms - now_ms >= MANY_ORDERS_MS
        has_time |= now_ms - reconciler.mending_since_ms > MENDING_PATIENCE_MS
        if urgency == Urgency.LAST_CHANCE and self._within_reach(lacking.earliest):
            has_time &= now_ms - self._lot_ms > 2 * LOT_PATIENCE_MS
        if (silence_ms := controller.silence_ms) and self.monitor.air.is_harsh:
            # Such a wave may take until its deadline, and no tree is needed for minutes after it.
            deadline_ms = self.workload.deployment.settings.deadline_ms
            has_time &= deadline_ms <= now_ms % silence_ms < silence_ms - deadline_ms // 2
        is_between_waves = has_time and not self._is_wave_near(now_ms)
        is_quiet = self._within_reach(lacking.urgent) <= FEW_SOURCES and self._roll_call_ms is None
        is_alive, pressing = self.monitor.detector.state == ALIVE, set[int]()
        if is_between_waves and is_quiet and reconciler.may_be_pressing(routes, is_alive):
            pressing = (reconciler.orphans(is_alive) | reconciler.unplaced) & routes.keys()
        if not self._is_wave_near(now_ms):  # it is never quiet until these have moved
            pressing |= reconciler.displaced & routes.keys()
        is_quiet &= self.round.phase == Phase.REPAIRING and not self.downlink.is_loaded
        is_lot_due = is_quiet or now_ms - self._lot_ms > LOT_PATIENCE_MS
        if pressing:
            owed = {hop: owed[hop] for station in pressing for hop in routes[station] if hop in owed}
        elif controller.is_planning or self._is_jammed or not (is_between_waves and is_lot_due):
            return
        orders = reconciler.added_to({station: owed[station] for station in owed if station in routes})
        parent = controller.parent or []
        is_unhurried = not pressing and self._is_calm(now_ms) and len(orders) <= FEW_SOURCES
        is_unhurried &= all(map(reconciler.is_newly_moved, orders))
        sent = self.downlink.send_parents(
            now_ms, orders, routes, self._plan_check, not pressing, parent, is_unhurried
        )
        if self._put_on_air(now_ms, sent):
            self._lot_ms = self._lot_ms if pressing else now_ms

    def _serve_live_windows(self, now_ms: int, needs: Needs, lacking: Lacking, is_last_chance: bool) -> None:
        is_air_taken = self._is_wave_near(now_ms) or self._is_roll_call_fresh(now_ms)
        states = self.calls.states(now_ms, needs, lacking, is_last_chance)
        may_call = is_last_chance or not self._is_roll_call_fresh(now_ms)
        may_call &= not self.storm.is_on or self.storm.may_flood(now_ms)
        if may_call and (named := self.calls.step(now_ms, needs, states, lacking, is_last_chance)):
            self.rechecks.note_try(now_ms, named)
            states |= dict.fromkeys(named, State.CALLED)
        is_alive, live_from_ms = self.monitor.detector.state == ALIVE, self.radio.timing.live_from_ms(now_ms)
        last = {s for s, need in lacking.earliest.items() if is_alive[s] and need.end_ms > live_from_ms}
        last = last if is_last_chance and len(last) <= FEW_SOURCES else set()
        routed = {s: need for s, need in needs.items() if states[s].is_routed or s in last}
        self._request(now_ms, routed, lacking, is_last_chance, is_air_taken)

    def _scout(self, now_ms: int) -> None:
        """A node that is heard from behind suspects has a way. One ping through them clears all on it."""
        reach, detector = self.monitor.reach, self.monitor.detector
        if now_ms - self._scouted_ms < SCOUT_REST_MS:
            return
        heard = np.flatnonzero(~reach.reachable & (detector.heard_ms > self._scouted_ms) & self.monitor.has)
        heard = heard[self.monitor.has_unknown_way[heard]]
        if len(heard):
            self._scouted_ms, scouts = now_ms, heard[:: -(-len(heard) // SCOUTS)].tolist()
            self._send(now_ms, dict.fromkeys(scouts, Order(ping=True)))

    def _request(
        self, now_ms: int, needs: Needs, lacking: Lacking, is_last_chance: bool, is_air_taken: bool
    ) -> None:
        """A window that has its last chance gets all the air. While that is taken, others get a trickle."""
        reach, is_hedged = self.monitor.reach, is_last_chance and len(needs) <= FEW_SOURCES
        timing = self.radio.timing
        # A repeat cannot overtake a request that is sitting out a spell. It only stands in its answer's way.
        hedge_ms = max(HEDGE_TRIES * timing.crowded_ms, timing.give_up_ms(self.monitor.air.is_harsh))
        since_ms = now_ms - hedge_ms if is_hedged else 0
        asked = self.downlink.awaited(is_urgent=True, since_ms=since_ms)
        is_saving = is_last_chance and self._within_reach(lacking.earliest) > 0
        newest_ms = max((need.end_ms for s, need in lacking.earliest.items() if s in needs), default=0)
        # One that lacks only an earlier part of its window was most likely away then, and may be named.
        first = {s: need for s, need in lacking.earliest.items() if need.end_ms >= newest_ms}
        awaited, turns = set(asked), [first, lacking.earliest, needs]
        if self._within_reach(needs) <= 2 * MANY_SOURCES:  # then what has fallen due since need not wait
            rest = {s: need for s in awaited & needs.keys() if (need := needs[s].outside(*asked[s]))}
            awaited, turns = awaited - rest.keys(), [needs | rest]
        for turn, each in enumerate(turns):
            self.downlink.is_narrow = (is_air_taken or is_saving) and not (is_last_chance and turn < 2)
            orders = orders_for({s: each[s] for s in each if s in needs}, reach, self.workload, CROWD)
            awaited |= self._send(now_ms, {s: order for s, order in orders.items() if s not in awaited})
        sought = [s for s in needs if s in awaited or not (reach.reachable[s] or reach.border[s])]
        self.calls.note_routed(now_ms, sought)

    def _serve_backlog(
        self, now_ms: int, lacking: Lacking, backlog: Callable[[], Needs], is_pressed: bool, is_resting: bool
    ) -> None:
        round_, is_roll_call = self.round, self._is_roll_call_fresh(now_ms)
        is_starved = self._backlog.is_starved(now_ms, is_pressed or is_roll_call)
        is_starved &= not self._is_wave_near(now_ms)
        is_spare = round_.phase == Phase.REPAIRING and not is_roll_call
        is_spare &= (lacks_few := self._within_reach(lacking.urgent) <= FEW_SOURCES)
        if not (self._backlog.is_ready(now_ms) and (is_starved or is_spare)):
            return
        is_for_all = lacks_few or self._backlog.has_turn(now_ms)  # or else only the overdue go before a wave
        # Relays know nothing of excuses, so they would serve such answers before the wave.
        excused = lacking.excused if lacks_few else {}
        orders = self._backlog.take_turn(now_ms, old := backlog(), excused, self._roll_call_ms is not None)
        if is_resting and not old:
            return
        if lacks_few and self.calls.is_ready(now_ms) and (unrouted := self._backlog.take_unrouted(now_ms)):
            self.calls.call_for_readings(now_ms, unrouted)
        awaited, left_ms = self.downlink.awaited(), round_.next_end_ms - now_ms
        orders = {station: order for station, order in orders.items() if station not in awaited}
        if self.storm.is_on:
            orders = {s: order for s, order in orders.items() if order.wants_reply or order.band is not None}
        first = {
            station: orders.pop(station) for station in self._backlog.overdue(now_ms) if station in orders
        }
        # Old readings would take a wave's air, or that of the last answers before a deadline.
        if self._within_reach(lacking.urgent) > (FEW_SOURCES if is_pressed else MOST_READ):
            reachable = self.monitor.reach.reachable  # a request to any other is a probe
            orders = {s: order for s, order in orders.items() if not (order.request and reachable[s])}
        is_hurried = self._backlog.is_hurried(now_ms) and not is_pressed
        for each in (first, orders if is_for_all else {}):
            self._send(now_ms, each, self.downlink.spare_bytes(left_ms, is_starved, is_hurried))

    # What they go by

    def _within_reach(self, needs: Needs) -> int:
        return int(self.monitor.reach.reachable[list(needs)].sum())

    def _is_calm(self, now_ms: int) -> bool:
        """Nothing has lately failed, and the next wave will come soon."""
        next_ms, monitor = self.round.next_end_ms, self.monitor
        is_wave_due = next_ms - now_ms < PARENT_WAIT_MS and not self.controller.is_silent(next_ms)
        is_whole = now_ms - monitor.detector.suspected_ms.max() > CALM_MS and self._roll_call_ms is None
        return bool(is_wave_due and is_whole and not monitor.air.is_harsh)

    def _is_roll_call_fresh(self, now_ms: int) -> bool:
        return self._roll_call_ms is not None and now_ms - self._roll_call_ms < ROLL_CALL_AIR_MS

    def _is_wave_near(self, now_ms: int) -> bool:
        round_ = self.round
        is_early = 3 * (now_ms - round_.end_ms) < round_.next_end_ms - round_.end_ms
        return round_.phase == Phase.HUSHED or (round_.is_collecting and is_early)

    def _not_merely_slow(self, now_ms: int, lacking: Lacking, urgency: Urgency) -> Needs:
        """Without the many whose batches are probably still on their way."""
        round_, needs, spoke_ms = self.round, lacking.urgent, self.controller.statistics.spoke_ms
        round_ms = round_.next_end_ms - round_.end_ms
        has_spoken = spoke_ms > max(round_.end_ms - 3 * round_ms, 0)
        detector, reachable, ends_ms = self.monitor.detector, self.monitor.reach.reachable, {}
        for s in (s for s, need in needs.items() if reachable[s] and spoke_ms[s] < need.end_ms):
            if round_.summaries_ms[s] == needs[s].end_ms and not has_spoken[s]:
                ends_ms[s] = needs[s].end_ms
            elif round_.due[s] or has_spoken[s]:
                ends_ms[s] = next_multiple(max(needs[s].start_ms, int(spoke_ms[s])), round_ms)
        if self._is_jammed and len(ends_ms) > MANY_SOURCES:
            return {station: need for station, need in needs.items() if station not in ends_ms}
        is_undamaged, rounds_ms = not self.monitor.new_failures, set(ends_ms.values())
        failed_ms = detector.suspected_ms[(detector.state != ALIVE) & self.monitor.has].max(initial=0)
        flowing = {end_ms for end_ms in rounds_ms if round_.is_wave_flowing(now_ms, end_ms, failed_ms)}
        if sum(end_ms in flowing for end_ms in ends_ms.values()) <= MANY_SOURCES:  # then asking costs little
            flowing &= {round_.end_ms} if is_undamaged and round_.is_collecting else set()
        flowing |= {ms for ms in rounds_ms if failed_ms < ms and round_.is_wave_trickling(now_ms, ms)}
        slow = {station for station, end_ms in ends_ms.items() if end_ms in flowing}
        if ends_ms and self.radio.due_ms(round_.end_ms) is not None:
            is_gathered = self._in_late_branches(now_ms)
            slow |= {s for s, end_ms in ends_ms.items() if end_ms == round_.end_ms and is_gathered[s]}
        if urgency == Urgency.LAST_CHANCE:
            slow -= lacking.earliest.keys()
        return {station: need for station, need in needs.items() if station not in slow}

    def _in_late_branches(self, now_ms: int) -> np.ndarray:
        """A mask of those below a gateway's child that is alive, and is still gathering this round."""
        round_, detector, parent = self.round, self.monitor.detector, self.controller.parent
        if not parent or now_ms - round_.end_ms > GATHERING_SHARE * self.radio.timing.longest_round_ms:
            return np.zeros_like(round_.due)
        ago_ms = round_.end_ms - round_.delivered_ms
        is_late = (ago_ms > 0) & (ago_ms < self.controller.round_ms) & (detector.state == ALIVE)
        return sums_to_root(np.array(parent), (is_late & detector.is_root[parent]).astype(int)) > 0

    def _up_to_date(self, needs: Needs) -> Needs:
        """A source that sends no batches is asked for the latest round too, before its windows are opened.
        For a few that costs less than a second trip, unless they are in a burst.

        But an answer begins with the newest. One that is cut before what is lacking only repeats itself."""
        end_ms, spoke_ms = self.round.end_ms, self.controller.statistics.spoke_ms
        silent_ms = end_ms - 2 * (self.round.next_end_ms - end_ms)
        behind = (s for s, need in needs.items() if need.end_ms < end_ms and spoke_ms[s] < silent_ms)
        behind = (s for s in behind if not self.downlink.is_bursting(s))
        behind = (s for s in behind if self.downlink.repeated_until_ms.get(s) != end_ms)
        is_few = len(needs) <= MANY_SOURCES
        return needs | {s: needs[s]._replace(end_ms=end_ms) for s in behind} if is_few else needs

    def _send(self, now_ms: int, orders: dict[int, Order], spare_bytes: float | None = None) -> set[int]:
        """They are urgent, unless they are confined to `spare_bytes`. Returns whose have gone."""
        if not orders:
            return set()
        controller, reach = self.controller, self.monitor.reach
        orders, untimed_ms = controller.reconciler.added_to(orders), controller.statistics.untimed_ms
        for station, order in orders.items():
            if order.request and order.request.start_ms < untimed_ms[station] <= order.request.end_ms:
                orders[station] = order._replace(ping=True)  # see `Order.misses_times`
        price = controller.plan.price if controller.plan else np.ones(reach.mesh.size)
        is_unheard = self.monitor.detector.heard_ms < self._called_ms
        is_doubted = self.calls.doubted(now_ms) if self._roll_call_ms is None else is_unheard
        reach = reach._replace(
            link_etx=reach.link_etx * np.where(is_doubted[reach.mesh.dst], DOUBTED_PRICE, 1)
        )
        dispatches = []
        for each, entrances in from_every_side(orders, reach, self.monitor.entrances):
            dispatches += self.downlink.send(
                now_ms, each, reach, price, self._plan_check, spare_bytes, is_unheard, entrances
            )
        return self._put_on_air(now_ms, dispatches)

    @property
    def _plan_check(self) -> int:
        edition = self.controller.editions.latest.get(self.monitor.zone)
        return edition.plan.checksum % (1 << PLAN_CHECK_BITS) if edition else 0

    def _put_on_air(self, now_ms: int, dispatches: list[Outgoing]) -> set[int]:
        sent = set[int]()
        for outgoing in dispatches:
            self.controller.reconciler.note_sent(outgoing.dispatch.issued_ms, outgoing.orders)
            self.rechecks.note_try(now_ms, list(outgoing.orders))
            self.rest.note_dispatch(now_ms, float(outgoing.spent_mj.max()))
            self.batteries.charge(now_ms, outgoing.spent_mj)
            self.radio.send(now_ms, outgoing.first_hop, outgoing.dispatch, outgoing.gateway)
            sent |= outgoing.orders.keys()
        return sent
