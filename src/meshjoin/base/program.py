"""The base station: events in, frames out, like a node, but with mains power and a disk.

It owns the parts, and passes values between them. `Round` has the phases of each round, and `Scheduler`
decides what may be asked of the mesh in each.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from meshjoin.base.catalog import Catalog, Decision, Orders
from meshjoin.base.control.controller import Controller, MeshState
from meshjoin.base.control.runner import Delayed, Subprocess
from meshjoin.base.desk import Desk
from meshjoin.base.evidence.intake import Intake
from meshjoin.base.evidence.subscriptions import Subscriptions
from meshjoin.base.explanation import InAnotherProcess, InThisProcess
from meshjoin.base.health.air import Spells
from meshjoin.base.health.batteries import Batteries
from meshjoin.base.health.detector import ALIVE, GONE
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.health.roll_call import RollCall
from meshjoin.base.health.topology import Topology
from meshjoin.base.inbox import Inbox
from meshjoin.base.overview import Overview
from meshjoin.base.past.questions import Questions
from meshjoin.base.repair.downlink import Downlink
from meshjoin.base.repair.flooded import FloodedRequests
from meshjoin.base.repair.needs import NOTHING_LACKING, Lacking, Need, Needs, Rechecks
from meshjoin.base.repair.scheduler import Scheduler
from meshjoin.base.results.batches import pack_batches
from meshjoin.base.results.examiner import Standing
from meshjoin.base.results.publisher import Publisher
from meshjoin.base.results.windows import Windows
from meshjoin.base.results.workers import AtOnce, OnThreads, Workers
from meshjoin.base.round import Event, Phase, Round
from meshjoin.deployment import BASE, Deployment
from meshjoin.gateway.radio import Radio
from meshjoin.net.ports import Outbox
from meshjoin.net.timing import LONGEST_SPELL_MS, Timing, next_multiple
from meshjoin.planner.admission import Wear
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.plan import TRIES_PER_LEVEL, Effort, Snapshot
from meshjoin.planner.rounds import time_left_ms
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.store.store import CatalogCopy, Store, StoreError
from meshjoin.wire.frame import Frame

BUSY_STEP_MS, IDLE_STEP_MS = 200, 1_000
FROZEN_MS = 1_000  # a timer this late means that the base itself was stopped
AWAY_MS = 8_000  # that it may take the base to notice that a node is back
RETURN_MS = 10_000  # from the end of a round, for a district that was cut off to find its way out
QUIET_TRIES = 12
ORPHAN_TRIES = 16  # for the children of a failed relay to hear of it, make sure, and come by a detour
PAST_HUSH_MS = (
    12_000  # before a round ends, in which questions about the past rest, as their replies are long
)
REPLAN_AHEAD_SHARE = 0.5  # of a round, that must be left for a change of the queries to be planned at once


class Base:
    def __init__(
        self,
        deployment: Deployment,
        key: bytes,
        store_path: Path,
        strategy: str,
        now_ms: int,
        seed: int,
        durable: bool = True,
        given_out: int = 0,
        leg: int = 0,
        on_open: Callable[[], None] = lambda: None,
    ) -> None:
        """One that is not `durable` runs in virtual time: it does all on its loop, and syncs no disk."""
        settings, size = deployment.settings, len(deployment.stations)
        self._deployment, self._timing = deployment, Timing.of(settings)
        self.store = store = Store(store_path, durable, now_ms, key, given_out, leg, on_open)
        self.workload = workload = Workload(deployment)
        self.catalog = Catalog(deployment, store)
        explainer = InAnotherProcess(deployment) if durable else InThisProcess(workload)
        has_survey = bool(store.state("hellos") and store.state("parents"))
        self.desk = Desk(workload, self.catalog, Strategy(strategy), self, explainer, has_survey)
        self.orders = Orders(self.desk, self.desk.begin_planning, settings.duration_ms if durable else 0)
        self._workers: Workers = OnThreads() if durable else AtOnce()
        publisher = Publisher(store, self.catalog, self._workers)
        self.windows = Windows(workload, store, self.catalog, publisher, now_ms)
        subscriptions = Subscriptions(self.windows.dossier.ledger.anything, is_first_life=now_ms == 0)
        runner = Subprocess(deployment) if durable else Delayed(workload)
        self.controller = Controller(workload, store, self.catalog, Strategy(strategy), runner, subscriptions)
        self.controller.reconciler.resume(now_ms, store.state("unplaced"))
        self.topology = Topology(deployment, store.state("hellos"), store.state("undercounted"))
        self.monitor = Monitor(self.topology, size)
        self.monitor.air.resume(now_ms, store.state("harsh air"))
        self.batteries = Batteries(deployment, store.state("batteries"))
        intake = Intake(deployment, self.windows.dossier, subscriptions)
        self.past = Questions(
            store,
            self.catalog,
            self.topology,
            self.batteries,
            lambda dossier: Intake(deployment, dossier, subscriptions),
            self.desk.enforces_season,
            self._workers,
        )
        self.outbox = Outbox()
        self._radio = radio = Radio(
            settings, key, self.outbox, now_ms, seed, self.controller.log, self._note_later_life
        )
        self._round = Round(self._timing, size)
        self._downlink, self._flooded = Downlink(deployment), FloodedRequests(workload)
        self._roll_call = RollCall(deployment, self.monitor, max(now_ms, self._timing.surveyed_ms))
        rechecks = Rechecks(size, now_ms)
        self._inbox = Inbox(
            deployment, workload.station_of, intake, subscriptions, self.past, self.controller, self.monitor,
            self._roll_call, self._round, self.batteries, self._downlink, rechecks,
        )  # fmt: skip
        self._scheduler = Scheduler(
            workload, self._round, self.controller, self.monitor, self.batteries, self._downlink,
            self._flooded, rechecks, radio,
        )  # fmt: skip
        self._is_commissioning = now_ms < self._timing.surveyed_ms
        self._step_at_ms = self.wake_at_ms = now_ms
        self._replan_effort: Effort | None = None
        self._frames_before = np.array(self.stored_frames)
        self._failed_ms, self._given_up_ms, self._away_ms, self._reached_ms = np.full((4, size), -1)

    @property
    def rejected_frames(self) -> int:
        return self._radio.rejected_frames + self._inbox.malformed

    @property
    def repeated_frames(self) -> int:
        return self._radio.repeated_frames

    @property
    def stored_frames(self) -> tuple[int, int]:
        """Rejected and repeated, in all its lives, until this round began. So no restart makes them fall."""
        rejected, repeated = self.store.state("frames") or (0, 0)
        return rejected, repeated

    @property
    def catalog_version(self) -> int | None:
        """None while the catalog lacks changes that have been confirmed."""
        return None if self.orders.is_restoring else self.store.catalog_version

    @property
    def is_store_rewritten(self) -> bool:
        return self.store.is_rewritten

    @property
    def is_stuck(self) -> bool:
        """It waits for a store that takes no commits."""
        return self.orders.is_restoring or self.store.failure is not None

    def submit(self, now_ms: int, sql: str, submitted_ms: int | None = None) -> Decision | None:
        return self.orders.submit(now_ms, sql, submitted_ms)

    def drop(self, now_ms: int, name: str, dropped_ms: int | None = None) -> None:
        self.orders.drop(now_ms, name, dropped_ms)

    def restore(self, now_ms: int, *copy: Any) -> None:
        """Takes the fields of a `CatalogCopy`."""
        self.orders.restore(now_ms, CatalogCopy(*copy), self.past.load)

    def close(self) -> None:
        self.desk.close()
        self.controller.close()
        self._workers.close()
        self.store.close()

    def on_timer(self, now_ms: int, battery_mj: float) -> None:
        self._radio.on_timer(now_ms)
        if self._step_at_ms <= now_ms:
            if not (is_free := self.orders.retry(now_ms)) or now_ms - self._step_at_ms > FROZEN_MS:
                self.windows.back_ms = now_ms
            step_ms = BUSY_STEP_MS if is_free and self._step(now_ms) else IDLE_STEP_MS
            self._step_at_ms = min(now_ms + step_ms, next_multiple(now_ms, self.controller.round_ms))
        self._rearm()

    def on_frame(self, now_ms: int, frame: Frame) -> None:
        if (arrival := self._radio.on_frame(now_ms, frame)) and frame.src in self._deployment.index_of:
            self._inbox.take(now_ms, self._deployment.index_of[frame.src], arrival)
        self._rearm()

    def on_sent(self, now_ms: int, dst: int, acked: bool) -> None:
        for broken in self._radio.on_sent(now_ms, dst, acked):
            self._inbox.take_fact(now_ms, BASE, broken)
        self._rearm()

    def _rearm(self) -> None:
        self.wake_at_ms = min(self._step_at_ms, self._radio.wake_at_ms)

    def _note_later_life(self) -> None:
        self.store.note_lost(
            "The mesh runs a plan that this store does not know: the store is an old copy, or a new one."
        )

    # What the desk is told

    def surveyed_mesh(self) -> Mesh | None:
        return self.topology.mesh if self.controller.parent and self.topology.hellos else None

    def wear(self) -> Wear:
        end_ms = max(self._round.end_ms, 0)
        return Wear(end_ms, self.batteries.used_j(end_ms), self.spells() == Spells.WEARING)

    def spells(self) -> Spells:
        end_ms, controller = self._round.end_ms, self.controller
        speakers = int((controller.statistics.spoke_ms >= max(end_ms - controller.round_ms, 0)).sum())
        return self.monitor.air.spells(end_ms, speakers, controller.round_ms)

    def snapshot(self, now_ms: int) -> Snapshot:
        mesh = self._mesh_state() if self.surveyed_mesh() else self._mesh_state()._replace(quality=None)
        return self.controller.snapshot(now_ms, self._round.end_ms, mesh, Effort.KEEP)

    def overview(self, now_ms: int) -> Overview:
        controller = self.controller
        known = self.monitor.presence(), controller.statistics.activity(), self.batteries.gauges(now_ms)
        return Overview(now_ms, controller.strategy.value, controller.round_ms, controller.parent, *known)

    # The round

    def _step(self, now_ms: int) -> bool:
        """Returns whether there is more to do soon."""
        controller, round_, windows = self.controller, self._round, self.windows
        self.monitor.note_healing(now_ms)
        self._call_roll(now_ms)
        self._plan(now_ms)
        self.desk.confirm_on_real_links(now_ms)
        if now_ms // controller.round_ms * controller.round_ms > round_.end_ms:
            self._begin_round(now_ms)
        round_.note_part_of_batch(self._radio.batch_frame_ms)
        if round_.is_collecting and self._has_collected(now_ms):
            round_.apply(Event.WAVE_IS_IN)
            controller.end_round(round_.end_ms, self.monitor.detector.state == ALIVE)
            self._replan_effort = Effort.ADJUST
            self._plan(now_ms)
        if round_.is_time_to_open(now_ms, self._time_left_ms):
            windows.open_ended(now_ms, round_.end_ms, self._standing(now_ms))
        if round_.is_end_near(now_ms):
            round_.apply(Event.END_IS_NEAR)
        controller.reconciler.note_lost(self._downlink.expire(now_ms))
        if windows.is_answering:
            windows.wait_for_due_answers(now_ms, BUSY_STEP_MS)
            windows.publish_answered(now_ms, self._standing(now_ms))
        is_waiting, is_roll_call = windows.next_deadline_ms is not None, self._roll_call.called_ms is not None
        lacking = windows.settle(now_ms, self._standing(now_ms)) if is_waiting else NOTHING_LACKING
        if len(self.topology.hellos) <= 1:  # nobody can be asked, but a question must end all the same
            if self._roll_call.is_isolated or self.past.is_starved(now_ms):
                self.past.step(now_ms, self._standing(now_ms))
            return True
        self._reached_ms[self.monitor.reach.reachable] = now_ms
        backlog = partial(self._backlog, now_ms, lacking)
        self._scheduler.step(now_ms, lacking, backlog, self._roll_call.called_ms)
        is_busy = round_.is_collecting or is_roll_call or is_waiting or controller.is_planning
        if not is_busy and round_.phase == Phase.REPAIRING and windows.is_worth_revising:
            windows.revise(now_ms, self._standing(now_ms))
        return is_busy or windows.is_worth_revising or not self._downlink.is_idle

    def _plan(self, now_ms: int) -> None:
        """Takes up the plan that is ready, and begins the next if there is cause."""
        controller, round_, radio = self.controller, self._round, self._radio
        if controller.plan is None:
            if radio.is_catching_up(now_ms) or (
                self._is_commissioning and not self._roll_call.has_ended_once
            ):
                return
            if not controller.is_planning:
                controller.log = radio.log
            controller.replan(now_ms, round_.end_ms, self._mesh_state(), Effort.KEEP)
        if controller.take_up_plan(now_ms, round_.end_ms, round_.is_collecting) and controller.edition:
            radio.publish(now_ms, controller.edition.plan, controller.log)
            self._inbox.open_early(now_ms)
        if round_.phase != Phase.REPAIRING or self._roll_call.called_ms is not None or controller.is_planning:
            return
        has_time = round_.next_end_ms - now_ms > REPLAN_AHEAD_SHARE * controller.round_ms
        is_pressing = controller.parent is None or (controller.is_out_of_date and has_time)
        if len(self.topology.hellos) > 1 and (
            self._replan_effort or is_pressing or self._scheduler.would_send_to_a_suspect
        ):
            controller.replan(now_ms, round_.end_ms, self._mesh_state(), self._replan_effort or Effort.KEEP)
            self._replan_effort = None

    def _call_roll(self, now_ms: int) -> None:
        roll_call, air, radio, topology = self._roll_call, self.monitor.air, self._radio, self.topology
        if radio.is_soliciting:
            if radio.heard_flood.is_harsh:
                air.resume(now_ms, 1000 * radio.heard_flood.stamp_s)
            return
        roll_call.crowded_out_ms = max(roll_call.crowded_out_ms, radio.batch_frame_ms)
        if outcome := roll_call.end(now_ms, radio.last_heard_ms, radio.heard_flood.stamp_s):
            self._flooded.note_call(outcome.called_ms, outcome.silent)
            if outcome.is_isolated:
                self._away_ms[:] = outcome.called_ms
                self._given_up_ms[:] = (
                    outcome.called_ms // self.controller.round_ms * self.controller.round_ms
                )
            self._replan_effort = self._replan_effort or Effort.KEEP
        is_air_free = self._round.phase == Phase.REPAIRING and self._scheduler.is_air_free(now_ms)
        left_ms = self.windows.urgent_deadline_ms - now_ms
        if (outcome or left_ms > self._deployment.settings.deadline_ms // 3) and roll_call.is_due(
            now_ms, is_air_free, self._scheduler.is_stuck(now_ms)
        ):
            if BASE not in topology.hellos or not topology.hellos[BASE].heard:
                topology.add_hello(BASE, radio.hello())
                topology.note_survey(radio.survey_frames, self._timing.survey_ms)
            self._scheduler.call_roll(
                now_ms, roll_call.begin(now_ms, radio.next_flood(now_ms, air.tell(now_ms)))
            )
        elif air.is_news(now_ms) and roll_call.has_ended_once and self._flooded.is_ready(now_ms):
            radio.flood(now_ms, radio.next_flood(now_ms, air.tell(now_ms)))
        self._downlink.is_harsh = air.is_harsh

    def _begin_round(self, now_ms: int) -> None:
        controller, round_, round_ms = self.controller, self._round, self.controller.round_ms
        if round_.is_time_to_open(now_ms, 0):
            self.windows.open_ended(now_ms, round_.end_ms, self._standing(now_ms))
        spoke = controller.statistics.spoke_ms >= max(round_.end_ms, 0)
        if controller.plan is None and not self._is_commissioning:  # the mesh runs one that it had before
            spoke[1:] = True
        round_.begin(now_ms // round_ms * round_ms, round_ms, spoke | controller.leads)
        round_.note_summaries(controller.summarising(round_.end_ms), self._time_left_ms)
        speaks = controller.speaks_unasked(self.monitor.detector.suspected_ms)
        self.monitor.begin_round(now_ms, speaks | (controller.leads & ~self.topology.is_known))
        self._downlink.begin_round()
        if controller.plan and not controller.is_silent(round_.end_ms):
            self.batteries.charge(now_ms, controller.plan.energy_mj)
        joined, self._inbox.joined = self._inbox.joined, []
        with suppress(StoreError), self.store.transaction():
            self.store.put_state("batteries", self.batteries.state)
            self.store.put_state("parents", controller.parent)
            self.store.put_state("unplaced", controller.reconciler.state(now_ms))
            self.store.put_state("harsh air", self.monitor.air.state)
            counted = self._frames_before + np.array([self.rejected_frames, self.repeated_frames])
            self.store.put_state("frames", counted.tolist())
            if joined:
                self.store.add_batches(min(joined).start_ms, round_.end_ms, pack_batches(joined))
            if not self.topology.is_saved and self._roll_call.called_ms is None:
                self.store.put_state("hellos", self.topology.state)
                self.store.put_state("undercounted", self.topology.undercounted)
                self.topology.is_saved = True

    @property
    def _time_left_ms(self) -> int:
        queries = list(self.controller.queries.values())
        return time_left_ms(self._deployment.settings, queries, self.controller.round_ms)

    def _has_collected(self, now_ms: int) -> bool:
        """The children have delivered, and whoever else should have spoken has had time for a detour."""
        round_, controller, try_ms = self._round, self.controller, self._timing.try_ms
        if round_.has_waited_enough(now_ms, self._time_left_ms):
            return True
        if self._roll_call.called_ms is not None or self._radio.due_ms(round_.end_ms) is not None:
            return False
        spoke = controller.statistics.spoke_ms >= round_.end_ms
        if not (round_.due & ~spoke & self.monitor.reach.reachable).any():
            return True
        has_begun = (
            spoke.any() or now_ms - round_.end_ms > TRIES_PER_LEVEL * try_ms * self.topology.mesh.deepest
        )
        orphans_ms = ORPHAN_TRIES * try_ms + self._timing.give_up_ms(self.monitor.air.is_harsh)
        has_settled = now_ms - self.monitor.detector.suspected_ms.max() > orphans_ms
        return (
            has_begun
            and has_settled
            and now_ms - self._radio.last_frame_ms > QUIET_TRIES * self._timing.crowded_ms
        )

    def _standing(self, now_ms: int) -> Standing:
        due, known = self._round.due, (self._given_up_ms, self._away_ms, self._failed_ms)
        if len(self.topology.hellos) <= 1:
            severed = np.full_like(due, self._roll_call.is_isolated)
            return Standing(~np.zeros_like(due), np.zeros_like(due), *known, severed, due)
        reach = self.monitor.reach
        self._failed_ms[~reach.reachable] = self._reached_ms[reach.reachable] = now_ms
        self._away_ms[now_ms - self._reached_ms > 2 * AWAY_MS] = now_ms - AWAY_MS
        # A node whose links are unknown is given a round, in which it would have made itself known.
        until_ms = self._round.end_ms - self.controller.round_ms * ~self.topology.is_known
        is_confirmed = self._scheduler.escalation.confirmed_cut_off(now_ms)
        self._given_up_ms[is_confirmed] = np.maximum(self._given_up_ms, until_ms)[is_confirmed]
        may_return = self._may_return(now_ms)
        # Links fail by chance too. A node that is heard again at once was never out of reach.
        has_lasted = now_ms - self._reached_ms > self._timing.give_up_ms(is_harsh=False)
        return Standing(reach.reachable, reach.cut_off, *known, reach.severed & has_lasted, due, may_return)

    def _may_return(self, now_ms: int) -> np.ndarray:
        """A spell could explain its silence, even if it is the first. Or it has yet to speak for itself in
        this round, or a node has come back that may lead to it."""
        monitor, detector, end_ms = self.monitor, self.monitor.detector, self._round.end_ms
        deadline_ms = self._deployment.settings.deadline_ms
        spell_ms = LONGEST_SPELL_MS if monitor.air.has_spells(now_ms) else deadline_ms // 2
        is_recent = now_ms - np.maximum(self._reached_ms, detector.heard_ms) < spell_ms
        is_early = now_ms - end_ms < min(
            RETURN_MS * (1 + monitor.air.is_harsh), self.controller.round_ms // 2
        )
        is_early &= bool((detector.state == GONE).any())
        return is_recent | is_early | (~monitor.reach.cut_off & (detector.returned_ms.max() > end_ms))

    def _backlog(self, now_ms: int, lacking: Lacking) -> Needs:
        """What incomplete windows, unread batches and questions about the past lack."""
        windows, round_ = self.windows, self._round
        anchors = self._inbox.intake.lacking_anchors(round_.end_ms)
        backlog = {}
        if windows.has_backlog:  # a verdict that came at the very end of a round has lapsed unseen
            standing, since_ms = self._standing(now_ms), now_ms - 2 * self.controller.round_ms
            cut_off = standing.cut_off | self.monitor.detector.found_down_since(since_ms)
            backlog = windows.catch_up(now_ms, standing._replace(cut_off=cut_off))
        has_time = round_.next_end_ms - now_ms > min(PAST_HUSH_MS, self.controller.round_ms // 3)
        is_fetching = self.monitor.reach.reachable[list(lacking.urgent | lacking.excused)].any()
        is_free = has_time and (not is_fetching or self.past.is_starved(now_ms))
        past = self.past.step(now_ms, self._standing(now_ms)) if is_free else {}
        return past | {station: Need(*span, frozenset()) for station, span in anchors.items()} | backlog

    def _mesh_state(self) -> MeshState:
        is_surveyed = len(self.topology.hellos) > 1 and self._roll_call.called_ms is None
        return MeshState(
            self.topology.mesh.quality if is_surveyed else None,
            self.monitor.detector.state == ALIVE,
            self.batteries.spent_mj,
            self.monitor.air.is_harsh,
        )
