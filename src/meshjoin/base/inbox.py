"""Hands whatever arrives from the mesh to the parts that it concerns.

Readings and batches go to the intake as evidence, and only from there into an answer. Everything also says
something of the mesh's health, which the monitor, the controller and the downlink use to steer.
"""

from dataclasses import dataclass, field

from meshjoin.base.alarms.keeper import Alarms
from meshjoin.base.control.controller import Controller
from meshjoin.base.evidence.intake import Edition, Intake
from meshjoin.base.evidence.subscriptions import Subscriptions
from meshjoin.base.evidence.verdicts import Verdicts
from meshjoin.base.health.batteries import Batteries
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.health.roll_call import RollCall
from meshjoin.base.keys import Keys
from meshjoin.base.past.questions import Questions
from meshjoin.base.repair.needs import Rechecks
from meshjoin.base.repair.zones import Downlinks
from meshjoin.base.results.batches import JoinedBatch
from meshjoin.base.round import Round
from meshjoin.deployment import Deployment
from meshjoin.gateway.interface import Arrival
from meshjoin.planner.zones import Zones
from meshjoin.store.doubts import Doubt, DoubtKeeper
from meshjoin.wire import messages as m
from meshjoin.wire.batch import Batch, read_batch
from meshjoin.wire.bits import BitReader, Malformed
from meshjoin.wire.plan import Mode
from meshjoin.wire.sets import members

MOST_EARLY = 1_000
FAILURE_MJ = 5.0  # that it takes to give a neighbour up


