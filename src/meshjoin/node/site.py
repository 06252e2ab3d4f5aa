"""The path join: one node's share of one round of one cell.

Until the probe time, the stored operand arrives and is spread over the site: along a path, each
node keeps what fits and passes the rest on; in a region, the hub deals it out to its neighbours.
Then the routed operand goes past every share: down the path, or in one broadcast. Readings that
meet a partner are marked, and only those go on to the base, together. A share closes as soon as
the last routed source has passed it, and waits for its closing time only if one is missing.

The base takes a pair of sources as joined only if it gets a SIFTED claim for both. That is sound
because a node stores nothing after the probe time and probes nothing before it or after closing,
and a routed batch is claimed only once it has met every share. A stored batch that fits nowhere
goes to the base unjoined, and then so does every routed batch.
"""

from dataclasses import dataclass, field

from meshjoin.node.pools import Pool
from meshjoin.node.ports import NEVER
from meshjoin.query.code import Predicate
from meshjoin.wire import series
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.duty import Hold, Timing
from meshjoin.wire.frame import BROADCAST
from meshjoin.wire.messages import ROUTED, Claim, Leg, Topic

MARKS_WAIT_MS = 700
GATHERED_BYTES = 400  # more claims than this fill their frames, and need not wait for company
GATHER_MS = 1_200  # at the head of a path, for the rest of the routed operand
TO_BASE = -2
_CLAIM_BYTES = 8

Outgoing = list[tuple[int, Claim]]
"""Claims, each with where it goes: a neighbour, BROADCAST or TO_BASE."""


def batch_bytes(readings: int, columns: int) -> int:
    """A slot and a count, then a time with its mark and the values for each reading."""
    return 4 + readings * (3 + 2 * columns)


@dataclass(slots=True)
class _Batch:
    claim: Claim  # without its series, so that the readings are held only once
    readings: list[series.Reading]
    marks: int = 0
    unheard: set[int] = field(default_factory=set)  # members of the region that have yet to probe it

    @property
    def size_bytes(self) -> int:
        return batch_bytes(len(self.readings), len(self.readings[0][1]))


