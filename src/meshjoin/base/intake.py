"""Takes each fact that reaches the base to the part that keeps it."""

from collections.abc import Sequence

from meshjoin.base.courier import Courier
from meshjoin.base.ledger import Ledger, Span
from meshjoin.base.muster import Muster
from meshjoin.base.steering import Steering
from meshjoin.deployment import Deployment
from meshjoin.planner.energy import QUIET_BITS
from meshjoin.wire import series
from meshjoin.wire.band import NOTHING, Band, around, contains
from meshjoin.wire.bits import Malformed
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.messages import (
    Battery,
    Bounded,
    Broken,
    Claim,
    Fact,
    Hello,
    Hole,
    Installed,
    Lane,
    Leg,
    Logged,
)
from meshjoin.wire.series import Reading, Series

NAMING_BITS = 1
UNANCHORED_BITS = 30  # for the first time and value of a series


class Intake:
    def __init__(self, deployment: Deployment, ledger: Ledger, steering: Steering, courier: Courier) -> None:
        self._index_of = deployment.index_of
        self._cadence = Cadence.of(deployment.settings)
        self._ledger = ledger
        self._steering = steering
        self._rollout = steering.rollout
        self._reach = steering.reach
        self._courier = courier
        self._unanchored: dict[int, Claim] = {}  # by station: the latest that cannot be decoded yet

    def take(self, now_ms: int, fact: Fact, muster: Muster, lane: Lane) -> None:
        if isinstance(fact, Claim | Logged | Bounded | Hole):
            station = self._rollout.station_of.get(fact.slot)
            self._rollout.unproven -= {station}
        else:
            station = self._index_of.get(fact.node)
        if station is None:
            return
        self._reach.heard(now_ms, station)
        match fact:
            case Claim() if fact.topic.cell:
                self._take_sifted(now_ms, station, fact)
            case Claim():
                self._take_claim(now_ms, station, fact, muster)
                if lane in (Lane.ROUND, Lane.TREE) and fact.topic.end_ms == muster.end_ms:
                    muster.by_tree[station], muster.took_ms = True, now_ms - muster.end_ms
            case Logged() | Bounded() | Hole():
                self._take_answer(station, fact, muster)
            case Hello():
                if lane == Lane.REPLY and not fact.surveyed and self._rollout.has_short_addresses(station):
                    self._courier.broken(now_ms, station, muster)
                self._steering.on_hello(now_ms, station, fact)
            case Broken() if fact.neighbour in self._index_of:
                self.take_broken(now_ms, station, self._index_of[fact.neighbour], fact.downward, muster)
            case Battery():
                self._steering.batteries.read_gauge(now_ms, station, fact.level_mj)
            case Installed():
                self._rollout.installed(station, fact.version)
        if lane in (Lane.REPLY, Lane.DETOUR) and not isinstance(fact, Broken | Battery | Installed):
            muster.answered[station] |= muster.asked[station] and not isinstance(fact, Hello)
            self._courier.answered(now_ms, station, by_its_route=lane == Lane.REPLY)

    def take_broken(self, now_ms: int, sender: int, station: int, downward: bool, muster: Muster) -> None:
        answers_this_round = self._courier.broken(now_ms, station, muster)
        self._reach.broken(now_ms, sender, station, is_evidence=downward and answers_this_round)

    def _take_claim(self, now_ms: int, station: int, claim: Claim, muster: Muster) -> None:
        topic = claim.topic
        band = self._rollout.watches[station].meant(now_ms, topic.end_ms, claim.confirms)
        if topic.end_ms == muster.end_ms:
            muster.spoke[station] = muster.claimed[station] = True
            muster.bits[station] = claim.series.length + NAMING_BITS if claim.series else QUIET_BITS
        if claim.series is None:
            if band is not None:
                self._ledger.narrow(station, Span(topic.start_ms, topic.end_ms, band))
            return
        if not self._take_series(station, claim, muster):
            if station in self._unanchored:
                # The round before is not coming. Repeating the watch makes the source start afresh.
                self._rollout.repeat_watch(station)
            self._unanchored[station] = claim

    def _take_series(self, station: int, claim: Claim, muster: Muster) -> bool:
        """False if it continues a round that has not arrived."""
        assert claim.series
        start_ms, end_ms = claim.topic.start_ms, claim.topic.end_ms
        before: list[Reading] = []
        if claim.series.anchored:
            anchor = (start_ms - claim.topic.round_ms, start_ms)
            before = self._ledger.readings_of(station, *anchor)
            if not before or self._ledger.unseen(station, *anchor):
                return False
        readings = self._decode(station, claim.series, start_ms, end_ms, before)
        self._take_readings(station, start_ms, end_ms, readings, muster)
        return True

    def _take_answer(self, station: int, note: Logged | Bounded | Hole, muster: Muster) -> None:
        if note.start_ms < muster.end_ms <= note.end_ms:
            muster.spoke[station] = True
        if isinstance(note, Logged):
            readings = self._decode(station, note.series, note.start_ms, note.end_ms)
            self._courier.asks.note_series(
                station, note.end_ms - note.start_ms, max(0, note.series.length - UNANCHORED_BITS)
            )
            muster.bits[station] += muster.collecting * note.series.length
            self._take_readings(station, note.start_ms, note.end_ms, readings, muster)
        elif isinstance(note, Bounded):
            self._check_band(station, note.band)
            self._ledger.narrow(station, Span(note.start_ms, note.end_ms, note.band))
        else:
            self._ledger.narrow(
                station, Span(note.start_ms, note.end_ms, self._ledger.anything[station], lost=True)
            )

    def _take_sifted(self, now_ms: int, station: int, claim: Claim) -> None:
        span = self._steering.siting.span_of(claim.topic) if claim.topic.leg == Leg.SIFTED else None
        if span:
            self._ledger.add_readings(
                station, self._decode(station, claim.series, *span) if claim.series else []
            )
            self._steering.siting.record(now_ms, claim, station)

    def _decode(
        self, station: int, coded: Series, start_ms: int, end_ms: int, before: Sequence[Reading] = ()
    ) -> list[Reading]:
        readings = series.decode(coded, start_ms, end_ms, self._cadence, before)
        if not all(start_ms <= ts < end_ms for ts, _ in readings):
            raise Malformed("a reading lies outside its span")
        self._check_band(station, around(values for _, values in readings))
        return readings

    def _check_band(self, station: int, band: Band) -> None:
        anything = self._ledger.anything[station]
        if band and not (len(band) == len(anything) and contains(anything, band)):
            raise Malformed("values that this source's table cannot hold")

    def _take_readings(
        self, station: int, start_ms: int, end_ms: int, readings: list[Reading], muster: Muster
    ) -> None:
        self._ledger.add_readings(station, readings)
        self._ledger.narrow(station, Span(start_ms, end_ms, NOTHING))
        if end_ms == muster.end_ms:
            latest = [values for ts, values in readings if ts >= end_ms - muster.round_ms]
            self._steering.outlook.observe(station, end_ms, muster.round_ms, latest)
        waiting = self._unanchored.pop(station, None)
        if waiting and waiting.topic.end_ms > end_ms and not self._take_series(station, waiting, muster):
            self._unanchored[station] = waiting