@dataclass
class Inbox:
    deployment: Deployment
    zones: Zones
    intake: Intake
    subscriptions: Subscriptions
    past: Questions
    controller: Controller
    monitor: Monitor
    roll_call: RollCall
    round: Round
    batteries: Batteries
    downlink: Downlinks
    rechecks: Rechecks
    alarms: Alarms
    doubts: DoubtKeeper
    keys: Keys
    verdicts: Verdicts
    malformed: int = 0
    joined: list[JoinedBatch] = field(default_factory=list)
    """Those that have yet to be saved."""
    _early: list[m.Packed] = field(default_factory=list)

    def note_takeover(self) -> None:
        """The other base may since have stored these. See `beliefs`."""
        self.malformed, self.joined = 0, []

    def open_early(self, now_ms: int) -> None:
        """The batches that came before a base which has just started knew any plan."""
        early, self._early = self._early, []
        self.take(now_ms, self.monitor.topology.roots[0], Arrival(list(early)))

    def take(self, now_ms: int, sender: int, arrival: Arrival) -> None:
        index_of = self.deployment.index_of
        self.roll_call.on_heard(now_ms)
        self.downlink.note_frame(now_ms, sender)
        if arrival.batch:
            self.round.delivered_ms[sender] = now_ms
        facts = [(index_of[fact.node], fact) for fact in arrival.facts if fact.node in index_of]
        self.doubts.take(Doubt(*fact) for _, fact in facts if isinstance(fact, m.Doubt))
        self.monitor.topology.has_strangers |= len(facts) < len(arrival.facts)
        for index, fact in facts:
            if isinstance(fact, m.Confirm):  # first, because the batch may already rest on that band
                self.subscriptions.confirm(index, fact.issued_ms, fact.end_ms)
        heard = {sender, *(index for index, _ in facts)}
        for batch in [arrival.batch, *(fact for _, fact in facts if isinstance(fact, m.Packed))]:
            try:
                heard.update(self._open(now_ms, batch))
            except Malformed:
                self.malformed += 1
        heard.update(*(self._present(fact) for _, fact in facts if isinstance(fact, m.Present)))
        if arrival.is_detour:
            self._roll_call_of(sender).crowded_out_ms = now_ms
            for index, fact in facts:
                (roll_call := self._roll_call_of(index)).crowded_out_ms = now_ms
                if isinstance(fact, m.Status | m.Hello | m.Alive | m.Present):
                    roll_call.answered_ms = now_ms
        asker = arrival.reply and self.downlink.that_sent(arrival.reply.issued_ms, sender)
        if arrival.reply and asker:
            answering = (index for index, fact in facts if not isinstance(fact, m.Broken))
            heard |= asker.hops_of(arrival.reply.issued_ms, answering)
            self._take_placing(
                arrival.reply.issued_ms, {s for s, fact in facts if isinstance(fact, m.Broken)}
            )
        rebooted = {index for index, fact in facts if isinstance(fact, m.Unplaced)}
        self.monitor.heard(now_ms, sorted(heard), rebooted)
        if not self.monitor.detector.is_root[sender]:
            self.monitor.sides.note_heard(list(heard), index_of[arrival.gateway])
        for index, fact in facts:
            try:
                self.take_fact(now_ms, index, fact)
            except Malformed:  # the other facts are other nodes' words
                self.malformed += 1
        self.downlink.note_verdicts(self.verdicts.step())
        if arrival.reply and asker and arrival.reply.last:
            asker.finished(now_ms, arrival.reply.issued_ms)

    def take_fact(self, now_ms: int, index: int, fact: m.Fact) -> None:
        index_of, statistics = self.deployment.index_of, self.controller.statistics
        match fact:
            case m.Logged() | m.Bounded() | m.Hole():
                self._take_answer(index, fact)
            case m.Subtotal(checksum=checksum) if edition := self.controller.editions.get(checksum):
                self.intake.take_subtotal(index, fact, edition)
            case m.Subtotals(checksum=checksum) if edition := self.controller.editions.get(checksum):
                self.intake.take_subtotals(index, fact, edition)
            case m.Digested(checksum=checksum) if edition := self.controller.editions.get(checksum):
                self.intake.take_digests(index, fact, edition)
            case m.Status(values=values):
                fits = values and len(values) <= self.deployment.width
                statistics.note_status(now_ms, index, values if fits else None)
            case m.Alive():
                statistics.note_calm(now_ms, index)
            case m.Present() if self._roll_call_of(index).called_ms is not None:
                for each in self._present(fact):
                    statistics.note_calm(now_ms, each)
            case m.Undated():
                self.verdicts.ask(index, fact)
            case m.Burst():
                self.monitor.burst(now_ms, index)
            case m.Keyed(proof=proof):
                self.keys.note_statement(index, proof)
            case m.Hello():
                self.monitor.topology.add_hello(index, fact)
            case m.Unplaced():
                self.controller.reconciler.on_unplaced(index)
                self.controller.editions.held[index] = 0
            case m.Placed(issued_ms=issued_ms):
                self._take_placing(issued_ms, {index})
            case m.Battery(level_mj=level_mj):
                self.batteries.read_gauge(now_ms, index, level_mj)
            case m.Degraded(neighbour=node, quality=quality) if node in index_of:
                self.monitor.topology.degrade(now_ms, index, index_of[node], quality)
            case m.Broken(neighbour=node, pinged=pinged) if node in index_of:
                self._take_failure(now_ms, index, index_of[node], pinged)
        if isinstance(
            fact, m.Logged | m.Bounded | m.Hole | m.Digested | m.Undated | m.Status | m.Hello | m.Alive
        ):
            self.downlink.answered(now_ms, index, fact)

    def _roll_call_of(self, index: int) -> RollCall:
        return self.roll_call.of(int(self.zones.of[index]))

    def _present(self, fact: m.Present) -> list[int]:
        zone = self.zones.by_number.get(fact.zone)
        return (
            zone.index_by_number[members(fact.sources % (1 << len(zone.index_by_number)))].tolist()
            if zone
            else []
        )

    def _open(self, now_ms: int, batch: Batch | m.Packed | None) -> list[int]:
        """Returns the stations that it shows to be alive."""
        controller = self.controller
        if isinstance(batch, Batch) and controller.edition:
            return self._take_batch(now_ms, batch, controller.edition)
        if isinstance(batch, m.Packed) and (edition := controller.editions.get(batch.checksum)):
            unpacked = read_batch(BitReader.of(batch.data), batch.end_ms, edition.plan, None)
            return self._take_batch(now_ms, unpacked, edition, len(batch.data))
        if isinstance(batch, m.Packed) and not controller.editions.latest:
            self._early = [*self._early[-MOST_EARLY:], batch]
        return []

    def _take_batch(self, now_ms: int, batch: Batch, edition: Edition, packed_bytes: int = 0) -> list[int]:
        taken = self.intake.take_batch(now_ms, batch, edition)
        coverage = taken.coverage
        self.round.note_batch(now_ms, coverage.end_ms, coverage.covered, edition.plan.zone)
        self.controller.editions.held[list(coverage.covered)] = edition.plan.checksum
        if packed_bytes and edition.plan.zone:
            self.controller.statistics.note_packed(list(coverage.covered), packed_bytes)
        modes = {key: mode for key, (mode, _) in coverage.blocks.items()}
        joined = tuple(key for key, mode in modes.items() if mode >= Mode.MATCHES)
        joined += tuple(dict.fromkeys(each.key for each in coverage.rolled))
        if joined and len(coverage.covered) > 1:
            self.joined.append(
                JoinedBatch.of(coverage.start_ms, edition.plan.checksum, joined, edition.serves)
            )
        self.controller.statistics.note_batch(taken, is_banded=Mode.BAND in modes.values())
        # Its sources were alive when its round ended, which may be old news.
        suspected_ms = self.monitor.detector.suspected_ms
        called_ms = self.roll_call.of(edition.plan.zone).called_ms or 0
        return [s for s in coverage.covered if coverage.end_ms >= max(suspected_ms[s], called_ms)]

    def _take_answer(self, index: int, fact: m.Logged | m.Bounded | m.Hole) -> None:
        controller, readings = self.controller, self.intake.take_fact(index, fact)
        self.alarms.take_fact(index, fact, readings)
        if self.past.take(index, fact):
            readings = ()  # they say nothing of the weather now
        is_round = fact.end_ms == self.round.end_ms and fact.end_ms - fact.start_ms <= controller.round_ms
        is_banded = is_round and bool(controller.plan and controller.plan.bands)
        controller.statistics.note_readings(index, fact.start_ms, fact.end_ms, readings, is_banded)

    def _take_placing(self, issued_ms: int, reached: set[int]) -> None:
        self.controller.reconciler.note_placed(issued_ms, self.downlink.placed(issued_ms, reached))

    def _take_failure(self, now_ms: int, index: int, neighbour: int, pinged: bool) -> None:
        reconciler = self.controller.reconciler
        self.monitor.broken(now_ms, index, neighbour, pinged)
        reconciler.note_lost(lost := self.downlink.broken(now_ms, index, neighbour))
        self.monitor.sides.note_lost_routes([s for s, order in lost.items() if order.parent is None])
        self.rechecks.note_stopped_short(list(lost.keys() - {neighbour}))
        reconciler.note_broken(index, neighbour)
        self.batteries.charge(now_ms, FAILURE_MJ * (1 + pinged), index)