class Share:
    def __init__(self, topic: Topic, timing: Timing, hold: Hold, pool: Pool, cadence: Cadence) -> None:
        span = timing.span(topic.end_ms)
        assert span
        self._span = span
        self._probe_ms = topic.end_ms + timing.probe_ms
        self.close_ms = topic.end_ms + timing.close_ms
        self._hold = hold
        self._pool = pool
        self._cadence = cadence
        self._stored: dict[int, _Batch] = {}
        self._stored_bytes = 0
        self._spilled = False
        self._dealt_bytes: dict[int, int] = {}  # at a hub, by member
        self._probing: dict[int, _Batch] = {}  # at a hub
        self._remind_ms = NEVER
        self._passed = 0  # a bit for each routed source that has come, in the order of `hold.statics`
        self._gathered: Outgoing = []  # waiting to leave together
        self._gathered_bytes = 0

    @property
    def wake_at_ms(self) -> int:
        return min(self.close_ms, self._remind_ms)

    @property
    def _is_done(self) -> bool:
        return 0 < self._hold.routed <= self._passed.bit_count() and not self._probing

    def on_claim(self, now_ms: int, src: int, claim: Claim) -> Outgoing:
        if self._is_done:
            return []
        onward = self._on_marks(src, claim) if claim.topic.leg == Leg.MARKED else self._join(now_ms, claim)
        waits = {TO_BASE}
        if (claim.topic.side, claim.topic.leg) == (ROUTED, Leg.INBOUND) and self._hold.successor is not None:
            waits.add(self._hold.successor)
            self._remind_ms = min(self._remind_ms, now_ms + GATHER_MS)
        outgoing = [out for out in onward if out[0] not in waits or not self._gather(out)]
        if self._is_done:
            return outgoing + self.close()
        return outgoing + (self._send_gathered() if any(dst in waits for dst, _ in outgoing) else [])

    def remind(self, now_ms: int) -> Outgoing:
        """Sends each member of the region the batches whose broadcast it seems to have missed.
        The head of a path stops waiting for stragglers."""
        self._remind_ms = now_ms + 2 * MARKS_WAIT_MS if self._probing else NEVER
        if self._hold.successor is not None:
            return self._send_gathered()
        return [
            (member, self._whole(batch, Leg.ALONG))
            for batch in self._probing.values()
            for member in sorted(batch.unheard)
        ]

    def close(self) -> Outgoing:
        self._pool.give_back(self._stored_bytes + sum(batch.size_bytes for batch in self._probing.values()))
        sifted = [self._sift(batch) for batch in self._stored.values()]
        self._stored, self._stored_bytes, self._remind_ms = {}, 0, NEVER
        return self._send_gathered() + sifted

    def _join(self, now_ms: int, claim: Claim) -> Outgoing:
        hold, is_routed = self._hold, claim.topic.side == ROUTED
        if claim.slot not in hold.statics:
            return []
        if claim.series is not None and is_routed != (now_ms >= self._probe_ms):
            return []
        self._passed |= is_routed << list(hold.statics).index(claim.slot)
        if claim.series is None:
            if is_routed and hold.successor is not None:  # it too is counting them
                return [(hold.successor, _on_leg(claim, Leg.ALONG))]
            return [(TO_BASE, _on_leg(claim, Leg.SIFTED))]
        readings = series.decode(claim.series, *self._span, self._cadence)
        batch = _Batch(Claim(claim.topic, claim.slot), readings, claim.marks)
        try:
            return self._route(now_ms, batch) if is_routed else self._store(batch)
        except IndexError:
            return []  # it is empty, or lacks a column that the code reads, so it is left unclaimed

    def _gather(self, out: tuple[int, Claim]) -> bool:
        _, claim = out
        size_bytes = (
            _CLAIM_BYTES + (claim.marks.bit_length() + (claim.series.length if claim.series else 0)) // 8
        )
        if self._gathered_bytes + size_bytes > GATHERED_BYTES or not self._pool.take(size_bytes):
            return False
        self._gathered.append(out)
        self._gathered_bytes += size_bytes
        return True

    def _send_gathered(self) -> Outgoing:
        gathered, self._gathered = self._gathered, []
        self._pool.give_back(self._gathered_bytes)
        self._gathered_bytes = 0
        return gathered

    def _store(self, batch: _Batch) -> Outgoing:
        hold, size_bytes = self._hold, batch.size_bytes
        if batch.claim.slot in self._stored:
            return []
        # A hub keeps half its room for the routed batches that its neighbours are probing.
        room_bytes = hold.share_bytes // 2 if hold.members else hold.share_bytes
        if self._stored_bytes + size_bytes <= room_bytes and self._pool.take(size_bytes):
            self._stored[batch.claim.slot] = batch
            self._stored_bytes += size_bytes
            return []
        if hold.successor is not None:
            return [(hold.successor, self._whole(batch, Leg.ALONG))]
        for member in hold.members:
            if self._dealt_bytes.get(member, 0) + size_bytes <= hold.share_bytes:
                self._dealt_bytes[member] = self._dealt_bytes.get(member, 0) + size_bytes
                return [(member, self._whole(batch, Leg.ALONG))]
        self._spilled = True
        return [(TO_BASE, self._whole(batch, Leg.SIFTED))]

    def _route(self, now_ms: int, batch: _Batch) -> Outgoing:
        hold = self._hold
        for stored in self._stored.values():
            self._mark(stored, batch)
        if self._spilled:
            batch.marks = (1 << len(batch.readings)) - 1
        if hold.hub is not None:
            return [(hold.hub, _on_leg(batch.claim, Leg.MARKED)._replace(marks=batch.marks))]
        if hold.successor is not None:
            return [(hold.successor, self._whole(batch, Leg.ALONG)._replace(marks=batch.marks))]
        if not self._dealt_bytes:
            return [self._sift(batch)]
        if batch.claim.slot in self._probing or not self._pool.take(batch.size_bytes):
            return []
        batch.unheard = set(self._dealt_bytes)
        self._probing[batch.claim.slot] = batch
        self._remind_ms = min(self._remind_ms, now_ms + MARKS_WAIT_MS)
        return [(BROADCAST, self._whole(batch, Leg.ALONG))]

    def _on_marks(self, member: int, claim: Claim) -> Outgoing:
        batch = self._probing.get(claim.slot)
        if batch is None or claim.topic.side != ROUTED:
            return []
        batch.marks |= claim.marks
        batch.unheard.discard(member)
        if batch.unheard:
            return []
        self._pool.give_back(self._probing.pop(claim.slot).size_bytes)
        return [self._sift(batch)]

    def _mark(self, stored: _Batch, routed: _Batch) -> None:
        stored_rows, routed_rows = self._rows(stored), self._rows(routed)
        for code, stored_is_left, size_ms, advance_ms in self._hold.matches:
            holds = Predicate(code).holds
            for i, kept in enumerate(stored_rows):
                for j, passing in enumerate(routed_rows):
                    earlier, later = (kept[0], passing[0]) if kept[0] < passing[0] else (passing[0], kept[0])
                    if (
                        later < earlier // advance_ms * advance_ms + size_ms
                        and not stored.marks >> i & routed.marks >> j & 1
                        and (holds(kept, passing) if stored_is_left else holds(passing, kept))
                    ):
                        stored.marks |= 1 << i
                        routed.marks |= 1 << j

    def _rows(self, batch: _Batch) -> list[tuple[int, ...]]:
        statics = self._hold.statics[batch.claim.slot]
        return [(ts, *statics, *values) for ts, values in batch.readings]

    def _sift(self, batch: _Batch) -> tuple[int, Claim]:
        matched = [reading for i, reading in enumerate(batch.readings) if batch.marks >> i & 1]
        if not matched:
            return TO_BASE, _on_leg(batch.claim, Leg.SIFTED)
        # Gaps in the timestamps may cost more than the extra readings.
        choices = (series.encode(kept, *self._span, self._cadence) for kept in (batch.readings, matched))
        return TO_BASE, _on_leg(batch.claim, Leg.SIFTED)._replace(series=min(choices, key=lambda s: s.length))

    def _whole(self, batch: _Batch, leg: Leg) -> Claim:
        coded = series.encode(batch.readings, *self._span, self._cadence)
        return _on_leg(batch.claim, leg)._replace(series=coded)


def _on_leg(claim: Claim, leg: Leg) -> Claim:
    return Claim(claim.topic._replace(leg=leg), claim.slot, claim.series)
