"""The base station: events in, frames out, like a node, but with mains power and a disk.

It owns the parts, and passes values between them. Every round has the same steps: collect what the mesh sends
unasked, publish what that proves, request whatever the live windows still lack, and with the air that is left
catch up on older windows and bring the mesh to its plan.
"""

import json
import zlib
from contextlib import suppress
from pathlib import Path

import numpy as np

from meshjoin.base.backfill.downlink import Downlink
from meshjoin.base.backfill.needs import Need, Needs, Rechecks
from meshjoin.base.catalog import Catalog, Decision, Orders
from meshjoin.base.control.controller import Controller, MeshState
from meshjoin.base.control.runner import Delayed, Subprocess
from meshjoin.base.desk import Desk
from meshjoin.base.dispatcher import FEW_SOURCES, Dispatcher
from meshjoin.base.evidence.intake import Intake
from meshjoin.base.evidence.subscriptions import Subscriptions
from meshjoin.base.explanation import InAnotherProcess, InThisProcess
from meshjoin.base.health.batteries import Batteries
from meshjoin.base.health.detector import ALIVE
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.health.roll_call import QUIET_TRIES, RollCall
from meshjoin.base.health.topology import Topology
from meshjoin.base.inbox import Inbox
from meshjoin.base.overview import Overview
from meshjoin.base.past.questions import Questions
from meshjoin.base.radio import Radio
from meshjoin.base.results.batches import pack_batches
from meshjoin.base.results.publisher import Publisher
from meshjoin.base.results.windows import Standing, Windows
from meshjoin.base.results.workers import AtOnce, OnThreads, Workers
from meshjoin.base.store import Store, StoreError
from meshjoin.deployment import BASE, Deployment, Lookup
from meshjoin.net.ports import Outbox
from meshjoin.net.timing import Timing, next_multiple
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.plan import TRIES_PER_LEVEL, Effort, Snapshot
from meshjoin.planner.rounds import time_left_ms
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.wire.frame import Frame

