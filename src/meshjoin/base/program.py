"""The base station: what its gateway has heard comes in, and orders for that gateway go out.

It builds the parts, and hands each event to the one that it concerns. `Cycle` has what happens in a round.
"""

import gc
import time
from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

from meshjoin.alarms import told
from meshjoin.base.alarms.keeper import Alarms
from meshjoin.base.archiving.archiver import Archiver
from meshjoin.base.catalog import Catalog, Decision, Orders
from meshjoin.base.catalog.entry import Forerunners
from meshjoin.base.catalog.fleet import with_changes
from meshjoin.base.catalog.kept_plans import KeptPlans
from meshjoin.base.catalog_api import CatalogApi
from meshjoin.base.checkpoint import Checkpoint
from meshjoin.base.control.controller import Controller
from meshjoin.base.control.runner import Delayed, Subprocess
from meshjoin.base.cycle import BUSY_STEP_MS, Cycle
from meshjoin.base.derived.runner import Derived
from meshjoin.base.early_evidence import give_evidence_its_digests
from meshjoin.base.evidence.intake import Intake
from meshjoin.base.evidence.subscriptions import Subscriptions
from meshjoin.base.evidence.verdicts import Verdicts
from meshjoin.base.explanation import InAnotherProcess, InThisProcess
from meshjoin.base.health.batteries import Batteries
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.health.roots import Roots
from meshjoin.base.health.topology import Topology
from meshjoin.base.inbox import Inbox
from meshjoin.base.keys import Keys
from meshjoin.base.knowledge import MeshKnowledge
from meshjoin.base.marks.expiry import Expiry
from meshjoin.base.past.questions import Questions
from meshjoin.base.repair.repair import Repair
from meshjoin.base.replanning import Replanning
from meshjoin.base.results.publisher import Publisher
from meshjoin.base.results.windows import Windows
from meshjoin.base.results.workers import AtOnce, OnThreads, Workers
from meshjoin.base.retention import Retention
from meshjoin.base.round import Phase, Round
from meshjoin.base.turn import Turn
from meshjoin.deployment import BASE, FOR_EVER_MS, Deployment
from meshjoin.gateway.interface import Arrival, Connect
from meshjoin.gateway.several import Gateways
from meshjoin.net.timing import Timing, next_multiple
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Query
from meshjoin.store.doubts import DoubtKeeper
from meshjoin.store.store import CatalogCopy, Store
from meshjoin.wire.bulletin import authority_of
from meshjoin.wire.messages import Broken

IDLE_STEP_MS = 1_000
RELOADS_FROM_MS = FOR_EVER_MS  # of duration, so only a deployment does. A run's clock waits for its base
RELOADING_S = 0.1  # in each step
FROZEN_MS = 1_000  # a timer this late means that the base itself was stopped, unless it was busy
REDIALLING_MS = 2_000  # that a successor waits for its gateways' buffers. Their wires to it are open already


