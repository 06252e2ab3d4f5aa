"""The receiving half of a round: which children are expected, and recovering what is lost on their links.

For a short frame, an acknowledgement and the repeats that its loss causes cost more than the frame. So a
child promises when its next wave will come, and sends it once. If it is overdue, the parent sends a NACK.
After a few of those it polls, with acknowledgements, which either hands the duty of delivery to the child or
shows that the child is gone. A child that was only in a burst would never learn that its wave was lost,
so it is polled once more, without being waited for, and again when the link is seen to work.
"""

from contextlib import suppress
from dataclasses import dataclass

from meshjoin.net.ports import NEVER
from meshjoin.net.transport import Transport
from meshjoin.wire.batch import Batch, Layout, LinkState, OutOfStep, follow_batch
from meshjoin.wire.bits import BitReader, unwrap
from meshjoin.wire.codec import ROUND_BITS
from meshjoin.wire.messages import Nack, Packed, Poll, Wave

NACKS = 3
SECOND_POLL_TRIES = 16  # after a child has been given up


@dataclass(slots=True)
class _Child:
    end_ms: int = NEVER  # of the round in which it is expected
    due_ms: int = 0
    rounds: int = 0  # that it last promised
    nack_at_ms: int = NEVER
    nacks: int = 0  # or NEVER, if it is to be polled at once
    heard_end_ms: int = 0  # of the latest round that it has delivered
    context: LinkState | None = None  # after its batch of that round
    context_bytes: int = 0
    checksum: int = 0
    later: tuple[int, int] | None = None  # an enrolment that has overtaken a lost wave
    is_given_up: bool = False
    relays: bool = True  # for others than itself, as far as is known

    def is_idle(self, now_ms: int) -> bool:
        return self.nack_at_ms == NEVER and not now_ms - 60_000 < self.end_ms < NEVER


