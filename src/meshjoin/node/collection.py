"""The sending half of a round: one wave to the planned parent, with all that the children have brought.

When a round ends, a node starts a batch with its own readings, merges each child's into it, and sends it on
when the last has come. It keeps what it sent. If the parent then turns out to have failed, the same batch
takes a detour, within the round. A batch that is late, or that would overflow this node, goes up the tree by
itself, and any ancestor that is still gathering and has room joins it in.
"""

from dataclasses import dataclass

from meshjoin.net.children import Children
from meshjoin.net.neighbours import POOR_ETX
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import PACKET_LIFE_MS
from meshjoin.net.transport import Transport
from meshjoin.node.detours import Detours
from meshjoin.node.fragments import Fragments
from meshjoin.node.join import merge
from meshjoin.node.source import Source
from meshjoin.wire import codec
from meshjoin.wire.batch import Batch, read_batch, write_batch
from meshjoin.wire.bits import BitReader, BitWriter
from meshjoin.wire.facts import held_bytes, size_bytes
from meshjoin.wire.frame import Frame
from meshjoin.wire.messages import (
    DUE_STEP_MS,
    Broken,
    Enrol,
    Fact,
    Hole,
    Logged,
    Packed,
    Status,
    Unplaced,
    Upward,
    Wave,
)

LATE_START_MS = 3_000  # a source that is woken this soon after a round's end still speaks in it
NACKING_TRIES = 14  # that a parent spends on NACKs before it polls
LARGEST_BATCH_FRAMES = 28
NOTES_WAIT_MS = 120_000
SILENT_PARENT_MS = 900_000  # after which the child makes sure that it is still there
LONGEST_ROUTE_HOPS = 64
_SPARE_BYTES = 300  # of the queue, that a kept wave must leave for requests and their replies
_SENT_BYTES = 12  # kept with a wave: its promise and its round
_FRAME_BYTES = 5  # and with each of its frames: its number and its counter


@dataclass(slots=True)
class _Sent:
    """The latest wave, kept for NACKs, polls and detours."""

    batch: Batch
    plan: Fragments
    wave: Wave
    promise: tuple[int, int]
    frames: list[Frame]
    size_bytes: int


@dataclass(slots=True)
class _Enrolment:
    """What the parent has been told to expect."""

    parent: int
    end_ms: int
    due_ms: int
    promised: tuple[int, int] | None = None  # in the latest wave, if that is how it was told


