"""The base station: events in, frames out, like a node, but with mains power and a disk.

It first listens to the survey and commissions the mesh. Then every round has the same four steps:
collect what the sources say unasked; re-plan; ask for whatever the live windows still lack, until
they are published; and with the time that is left, catch up on older windows.
"""

import json
from pathlib import Path
from random import Random

import numpy as np

from meshjoin.base.catalog import Catalog, Decision, Orders
from meshjoin.base.collection import Collection
from meshjoin.base.courier import Courier
from meshjoin.base.desk import Desk
from meshjoin.base.heartbeat import Heartbeat
from meshjoin.base.intake import Intake
from meshjoin.base.muster import Muster
from meshjoin.base.rally import Rallies
from meshjoin.base.repair import Repair
from meshjoin.base.reporter import Reporter
from meshjoin.base.rollout import Rollout
from meshjoin.base.steering import Steering
from meshjoin.base.store import Store
from meshjoin.deployment import BASE, Deployment, Lookup
from meshjoin.node.beacons import Beacons
from meshjoin.node.link import Link
from meshjoin.node.pools import Memory
from meshjoin.node.porter import Porter
from meshjoin.node.trust import Trust
from meshjoin.planner.rounds import time_left_ms
from meshjoin.planner.strategy import Strategy
from meshjoin.wire.bits import Malformed
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.messages import Beacon, Bundle, Enrol, Lane, Message