BUSY_STEP_MS, IDLE_STEP_MS = 200, 1_000
FROZEN_MS = 1_000  # a timer this late means that the base itself was stopped
COLLECTING_SHARE = 0.5  # of the time to the deadline: then requests go out, whatever is still on its way
WAVE_WAIT_SHARE = 0.6  # the same, while a child has yet to deliver its wave
LATE_SHARE = 0.75  # of that time: a round that is still fetching then makes the next ones shorter
ORPHAN_TRIES = 16  # for the children of a failed relay to hear of it, make sure, and come by a detour
LATE_SOURCES = 0.03  # of the mesh, that must still be lacking then
CATCH_UP_MS = 2_000
HUSH_MS = 3_000  # before a round ends, in which nothing that can wait is sent
PAST_HUSH_MS = 12_000  # the same for questions about the past, whose replies are long
REPLAN_AHEAD_MS = 45_000  # of a round, that must be left for a change of the queries to be planned at once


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
    ) -> None:
        """One that is not `durable` runs in virtual time: it does all on its loop, and syncs no disk."""
        settings, size = deployment.settings, len(deployment.stations)
        self._deployment, self._timing = deployment, Timing.of(settings)
        self.store = store = Store(store_path, durable, now_ms)
        self.workload = workload = Workload(deployment)
        self.catalog = Catalog(deployment, store)
        explainer = InAnotherProcess(deployment) if durable else InThisProcess(workload)
        self.desk = Desk(workload, self.catalog, Strategy(strategy), self, explainer)
        self._orders = Orders(self.desk)
        self._workers: Workers = OnThreads() if durable else AtOnce()
        publisher = Publisher(store, self.catalog, self._workers)
        self.windows = Windows(workload, store, self.catalog, publisher, now_ms)
        subscriptions = Subscriptions(self.windows.dossier.ledger.anything, is_first_life=now_ms == 0)
        runner = Subprocess(deployment) if durable else Delayed(workload)
        self.controller = Controller(workload, store, self.catalog, Strategy(strategy), runner, subscriptions)
        self.topology = Topology(deployment, store.state("hellos"))
        self.monitor = Monitor(self.topology, size)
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
        self._radio = Radio(settings, key, self.outbox, now_ms, seed, self._note_later_life)
        self._radio.known_checksums.add(zlib.crc32(self.controller.log))
        self._downlink = downlink = Downlink(deployment)
        self._roll_call = RollCall(self._timing, size, max(now_ms, self._timing.surveyed_ms))
        self._inbox = Inbox(
            deployment, intake, subscriptions, self.past, self.controller, self.monitor, self._roll_call,
            self.batteries, downlink,
        )  # fmt: skip
        self._dispatcher = Dispatcher(
            workload,
            self.controller,
            self.monitor,
            self.batteries,
            downlink,
            Rechecks(size, now_ms),
            self._radio,
        )
        self._started_ms = self._listening_ms = now_ms
        self._step_at_ms = self._catch_up_at_ms = self.wake_at_ms = now_ms
        self._end_ms, self._is_collecting, self._is_replan_due = -1, False, False
        self._due, self._failed_ms = np.zeros(size, bool), np.full(size, -1)

    @property
    def rejected_frames(self) -> int:
        return self._radio.rejected_frames + self._inbox.malformed

    def submit(self, now_ms: int, sql: str, submitted_ms: int | None = None) -> Decision | None:
        return self._orders.submit(now_ms, sql, submitted_ms)

    def submit_with_override(self, now_ms: int, sql: str, submitted_ms: int) -> None:
        self._orders.submit(now_ms, sql, submitted_ms, override_energy=True)

    def drop(self, now_ms: int, name: str, dropped_ms: int | None = None) -> None:
        self._orders.drop(now_ms, name, dropped_ms)

    def pause(self, now_ms: int, name: str, paused_ms: int) -> None:
        self._orders.pause(now_ms, name, paused_ms)

    def load_table(self, now_ms: int, name: str, as_json: str, loaded_ms: int) -> None:
        self._orders.load_table(now_ms, name, Lookup.of_json(json.loads(as_json)), loaded_ms)

    def close(self) -> None:
        self.desk.close()
        self.controller.close()
        self._workers.close()
        self.store.close()

    def on_timer(self, now_ms: int, battery_mj: float) -> None:
        self._radio.on_timer(now_ms)
        if self._step_at_ms <= now_ms:
            if not (is_free := self._orders.retry(now_ms)) or now_ms - self._step_at_ms > FROZEN_MS:
                self.windows.back_ms = self._listening_ms = now_ms
            step_ms = BUSY_STEP_MS if is_free and self._step(now_ms) else IDLE_STEP_MS
            self._step_at_ms = min(now_ms + step_ms, next_multiple(now_ms, self.controller.round_ms))
        self._rearm()

    def on_frame(self, now_ms: int, frame: Frame) -> None:
        if (arrival := self._radio.on_frame(now_ms, frame)) and frame.src in self._deployment.index_of:
            self._inbox.take(now_ms, self._end_ms, self._deployment.index_of[frame.src], arrival)
        self._rearm()

    def on_sent(self, now_ms: int, dst: int, acked: bool) -> None:
        for broken in self._radio.on_sent(now_ms, dst, acked):
            self._inbox.take_fact(now_ms, self._end_ms, BASE, broken)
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

    def snapshot(self, now_ms: int) -> Snapshot:
        mesh = self._mesh_state() if self.surveyed_mesh() else self._mesh_state()._replace(quality=None)
        return self.controller.snapshot(now_ms, self._end_ms, mesh, Effort.KEEP)

    def overview(self, now_ms: int) -> Overview:
        controller = self.controller
        known = self.monitor.presence(), controller.statistics.activity(), self.batteries.gauges(now_ms)
        return Overview(now_ms, controller.strategy.value, controller.round_ms, controller.parent, *known)

    # The round

    def _step(self, now_ms: int) -> bool:
        """Returns whether there is more to do soon."""
        controller = self.controller
        is_starting_up = self._started_ms < self._timing.surveyed_ms and self._roll_call.is_pending
        if controller.plan is None and not is_starting_up:
            controller.replan(now_ms, self._end_ms, self._mesh_state(), Effort.KEEP)
        is_on_air = not self._radio.is_soliciting
        if (
            is_on_air
            and controller.take_up_plan(now_ms, self._end_ms, self._is_collecting)
            and controller.edition
        ):
            self._radio.publish(now_ms, controller.edition.plan, controller.log)
        self._call_roll(now_ms)
        if now_ms // controller.round_ms * controller.round_ms > self._end_ms:
            self._begin_round(now_ms)
        if self._is_collecting and self._has_collected(now_ms):
            self._is_collecting, self._is_replan_due = False, True
            controller.end_round(self._end_ms, self.monitor.detector.state == ALIVE)
            self.windows.open_ended(now_ms, self._end_ms, self._standing(now_ms))
        controller.reconciler.note_lost(self._downlink.expire(now_ms))
        if self.windows.is_answering:
            self.windows.wait_for_due_answers(now_ms, BUSY_STEP_MS)
            self.windows.publish_answered(now_ms, self._standing(now_ms))
        is_waiting = self.windows.next_deadline_ms is not None
        urgent = self.windows.settle(now_ms, self._standing(now_ms)) if is_waiting else {}
        if len(self.topology.hellos) <= 1:
            return True
        if self._roll_call.called_ms is not None:  # its answers need the air, unless little else is lacking
            if 0 < len(urgent) <= FEW_SOURCES:
                self._dispatcher.fetch(now_ms, urgent, self.windows.next_deadline_ms)
            return True
        is_fetching = bool(urgent) and self._dispatcher.fetch(now_ms, urgent, self.windows.next_deadline_ms)
        if not self._is_collecting and not (
            is_fetching and 3 * (now_ms - self._end_ms) < 2 * controller.round_ms
        ):
            self._use_spare_time(now_ms)
        return self._is_collecting or self.windows.is_answering or bool(urgent or self._downlink.awaited)

    @property
    def _time_left_ms(self) -> int:
        return time_left_ms(
            self._deployment.settings, list(self.controller.queries.values()), self.controller.round_ms
        )

    def _call_roll(self, now_ms: int) -> None:
        roll_call, monitor, topology = self._roll_call, self.monitor, self.topology
        if monitor.air.is_news(now_ms) and len(topology.hellos) > 1:
            self._radio.flood(now_ms, 0, monitor.air.tell(now_ms), calls_roll=False)
        self._downlink.harshness, deadline_ms = monitor.air.harshness, self.windows.next_deadline_ms
        has_time = deadline_ms is None or deadline_ms - now_ms > self._deployment.settings.deadline_ms // 4
        if roll_call.is_due(now_ms, monitor.new_failures) and has_time and not self._radio.is_soliciting:
            wants_hellos = not topology.is_mostly_known
            if BASE not in topology.hellos:
                topology.add_hello(BASE, self._radio.hello())
            hops = (Mesh.mapped(self._deployment) if wants_hellos else topology.mesh).deepest
            harshness = monitor.air.tell(now_ms)
            self._radio.flood(
                now_ms, roll_call.begin(now_ms, hops * (1 + harshness), wants_hellos), harshness
            )
        elif roll_call.called_ms is not None:
            are_all_known = len(topology.hellos) == len(self._due)
            have_all_answered = are_all_known and (monitor.detector.heard_ms[1:] >= roll_call.called_ms).all()
            if (
                called_ms := roll_call.end(now_ms, self._radio.last_frame_ms, bool(have_all_answered))
            ) is not None:
                monitor.end_roll_call(now_ms, called_ms)
                if not topology.is_mostly_known:
                    roll_call.repeat(now_ms)

    def _begin_round(self, now_ms: int) -> None:
        controller, round_ms = self.controller, self.controller.round_ms
        if self._is_collecting:
            self.windows.open_ended(now_ms, self._end_ms, self._standing(now_ms))
        self._due = controller.statistics.spoke_ms >= max(self._end_ms, 0)
        self._end_ms, self._is_collecting = now_ms // round_ms * round_ms, True
        self.monitor.begin_round(now_ms, controller.speaks_unasked(self.monitor.detector.suspected_ms))
        if controller.plan:
            self.batteries.charge(now_ms, controller.plan.energy_mj)
        joined, self._inbox.joined = self._inbox.joined, []
        with suppress(StoreError), self.store.transaction():
            self.store.put_state("batteries", self.batteries.state)
            if joined:
                self.store.add_batches(min(joined).start_ms, self._end_ms, pack_batches(joined))
            if not self.topology.is_saved and not self._roll_call.is_pending:
                self.store.put_state("hellos", self.topology.state)
                self.topology.is_saved = True

    def _has_collected(self, now_ms: int) -> bool:
        """The children have delivered, and whoever else should have spoken has had time for a detour."""
        elapsed_ms, try_ms = now_ms - self._end_ms, self._timing.try_ms
        is_coming = self._radio.due_ms(self._end_ms) is not None
        if elapsed_ms >= (WAVE_WAIT_SHARE if is_coming else COLLECTING_SHARE) * min(
            self._time_left_ms, self.controller.round_ms * 4 // 3
        ):
            return True
        if self._roll_call.called_ms is not None or is_coming:
            return False
        spoke = self.controller.statistics.spoke_ms >= self._end_ms
        if not ((self._due | self.controller.leads) & ~spoke & self.monitor.reach.reachable).any():
            return True
        is_time = (
            spoke.any() and self._due.any()
        ) or elapsed_ms > TRIES_PER_LEVEL * try_ms * self.topology.mesh.deepest
        is_time &= (
            now_ms - self.monitor.detector.suspected_ms.max()
            > ORPHAN_TRIES * try_ms + self._timing.give_up_ms(self.monitor.air.harshness)
        )
        return is_time and now_ms - self._radio.last_frame_ms > QUIET_TRIES * try_ms

    def _standing(self, now_ms: int) -> Standing:
        if not self.topology.hellos or (
            self._roll_call.is_pending
            and self.windows.next_deadline_ms is None
            and not self.windows.incomplete_windows
        ):
            return Standing(~np.zeros_like(self._due), np.zeros_like(self._due), self._failed_ms, self._due)
        reach = self.monitor.reach
        self._failed_ms[~reach.reachable] = now_ms
        return Standing(reach.reachable, reach.cut_off, self._failed_ms, self._due | self.controller.leads)

    def _use_spare_time(self, now_ms: int) -> None:
        controller, until_end_ms = self.controller, next_multiple(now_ms, self.controller.round_ms) - now_ms
        is_pressing = controller.parent is None or (
            controller.is_out_of_date and until_end_ms > REPLAN_AHEAD_MS
        )
        if self._is_replan_due or is_pressing or self._dispatcher.would_send_to_a_suspect:
            effort = Effort.ADJUST if self._is_replan_due else Effort.KEEP
            controller.replan(now_ms, self._end_ms, self._mesh_state(), effort)
            self._is_replan_due = False
        if now_ms >= self._catch_up_at_ms and until_end_ms >= HUSH_MS:
            self._catch_up_at_ms = now_ms + CATCH_UP_MS
            self._dispatcher.use_spare_air(now_ms, self._backlog(now_ms, until_end_ms))

    def _backlog(self, now_ms: int, until_end_ms: int) -> Needs:
        """What incomplete windows, unread batches and questions about the past lack."""
        windows, anchors = self.windows, self._inbox.intake.lacking_anchors(self._end_ms)
        backlog = windows.catch_up(now_ms, self._standing(now_ms)) if windows.incomplete_windows else {}
        has_time = until_end_ms > min(PAST_HUSH_MS, self.controller.round_ms // 3)
        is_free = windows.next_deadline_ms is None and has_time
        past = self.past.step(now_ms, self._standing(now_ms)) if is_free else {}
        return past | {station: Need(*span, frozenset()) for station, span in anchors.items()} | backlog

    def _mesh_state(self) -> MeshState:
        is_surveyed = len(self.topology.hellos) > 1 and self._roll_call.called_ms is None
        return MeshState(
            self.topology.mesh.quality if is_surveyed else None,
            self.monitor.detector.state == ALIVE,
            self.batteries.spent_mj,
        )