class Children:
    def __init__(self, transport: Transport) -> None:
        self.wake_at_ms = NEVER
        self._transport = transport
        self._children: dict[int, _Child] = {}
        self._lost: int | None = None  # the latest relay among them that has failed both its polls

    def __contains__(self, node: object) -> bool:
        return node in self._children

    def next_end_ms(self, after_ms: int) -> int:
        return min((c.end_ms for c in self._children.values() if c.end_ms > after_ms), default=NEVER)

    def due_ms(self, end_ms: int) -> int | None:
        """How long after that round's end the last child is due. None if none is expected in it."""
        return max((c.due_ms for c in self._children.values() if c.end_ms == end_ms), default=None)

    def enrol(self, now_ms: int, node: int, end_ms: int | None, due_ms: int) -> None:
        if end_ms is None:
            self._remove(node)
        elif child := self._entry(now_ms, node):
            if child.end_ms <= now_ms < end_ms and child.nack_at_ms != NEVER:
                child.later = end_ms, due_ms
            elif end_ms > child.heard_end_ms:
                self._expect(child, end_ms, due_ms)
        self._rearm()

    def on_wave(
        self, now_ms: int, sealed_ms: int, node: int, wave: Wave, layout: Layout | None, checksum: int
    ) -> Batch | Packed | None:
        """Its batch: still packed if it is of another plan, and None if it is a repeat or cannot be read.

        A relative wave that is in turn rests on the context that is kept here: see `node.waves`."""
        child = self._entry(now_ms, node) or _Child()
        if wave.packed:
            end_ms, is_readable = wave.packed.end_ms, layout is not None and wave.packed.checksum == checksum
            source = BitReader.of(wave.packed.data)
        else:
            assert wave.relative
            round_ms = layout.round_ms if layout else NEVER
            end_ms = unwrap(wave.relative[0], ROUND_BITS, sealed_ms // round_ms) * round_ms
            source = BitReader(*wave.relative[1:])
            is_in_turn = child.heard_end_ms + round_ms == end_ms  # or it may rest on a wave that was lost
            is_readable = bool(child.context) and child.checksum == checksum and is_in_turn
        its_checksum = wave.packed.checksum if wave.packed else child.checksum
        # Under another plan, the number of a relative wave may count rounds of another length.
        if child.heard_end_ms >= end_ms > 0 and (wave.packed or its_checksum == checksum):
            return None
        self._transport.forget_received(node)
        batch = context = None
        if layout and is_readable:
            with suppress(OutOfStep):
                batch, context = follow_batch(
                    source, end_ms, layout, child.context if wave.relative else None
                )
        if wave.relative and batch is None:
            is_polled = self._transport.deliver(now_ms, node, Poll(packed=True))
            child.nack_at_ms = NEVER if is_polled else now_ms + self._transport.timing.exchange_ms
            self._rearm()
            return None
        if self._transport.holds(node, Poll) and self._transport.meets_bursts(now_ms):
            self._transport.take_back(node, Poll)  # the way to the child may stay silent for seconds yet
        later, child.later, child.is_given_up = child.later, None, False
        child.rounds, due_ms = wave.promise or (child.rounds, child.due_ms)
        child.heard_end_ms, child.checksum = end_ms, its_checksum
        child.end_ms = child.nack_at_ms = NEVER
        child.relays = (
            batch is None or batch.covered.bit_count() > 1 or due_ms > self._transport.timing.exchange_ms * 4
        )
        if child.rounds and layout and node in self._children:
            self._expect(child, end_ms + child.rounds * layout.round_ms, due_ms)
            self._keep(child, context)
        else:
            self._keep(child, None)
        if later:
            self._expect(child, *later)
        self._rearm()
        return batch or wave.packed

    def on_progress(self, now_ms: int, node: int) -> None:
        """A frame of a longer packet has come. After its last, what is lacking is lost."""
        child, (received, has_last) = self._children.get(node), self._transport.received_from(node)
        if received and (child is None or child.end_ms == NEVER) and (child := self._entry(now_ms, node)):
            # It takes itself to be expected, and without NACKs a long wave seldom arrives whole.
            child.nack_at_ms, child.nacks = now_ms + 2 * self._transport.timing.exchange_ms, NEVER
            self._rearm()
        elif child and child.nack_at_ms != NEVER and child.end_ms <= now_ms and received:
            is_first_gap = has_last and not child.nacks
            child.nack_at_ms = now_ms + (
                0 if is_first_gap else self._transport.timing.exchange_ms * (2 - has_last)
            )
            child.nacks = min(child.nacks, 1)
            self._rearm()

    def on_timer(self, now_ms: int) -> None:
        transport = self._transport
        for node, child in self._children.items():
            if child.nack_at_ms > now_ms:
                continue
            received = transport.received_from(node)[0]
            sent = 0 if child.nacks == NEVER else child.nacks
            child.nack_at_ms = now_ms + transport.timing.exchange_ms * max(sent + 1, 2) // 2
            if transport.is_sending_once(node) or transport.holds(node, Poll):
                continue
            # Other traffic may last for the whole round, so it must not put off a wave's only remedy.
            if transport.is_busy(node) and (child.is_given_up or transport.is_bursty(now_ms)):
                continue
            most = NACKS * max(1, transport.neighbours.etx(node) / 2) * (2 if received else 1)
            if child.nacks < most and not transport.is_bursty(now_ms):  # there, waves are acknowledged
                transport.mention(now_ms, node, Nack(received))
                child.nacks += 1
            elif transport.deliver(now_ms, node, Poll(packed=False)):
                child.nack_at_ms = NEVER
        self._rearm()

    def give_up(self, now_ms: int, node: int) -> bool | None:
        """A poll has failed. Returns whether other nodes' rounds may have been lost with the child, or None
        if it had been given up already."""
        child = self._children.get(node)
        if child is None or child.is_given_up:
            self._remove(node)
            self._lost = node if child and child.relays else self._lost
            self._rearm()
            return None
        self._poll_again(child, now_ms + SECOND_POLL_TRIES * self._transport.timing.try_ms)
        return child.relays

    def on_contact(self, now_ms: int, node: int) -> None:
        """A frame has crossed the link. A child that was lost may still hold its wave, and not know."""
        if node == self._lost:
            self._lost = None
            if node not in self._children and (child := self._entry(now_ms, node)):
                child.relays = False  # so this is the last try
                self._poll_again(child, now_ms)

    def _poll_again(self, child: _Child, at_ms: int) -> None:
        child.is_given_up, child.end_ms, child.nacks, child.nack_at_ms = True, NEVER, NEVER, at_ms
        self._rearm()

    def _entry(self, now_ms: int, node: int) -> _Child | None:
        children = self._children
        if node not in children:
            for idle in [n for n, c in children.items() if c.is_idle(now_ms)]:
                self._remove(idle)
            if len(children) < self._transport.memory.neighbours:
                children[node] = _Child()
        return children.get(node)

    def _expect(self, child: _Child, end_ms: int, due_ms: int) -> None:
        child.later, child.is_given_up = None, False
        child.end_ms, child.due_ms, child.nack_at_ms, child.nacks = end_ms, due_ms, end_ms + due_ms, 0

    def _keep(self, child: _Child, context: LinkState | None) -> None:
        pool = self._transport.memory.contexts
        pool.give_back(child.context_bytes)
        child.context, child.context_bytes = None, 0
        if context and pool.take(context.size_bytes):
            child.context, child.context_bytes = context, context.size_bytes

    def _remove(self, node: int) -> None:
        if child := self._children.pop(node, None):
            self._keep(child, None)

    def _rearm(self) -> None:
        self.wake_at_ms = min((child.nack_at_ms for child in self._children.values()), default=NEVER)