RAM_BYTES = 1 << 26
BUSY_STEP_MS = 200
IDLE_STEP_MS = 1_000
FROZEN_MS = 1_000  # a timer this late means that the base itself was stopped
SURVEY_QUIET_MS = 6_000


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
        self._deployment = deployment
        self._cadence = cadence = Cadence.of(deployment.settings)
        memory = Memory(RAM_BYTES)
        self._beacons = Beacons(BASE, memory, cadence, Random(f"{seed}/{now_ms}"), now_ms)
        self._neighbours = self._beacons.neighbours
        self._link = Link(BASE, key, deployment.settings.radio, memory, now_ms, self._neighbours.is_poor)
        self.outbox = self._link.outbox
        self._porter = Porter(self._link, memory, cadence, now_ms)
        self._trust = Trust(self._link, self._porter, self._neighbours, cadence, memory.neighbours)
        self.store = store = Store(store_path, durable, now_ms)
        self._catalog = Catalog(deployment, store)
        self._heartbeat = Heartbeat(store, cadence, now_ms)
        rollout = Rollout(deployment, store, self._heartbeat.is_store_doubted, now_ms)
        self.steering = steering = Steering(deployment, store, self._catalog, Strategy(strategy), rollout)
        self.reporter = Reporter(deployment, store, self._catalog, steering, now_ms)
        self.desk = Desk(deployment, self._catalog, steering, self.reporter.ledger)
        self._orders = Orders(self.desk)
        courier = Courier(steering, self.reporter.ledger)
        self._intake = Intake(deployment, self.reporter.ledger, steering, courier)
        self._collection = Collection(steering, self._trust, cadence, memory.neighbours)
        self._muster = Muster(0, cadence.tick_ms, np.zeros(len(deployment.stations), bool))
        self._collection.last_frame_ms = self._listening_ms = self._step_at_ms = self.wake_at_ms = now_ms
        self._due = self._muster.due
        self._schedule = self._neighbours.schedule
        self._rallies = Rallies(self._beacons, steering, store)
        self._repair = Repair(self.reporter, steering, courier, self._rallies, now_ms)
        if not steering.rollout.commissioned:
            self._beacons.rally(now_ms, None)

    @property
    def rejected_frames(self) -> int:
        return self._link.rejected_frames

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
        self.store.close()

    def on_timer(self, now_ms: int, battery_mj: float) -> None:
        if self._link.wake_at_ms <= now_ms:
            self._link.on_timer(now_ms)
        if self._beacons.wake_at_ms <= now_ms and (beacon := self._beacons.next_beacon(now_ms)):
            self._porter.send(now_ms, BROADCAST, beacon)
        if self._trust.wake_at_ms <= now_ms:
            self._trust.on_timer(now_ms)
        if self._step_at_ms <= now_ms:
            self._heartbeat.write_if_due(now_ms)
            if not (is_free := self._orders.retry(now_ms)) or now_ms - self._step_at_ms > FROZEN_MS:
                self.reporter.back_ms = self._listening_ms = now_ms
            busy = is_free and self._step(now_ms)
            next_round_ms = self._schedule.next_end_ms(now_ms, self.steering.rollout.round_ms)
            self._step_at_ms = min(now_ms + (BUSY_STEP_MS if busy else IDLE_STEP_MS), next_round_ms)
        self._rearm()

    def on_frame(self, now_ms: int, frame: Frame) -> None:
        link = self._link
        stale = link.rejected_frames + link.late_repeats  # neither kind is a sign of life
        packets = link.on_frame(now_ms, frame)
        if link.rejected_frames + link.late_repeats != stale or frame.src not in self._deployment.index_of:
            return
        self._collection.last_frame_ms = now_ms
        self.steering.reach.heard(now_ms, self._deployment.index_of[frame.src])
        for data in packets:
            try:
                self._on_message(now_ms, frame.src, self._porter.read(now_ms, frame.src, data))
            except Malformed:
                self._link.rejected_frames += 1
        self._rearm()

    def on_sent(self, now_ms: int, dst: int, acked: bool) -> None:
        if self._link.on_sent(now_ms, dst, acked):
            self._collection.enrol(now_ms, dst, None)
            self._intake.take_broken(now_ms, BASE, self._deployment.index_of[dst], True, self._muster)
            self._repair.note_news()
        self._rearm()

    def _rearm(self) -> None:
        self.wake_at_ms = min(
            self._step_at_ms, self._beacons.wake_at_ms, self._link.wake_at_ms, self._trust.wake_at_ms
        )

    def _on_message(self, now_ms: int, src: int, message: Message | None) -> None:
        if isinstance(message, Beacon):
            self._beacons.on_beacon(now_ms, src, message)
        elif isinstance(message, Enrol):
            self._collection.enrol(now_ms, src, message.height)
        elif isinstance(message, Bundle):
            self._on_bundle(now_ms, src, message)

    def _on_bundle(self, now_ms: int, src: int, bundle: Bundle) -> None:
        self._collection.on_bundle(now_ms, src, bundle)
        for fact in bundle.facts:
            try:
                self._intake.take(now_ms, fact, self._muster, bundle.lane)
            except Malformed:  # the other facts are other nodes' words
                self._link.rejected_frames += 1
        if bundle.lane == Lane.DETOUR:
            self._rallies.note_answer(now_ms, bundle)
        self._repair.note_news()

    def _step(self, now_ms: int) -> bool:
        """Returns whether there is more to do soon."""
        steering, reporter = self.steering, self.reporter
        if not steering.rollout.commissioned:
            if not self._survey_is_over(now_ms):
                return False
            steering.rollout.add_hello(BASE, self._neighbours.hello(placed=True))
            steering.commission(now_ms)
            self._listening_ms = now_ms + 1
        if self._schedule.round_at(now_ms, steering.rollout.round_ms)[1] > self._muster.end_ms:
            self._begin_round(now_ms)
        self._muster.next_end_ms = self._schedule.next_end_ms(now_ms, steering.rollout.round_ms)
        muster = self._muster
        if muster.collecting:
            self._rallies.while_collecting(now_ms, muster, self._repair.urgent_needs)
            self._collect(now_ms)
            if muster.collecting and not reporter.waiting:
                return True
        dispatches = self._repair.step(now_ms, muster, self._collection.last_frame_ms)
        if dispatches and steering.rollout.save():  # otherwise they are as good as lost on the air
            for node, dispatch in dispatches:
                self._porter.send(now_ms, node, dispatch)
        return muster.collecting or self._repair.is_busy(now_ms)

    def _collect(self, now_ms: int) -> None:
        steering, muster = self.steering, self._muster
        if not self._collection.is_over(
            now_ms, muster, self.reporter.waiting, self._rallies.newly_failed > 0
        ):
            return
        muster.collecting = False
        self._rallies.after_collecting(now_ms, muster)
        steering.revise(now_ms, muster, self._schedule.cautious_for_ms(now_ms) > 0)
        self._open_windows(now_ms)

    def _survey_is_over(self, now_ms: int) -> bool:
        everyone = len(self.steering.rollout.hellos) >= len(self._deployment.stations) - 1
        quiet = now_ms > max(self._cadence.hellos_until_ms, self._collection.last_frame_ms) + SURVEY_QUIET_MS
        needed = any(now_ms >= entry.next_start_ms for entry in self._catalog.owing)
        return everyone or quiet or needed

    def _begin_round(self, now_ms: int) -> None:
        """If the base was not listening when the round ended, nobody's silence means anything."""
        steering = self.steering
        start_ms, end_ms = self._schedule.round_at(now_ms, steering.rollout.round_ms)
        round_ms, listening = end_ms - start_ms, self._listening_ms <= end_ms
        due = steering.rollout.watching
        queries = [entry.join.query for entry in self._catalog.owing]
        # Sites keep to their own rounds, so their windows may have waited longer than this one.
        rounds_ms = {round_ms, *(cell.timing.round_ms for cell in steering.siting.cells.values())}
        left_ms = min(
            3 * round_ms // 2, *(time_left_ms(self._deployment.settings, queries, ms) for ms in rounds_ms)
        )
        self._collection.begin(end_ms, left_ms, self._muster)
        self._muster = Muster(end_ms, round_ms, due & listening)
        self._muster.collecting = listening
        self._rallies.begin_round()
        steering.reach.begin_round(end_ms)
        steering.siting.begin_round(end_ms, steering.reach.doubted)
        self._due = due
        if not listening:
            self._open_windows(now_ms)
        if not listening and self._listening_ms <= now_ms:
            self._rallies.after_outage(now_ms, self._muster, self.reporter.unheard(due, start_ms, end_ms))

    def _open_windows(self, now_ms: int) -> None:
        self._repair.note_news()
        self.reporter.open_windows(now_ms, self._muster.end_ms, self._due)