class Base:
    def __init__(
        self,
        deployment: Deployment,
        key: bytes,
        store_path: Path,
        strategy: str,
        now_ms: int,
        connect: Connect,
        durable: bool = True,
        given_out: int = 0,
        leg: int = 0,
        known: Mapping[tuple[str, int], Query] = {},
        has_standby: bool = False,  # as for `Windows`
        master: bytes = b"",  # of the mesh's keys, unless that is `key`
        is_whole: bool = False,  # as for `Store`
    ) -> None:
        """One that is not `durable` runs in virtual time: it does all on its loop, and syncs no disk."""
        time_of = deployment.settings.time_of
        self.store = Store(store_path, durable, now_ms, key, given_out, leg, time_of, is_whole)
        self.deployment, self._strategy, self._durable = deployment, strategy, durable
        self._store_path, self._authority = store_path, authority_of(master or key)
        self._connect: Connect = connect
        self._key, self.frozen_ms, self._has_standby = key, FROZEN_MS, has_standby
        self._reopen_by_ms = now_ms + REDIALLING_MS
        self.turn = Turn(time.thread_time) if durable else Turn()
        self.may_lag = False
        """The time that it is given may be long past, so it must date no change by that."""
        self.opened_ms = 0
        """After a takeover or a rebuild: the end of the last window that was open, until it is again."""
        self._build(now_ms, known)

    def rebuild(self, now_ms: int, connect: Connect | None = None) -> None:
        """For the fleet that the store now holds, since every part has arrays of its size. The store and the
        gateways stay, unless it is to connect others. If this raises, the base is of no more use."""
        warnings, checkpoint = self.catalog_api.host_warnings, self._checkpoint
        rejected, repeated = map(sum, zip(checkpoint.frames_before, checkpoint.frames, strict=True))
        receivers = self.alarms.receivers  # which other threads hold
        self._connect = connect or self._connect
        known, may_lack_fleet = self.catalog.known, self.catalog_api.may_lack_fleet
        deadlines, monitor, had_picture = self.windows.deadlines, self.monitor, self.repair.has_picture
        self.opened_ms = max([self.opened_ms, *(window.end_ms for window in self.windows.unreported)])
        forerunners = self.catalog.forerunners | self.renewed
        known |= {key: each[()].query for key, each in self.renewed.items()}
        self._close_parts()
        self._build(now_ms, known, forerunners)
        self.windows.back_ms = deadlines.back_ms  # every deadline stands
        self.windows.deadlines.stalls = deadlines.stalls
        if had_picture and not self.controller.editions.rezoned:
            self.repair.take_over(now_ms, monitor)
        self.alarms.receivers = receivers
        self.catalog_api.host_warnings = warnings
        self.doubt_fleet(may_lack_fleet)
        self._checkpoint.frames_before = rejected - self.rejected_frames, repeated - self.repeated_frames

    def _build(
        self,
        now_ms: int,
        known: Mapping[tuple[str, int], Query] = {},
        forerunners: Mapping[tuple[str, int], Forerunners] = {},
    ) -> None:
        store, strategy, durable = self.store, self._strategy, self._durable
        self.deployment = deployment = with_changes(self.deployment, store.table_versions())
        settings, size = deployment.settings, len(deployment.stations)
        timing = Timing.of(settings)
        self.workload = workload = Workload(deployment)
        reloads = settings.duration_ms >= RELOADS_FROM_MS
        self._plans = KeptPlans(self._store_path) if reloads else None
        if self._plans and not known:
            known = self._plans.read(deployment, store.table_versions)
        self.catalog = Catalog(deployment, store, known, forerunners)
        give_evidence_its_digests(store, self.catalog)
        self._workers: Workers = OnThreads() if durable else AtOnce()
        self.alarms = Alarms(
            deployment, store, self.catalog, self._key, now_ms, lambda: self.windows.evidence, self._workers
        )
        self._publisher = publisher = Publisher(store, self.catalog, self._workers, self.alarms, self.turn)
        self.windows = Windows(
            workload, store, self.catalog, publisher, now_ms, self._has_standby, reloads, self.turn
        )
        self.windows.evidence.bequeath(self.catalog.with_forebears)
        timely = self.windows.deadlines.promised_ms, self.windows.before_report
        self.derived = Derived(store, self.catalog, self._workers, self.alarms, self.turn, *timely)
        if not reloads:
            self.windows.keep_panes()
        subscriptions = Subscriptions(self.windows.evidence.ledger.anything, is_first_life=now_ms == 0)
        runner = Subprocess(deployment) if durable else Delayed(workload)
        self._runner = runner
        self.controller = Controller(workload, store, self.catalog, Strategy(strategy), runner, subscriptions)
        self.controller.reconciler.resume(now_ms, store.state("unplaced"))
        self.topology = Topology(deployment, store.state("hellos"), store.state("undercounted"))
        self.monitor = Monitor(self.topology, size)
        self.monitor.bursts.resume(now_ms, store.state("harsh air"))
        self.batteries = Batteries(deployment, store.state("batteries"))
        radio = self._connect(self.controller.log_at, self._note_later_life)
        self._connect = lambda *_: radio
        round_, controller, monitor = Round(timing, size), self.controller, self.monitor
        gateways = radio if isinstance(radio, Gateways) else Gateways({BASE: radio}, now_ms)
        self.repair = repair = Repair(
            workload, round_, controller, monitor, self.batteries, gateways, now_ms, self.turn
        )
        self.roots = Roots(deployment, gateways, monitor, repair.roll_call, workload.zones.of, repair.turn)
        self.keys = Keys(self._authority, store, deployment, gateways, monitor.detector, repair)
        knowledge = MeshKnowledge(round_, controller, monitor, self.batteries, repair, self.roots)
        explainer = InAnotherProcess(deployment) if durable else InThisProcess(workload)
        has_survey = bool(store.state("hellos") and store.state("parents"))
        unconfirmed = store.state("unconfirmed queries") or ()
        self.catalog_api = CatalogApi(
            workload, self.catalog, Strategy(strategy), knowledge, explainer, has_survey, unconfirmed
        )
        self.catalog_api.watcher = self.alarms
        self._expiry = Expiry(self.catalog_api, self._workers)
        self.orders = Orders(
            self.catalog_api, self.catalog_api.begin_planning, settings.duration_ms if durable else 0
        )
        intake = Intake(deployment, self.windows.evidence, subscriptions)
        self.past = Questions(
            store,
            self.catalog,
            self.topology,
            self.batteries,
            lambda evidence: Intake(deployment, evidence, subscriptions),
            self.catalog_api.enforces_season,
            self._workers,
        )
        self.past.scheduled = self.archiver = Archiver(
            deployment, store, self._store_path, self.catalog_api, self.topology, self.batteries,
            lambda evidence: Intake(deployment, evidence, subscriptions), self._workers,
        )  # fmt: skip
        self.alarms.archive_health = self.archiver.health
        self.retention = Retention(deployment, store, self.catalog, self.windows, self.past)
        self.catalog_api.fetch_objections = self.past.objections_to_fetching
        self._inbox = inbox = Inbox(
            deployment, workload.zones, intake, subscriptions, self.past, controller, monitor,
            repair.roll_call, round_, self.batteries, repair.downlinks, repair.rechecks, self.alarms,
            DoubtKeeper(store), self.keys, Verdicts(store, self.windows.evidence),
        )  # fmt: skip
        replanning = Replanning(
            round_, controller, knowledge, repair, inbox, gateways, now_ms < timing.surveyed_ms
        )
        self._checkpoint = Checkpoint(store, knowledge, inbox, radio, self.alarms, self.catalog_api)
        self._cycle = Cycle(
            settings, round_, radio, controller, replanning, monitor, self.batteries, repair, intake,
            self.windows, self.past, self.catalog_api, self._checkpoint, self.alarms,
        )  # fmt: skip
        self.step_at_ms = now_ms
        self.renewed: dict[tuple[str, int], Forerunners] = {}
        """Texts that have been planned for the next fleet, as `Catalog` takes them."""
        self.is_outgrown = False
        """By the fleet in its store. It must be rebuilt before it is given anything else."""

    @property
    def is_between_rounds(self) -> bool:
        """The last is reported and the next has not begun, so that a rebuild would cost least."""
        return self._cycle.round.phase == Phase.REPAIRING and self.windows.next_deadline_ms is None

    @property
    def rejected_frames(self) -> int:
        return self._checkpoint.frames[0]

    @property
    def repeated_frames(self) -> int:
        return self._checkpoint.frames[1]

    @property
    def stored_frames(self) -> tuple[int, int]:
        return self._checkpoint.stored_frames

    @property
    def catalog_version(self) -> int | None:
        """None while the catalog lacks changes that have been confirmed."""
        return None if self.orders.is_restoring else self.store.catalog_version

    @property
    def is_stuck(self) -> bool:
        """It waits for a store that takes no commits."""
        return self.orders.is_restoring or self.store.failure is not None

    @property
    def has_saved_all(self) -> bool:
        """Of the evidence that has arrived. Before it has a plan, it only sets batches aside."""
        return bool(self.controller.editions.latest) and self.windows.evidence.is_saved

    def expect(self, now_ms: int, *texts: str) -> None:
        self.orders.expect(texts)

    def submit(self, now_ms: int, sql: str, submitted_ms: int | None = None) -> Decision | None:
        return self.orders.submit(now_ms, sql, submitted_ms)

    def drop(self, now_ms: int, name: str, dropped_ms: int | None = None) -> None:
        self.orders.drop(now_ms, name, dropped_ms)

    def restore(self, now_ms: int, *copy: Any) -> None:
        """Takes the fields of a `CatalogCopy`."""

        def load() -> None:
            self.past.load()
            self.alarms.load()
            told.put_back(self.store, self.alarms.receivers, dict(CatalogCopy(*copy).told))

        self.orders.restore(now_ms, CatalogCopy(*copy), load)

    def begin_epoch(self, now_ms: int) -> None:
        """The store has lost reports. This waits for room like a restore, and so does the API."""
        self.orders.restore(now_ms, CatalogCopy(), lambda: self.store.begin_epoch(now_ms))

    def doubt_fleet(self, is_doubted: bool) -> None:
        """A window keeps the fleet of its first report, so none is opened while that may be an old one."""
        self.catalog_api.may_lack_fleet = self._cycle.round.is_held = is_doubted

    def scrub(self) -> None:
        self.store.scrub()

    def save(self, now_ms: int) -> None:
        """All that a rebuilt base would otherwise ask the mesh for again. Raises StoreError."""
        self._checkpoint.save(now_ms)
        self._publisher.submit(now_ms, [], replace(self.windows.evidence.unsaved(), floor_ms=0))
        self.windows.evidence.mark_saved()

    def wait_for_planner(self) -> None:
        """Its process takes a real second or more to start, which on a fast clock is minutes with no plan."""
        self._runner.wait_until_ready()

    def close(self) -> None:
        self._close_parts()
        self.store.close()

    def _close_parts(self) -> None:
        self.catalog_api.close()
        self.controller.close()
        self._workers.close()

    def step(self, now_ms: int) -> None:
        """Due at `step_at_ms`. An early call does nothing."""
        if self.step_at_ms <= now_ms:
            self.turn.begin()
            if not (is_free := self.orders.retry(now_ms)):  # all such steps in a row are one stall
                self.windows.deadlines.stalls.note(self.step_at_ms - IDLE_STEP_MS - 1, now_ms)
            elif (late_ms := now_ms - self.step_at_ms) > self.frozen_ms and not self.turn.explains(late_ms):
                self.windows.deadlines.stalls.note(self.step_at_ms, now_ms)
            self.roots.follow(now_ms)
            if is_free:
                self.keys.step(now_ms)
                self.alarms.step(now_ms)
            if is_free and not (
                self.may_lag or self.catalog_api.may_lack_fleet or self.orders.being_planned()
            ):
                self._expiry.step(now_ms)
            if self.opened_ms and (not self._cycle.radio.is_soliciting or now_ms >= self._reopen_by_ms):
                self.windows.open_ended(now_ms, self.opened_ms, self.repair.standing(now_ms))
                self.opened_ms = 0
            elif is_free and self.windows.put_off_ms:
                self.windows.open_ended(now_ms, self.windows.put_off_ms, self.repair.standing(now_ms))
            is_busy = self._reload() | (is_free and self._cycle.step(now_ms))
            is_busy |= is_free and not self._cycle.round.is_held and self.derived.step(now_ms)
            if is_free:
                self.archiver.keep_files(now_ms)
            if self._plans:
                self._plans.keep(self.catalog.owing)
            step_ms = BUSY_STEP_MS if is_busy else IDLE_STEP_MS
            self.step_at_ms = min(now_ms + step_ms, next_multiple(now_ms, self.controller.round_ms))

    def on_arrival(self, now_ms: int, neighbour: int, arrival: Arrival) -> None:
        """The gateway has heard that node."""
        if arrival.gateway in self.keys.change.stolen:  # an old store still lets it dial
            return
        if (index := self.deployment.index_of.get(neighbour)) is not None:
            self._inbox.take(now_ms, index, arrival)
            if not (arrival.is_old or index in self.deployment.gateways):
                self.retention.heard_ms = now_ms

    def on_unreached(self, now_ms: int, broken: Broken) -> None:
        """The gateway has given a neighbour up."""
        self._inbox.take_fact(now_ms, self.deployment.index_of[broken.node], broken)

    def _reload(self) -> bool:
        """Returns whether there is more."""
        if not self.windows.is_reloading:
            return False
        until_s = time.monotonic() + RELOADING_S
        while self.windows.reload():
            if time.monotonic() >= until_s:
                gc.freeze()  # or it would go through all that has been read, again and again, for seconds
                return True
        gc.unfreeze()
        return False

    def _note_later_life(self) -> None:
        if self.controller.editions.rezoned:  # so a gateway may well hold another zone's plan
            return
        self.store.note_lost(
            "The mesh runs a plan that this store does not know: the store is an old copy, or a new one."
        )