class Collection:
    def __init__(self, transport: Transport, source: Source | None, detours: Detours, now_ms: int) -> None:
        self.wake_at_ms = NEVER
        self.parent: int | None = None
        self.health_at_ms = NEVER
        self.children = Children(transport)
        self._transport, self._source, self._detours, self._memory = (
            transport,
            source,
            detours,
            transport.memory,
        )
        self._plan: Fragments | None = None
        self._batch: Batch | None = None  # of the round that is being gathered
        self._batch_bytes = 0
        self._until_ms = NEVER
        self._is_in_doubt = False  # whether the parent will NACK it
        self._closed_ms = self._parent_heard_ms = now_ms
        self._notes: list[Fact] = []
        self._sent: _Sent | None = None
        self._context: tuple[Batch, int] | None = None  # the previous batch, and its size
        self._enrolment: _Enrolment | None = None
        self._enrol_at_ms = NEVER
        self._handed_ms, self._sending_ms = NEVER, transport.timing.try_ms

    def follow(self, now_ms: int, plan: Fragments | None) -> None:
        if self._batch:
            self._close(now_ms)
        self._plan = plan
        self._keep_context(None)
        self.reschedule(now_ms)

    def reschedule(self, now_ms: int) -> None:
        """The parent, the children or the source's rounds have changed. Others may be changing too."""
        self._enrol_at_ms = min(self._enrol_at_ms, now_ms + self._transport.timing.exchange_ms * 3)
        self._rearm(now_ms)

    def note(self, now_ms: int, facts: list[Fact], hops: int = 0) -> None:
        """They ride in the next wave, if there is one soon, or else with this node's news of its health."""
        if self._batch is None and (
            any(isinstance(fact, Logged | Hole | Broken) for fact in facts)  # these would be stale by then
            or min(self._next_end_ms(now_ms), self.health_at_ms) > now_ms + NOTES_WAIT_MS
        ):
            self._send_up(now_ms, facts, hops)
            return
        self._notes += [fact for fact in facts if self._memory.queue.take(held_bytes(fact))]
        if sum(map(size_bytes, self._notes)) > self._largest_bytes // 4:
            self._send_up(now_ms, self._take_notes(), hops)

    def tell_health(self, now_ms: int, facts: list[Fact], next_at_ms: int) -> None:
        self.health_at_ms = next_at_ms
        self.note(now_ms, self._take_notes() + facts)

    def on_timer(self, now_ms: int) -> None:
        if self._batch is None and (end_ms := self._next_end_ms(now_ms)) <= now_ms:
            self._open(now_ms, end_ms)
        if self.children.wake_at_ms <= now_ms:
            self.children.on_timer(now_ms)
        if self._sent and now_ms >= self._sent.batch.end_ms + PACKET_LIFE_MS:
            self._forget_sent()
        if self._batch and (now_ms >= self._until_ms or self.children.due_ms(self._batch.end_ms) is None):
            self._close(now_ms)
        if self._enrol_at_ms <= now_ms:
            self._enrol(now_ms)
        self._rearm(now_ms)

    def on_wave(self, now_ms: int, child: int, wave: Wave) -> None:
        plan = self._plan
        batch = self.children.on_wave(now_ms, child, wave, plan, plan.checksum if plan else 0)
        if isinstance(batch, Batch):
            if self._batch is None and self._closed_ms < batch.end_ms <= now_ms:
                self._open(now_ms, batch.end_ms)
            self._add(now_ms, batch, 0)
        elif batch:
            self._send_up(now_ms, [batch], 0)
        if batch and wave.notes:
            self.on_upward(now_ms, Upward(0, wave.notes))
        self.reschedule(now_ms)
        self.on_timer(now_ms)

    def on_upward(self, now_ms: int, upward: Upward) -> None:
        plan = self._plan
        notes: list[Fact] = [fact for fact in upward.facts if not isinstance(fact, Packed)]
        for packed in (fact for fact in upward.facts if isinstance(fact, Packed)):
            if (
                plan
                and self._batch
                and (packed.end_ms, packed.checksum) == (self._batch.end_ms, plan.checksum)
            ):
                self._add(
                    now_ms, read_batch(BitReader.of(packed.data), packed.end_ms, plan, None), upward.hops + 1
                )
            else:
                self._send_up(now_ms, [packed], upward.hops + 1)
        if notes:
            self.note(now_ms, notes, upward.hops + 1)

    def on_nack(self, now_ms: int, src: int, received: int) -> None:
        if self._is_expected_by(now_ms, src) and self._sent and not self._transport.is_busy(src):
            self._transport.repeat(
                [f for number, f in enumerate(self._sent.frames) if not received >> number & 1]
            )

    def on_poll(self, now_ms: int, src: int, packed: bool) -> None:
        if not self._is_expected_by(now_ms, src):
            return
        if self._sent and not packed and not self._sent.frames:
            return  # it has gone with acknowledgements already
        if sent := self._sent:
            sent.frames = []
            wave = Wave(sent.promise, sent.wave.notes, self._pack_sent(sent)) if packed else sent.wave
            self._transport.deliver(now_ms, src, wave)
        else:
            self.check_parent(now_ms)

    def on_idle(self, now_ms: int, dst: int) -> None:
        if dst == self.parent and self._handed_ms != NEVER:
            longest_ms = LARGEST_BATCH_FRAMES * self._transport.timing.try_ms  # more, and it was paused
            took_ms, self._handed_ms = min(now_ms - self._handed_ms, longest_ms), NEVER
            self._sending_ms = (
                (took_ms + self._sending_ms) // 2
                if took_ms > self._sending_ms
                else (took_ms + 3 * self._sending_ms) // 4
            )

    def check_parent(self, now_ms: int) -> None:
        """Has the parent acknowledge something, so that a failure comes to light."""
        if self._batch:
            self._is_in_doubt = True
        elif self.parent is not None and (self._sent or self._enrolment):
            told, self._parent_heard_ms = self._enrolment, now_ms
            self._transport.deliver(
                now_ms, self.parent, Enrol(told.end_ms, told.due_ms) if told else Enrol(None)
            )

    def on_reboot(self, now_ms: int, neighbour: int) -> None:
        """A parent that has started again has forgotten its children, and would not ask for a lost wave."""
        if neighbour == self.parent and self._enrolment:
            self._enrolment = None
            self.reschedule(now_ms)

    def on_parent_failure(self, now_ms: int) -> None:
        self._enrolment = None
        if sent := self._sent:
            self._detours.post(now_ms, [self._pack_sent(sent), *sent.wave.notes])
            self._forget_sent()

    @property
    def _largest_bytes(self) -> int:
        """Of a batch on the air."""
        return min(
            LARGEST_BATCH_FRAMES * self._transport.payload_bytes,
            self._memory.reassembly.capacity_bytes // 3,
        )

    def _next_end_ms(self, now_ms: int) -> int:
        after_ms = max(self._closed_ms, now_ms - LATE_START_MS)
        own_ms = self._source.next_end_ms(after_ms) if self._source else NEVER
        return min(own_ms, self.children.next_end_ms(after_ms)) if self._plan else NEVER

    def _open(self, now_ms: int, end_ms: int) -> None:
        self._forget_sent()
        self._batch, self._is_in_doubt = Batch(end_ms), False
        patience_ms = NACKING_TRIES * self._transport.timing.try_ms + self._transport.give_up_ms(now_ms)
        self._until_ms = end_ms + self._due_ms(now_ms, end_ms) + patience_ms
        if self._source and self._source.next_end_ms(end_ms - 1) == end_ms:
            own, notes = self._source.end_round(now_ms, end_ms)
            if own:
                self._add(now_ms, own, 0)
            self.note(now_ms, notes)

    def _add(self, now_ms: int, other: Batch, hops: int) -> None:
        batch, plan, pool = self._batch, self._plan, self._memory.tuples
        assert plan
        if batch and batch.end_ms == other.end_ms and other.covered and not batch.covered & other.covered:
            fits = batch.air_bytes + other.air_bytes <= self._largest_bytes
            if fits and pool.take(other_bytes := other.size_bytes):
                merge(plan, batch, other)
                pool.give_back(self._batch_bytes + other_bytes)
                if pool.take(merged_bytes := batch.size_bytes):
                    self._batch_bytes = merged_bytes
                    return
                # The join's results have outgrown the pool, so the whole batch goes on.
                self._batch, self._batch_bytes, other = Batch(batch.end_ms), 0, batch
        if other.covered:
            # An acknowledged wave queues behind this, so the parent is still gathering when it comes.
            self._is_in_doubt |= bool(batch and batch.end_ms == other.end_ms) and not hops
            self._send_up(now_ms, [self._pack(other, plan, None)], hops)

    def _close(self, now_ms: int) -> None:
        batch, plan, transport, parent = self._batch, self._plan, self._transport, self.parent
        assert batch and plan
        self._memory.tuples.give_back(self._batch_bytes)
        self._batch, self._batch_bytes, self._closed_ms, self._until_ms = None, 0, batch.end_ms, NEVER
        before, notes = self._context[0] if self._context else None, self._take_notes()
        notes = [
            n
            for n in notes
            if not (isinstance(n, Status) and batch.wanted >> plan.number_of.get(n.node, plan.size) & 1)
        ]
        self._keep_context(batch)
        if parent is None or transport.neighbours.has_failed(now_ms, parent):
            self._detours.post(now_ms, [self._pack(batch, plan, before), *notes] if batch.covered else notes)
            return
        told, next_ms = self._enrolment, self._next_end_ms(now_ms)
        told = told if told and (told.parent, told.end_ms) == (parent, batch.end_ms) else None
        due_ms = self._due_ms(now_ms, next_ms)
        if told and 0 <= told.due_ms - due_ms <= transport.timing.exchange_ms:
            due_ms = told.due_ms
        promise = ((next_ms - batch.end_ms) // plan.round_ms, due_ms) if next_ms != NEVER else (0, 0)
        if told and told.promised and before and before.end_ms + plan.round_ms == batch.end_ms:
            write_batch(out := BitWriter(), batch, plan, before, is_relative=True)
            is_same = promise == (told.promised[0], told.due_ms)
            wave = Wave(
                None if is_same else promise,
                notes,
                None,
                (batch.end_ms // plan.round_ms, out.bits, out.length),
            )
        else:
            wave = Wave(promise, notes, self._pack(batch, plan, before))
        self._send(
            now_ms,
            parent,
            _Sent(batch, plan, wave, promise, [], 0),
            is_expected=bool(told) and not self._is_in_doubt,
        )
        self._enrolment = _Enrolment(parent, next_ms, due_ms, promise) if next_ms != NEVER else None
        if now_ms - self._parent_heard_ms > SILENT_PARENT_MS:
            self.check_parent(now_ms)

    def _send(self, now_ms: int, parent: int, sent: _Sent, is_expected: bool) -> None:
        transport, data = self._transport, codec.encode(sent.wave, now_ms)
        notes_bytes = sum(map(held_bytes, sent.wave.notes))
        frames_bytes = len(data) + _FRAME_BYTES * -(-len(data) // (transport.payload_bytes - 1))
        sent.size_bytes = _SENT_BYTES + len(data) + frames_bytes + sent.batch.size_bytes + notes_bytes
        queue = self._memory.queue
        leaves_room = queue.used_bytes + sent.size_bytes + len(data) <= queue.capacity_bytes - _SPARE_BYTES
        if leaves_room and queue.take(sent.size_bytes):
            self._sent = sent
        fits = len(data) <= 3 * self._largest_bytes // 2
        if (
            is_expected
            and self._sent
            and fits
            and transport.neighbours.etx(parent) < POOR_ETX
            and not transport.is_harsh(now_ms)
        ):
            sent.frames, self._handed_ms = transport.send_once(now_ms, parent, data), now_ms
        else:
            # A relative wave names its round by two bits, so it must never be overtaken by four others.
            may_overtake = transport.is_harsh(now_ms) and 3 * sent.plan.round_ms >= PACKET_LIFE_MS
            transport.send(now_ms, parent, data, sent.wave, in_order=not may_overtake)
            self._parent_heard_ms = now_ms

    def _send_up(self, now_ms: int, facts: list[Fact], hops: int) -> None:
        parent, transport = self.parent, self._transport
        if hops > LONGEST_ROUTE_HOPS:
            self._detours.post(now_ms, [*facts, Unplaced(transport.node)])
        elif parent is None or transport.neighbours.has_failed(now_ms, parent):
            self._detours.post(now_ms, facts)
        elif facts:
            transport.deliver(now_ms, parent, Upward(hops, facts))

    def _due_ms(self, now_ms: int, end_ms: int) -> int:
        """After the last child, with time to recover its frames twice, and what sending has lately taken."""
        children_ms, timing = self.children.due_ms(end_ms), self._transport.timing
        ready_ms = (
            0 if children_ms is None else children_ms + max(2 * timing.exchange_ms, self._sending_ms * 2 // 3)
        )
        ready_ms += timing.exchange_ms * self._transport.is_harsh(now_ms)
        return ((ready_ms + self._sending_ms + timing.try_ms // 2) // DUE_STEP_MS + 1) * DUE_STEP_MS

    def _enrol(self, now_ms: int) -> None:
        """Tells the old and the new parent what has changed since the last promise."""
        transport, told, parent, self._enrol_at_ms = self._transport, self._enrolment, self.parent, NEVER
        if self._batch:
            return
        end_ms = self._next_end_ms(now_ms)
        due_ms = self._due_ms(now_ms, end_ms)
        if due_ms > PACKET_LIFE_MS and parent is not None:  # it has been counting up round a loop
            self._detours.post(now_ms, [Unplaced(transport.node)])
            self.parent = parent = None
        if told and (told.parent != parent or end_ms == NEVER):
            if not transport.neighbours.has_failed(now_ms, told.parent):
                transport.deliver(now_ms, told.parent, Enrol(None))
            self._enrolment = told = None
        if parent is None or end_ms == NEVER or transport.neighbours.has_failed(now_ms, parent):
            return
        if not told or told.end_ms != end_ms or due_ms > told.due_ms + 2 * transport.timing.exchange_ms:
            transport.deliver(now_ms, parent, Enrol(end_ms, due_ms))
            self._enrolment = _Enrolment(
                parent, end_ms, due_ms, told.promised if told and told.end_ms == end_ms else None
            )
            self._parent_heard_ms = now_ms

    def _is_expected_by(self, now_ms: int, src: int) -> bool:
        """If it should not be, says so."""
        if src == self.parent and (self._sent or self._batch or self._enrolment):
            self._parent_heard_ms = now_ms
            return True
        if not self._transport.is_busy(src):
            self._transport.deliver(now_ms, src, Enrol(None))
        return False

    def _pack_sent(self, sent: _Sent) -> Packed:
        return sent.wave.packed or self._pack(sent.batch, sent.plan, None)

    def _pack(self, batch: Batch, plan: Fragments, before: Batch | None) -> Packed:
        write_batch(out := BitWriter(), batch, plan, before, is_relative=False)
        return Packed(0, batch.end_ms, plan.checksum, out.to_bytes())

    def _take_notes(self) -> list[Fact]:
        notes, self._notes = self._notes, []
        self._memory.queue.give_back(sum(map(held_bytes, notes)))
        return notes

    def _keep_context(self, batch: Batch | None) -> None:
        pool = self._memory.contexts
        pool.give_back(self._context[1] if self._context else 0)
        self._context = None
        if batch:
            context = batch.as_context()
            if 2 * (context_bytes := context.size_bytes) <= pool.capacity_bytes and pool.take(context_bytes):
                self._context = context, context_bytes

    def _forget_sent(self) -> None:
        if self._sent:
            self._memory.queue.give_back(self._sent.size_bytes)
            self._sent = None

    def _rearm(self, now_ms: int) -> None:
        round_ms = self._until_ms if self._batch else self._next_end_ms(now_ms)
        kept_ms = self._sent.batch.end_ms + PACKET_LIFE_MS if self._sent else NEVER
        self.wake_at_ms = min(round_ms, kept_ms, self.children.wake_at_ms, self._enrol_at_ms)
