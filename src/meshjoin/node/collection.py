"""The sending half of a round: one wave to the planned parent, with all that the children have brought.

When a round ends, a node starts a batch with its own readings, merges each child's into it, and sends it on
when the last has come. It keeps what it sent. If the parent then turns out to have failed, the same batch
takes a detour, within the round. A batch that is late, or that would overflow this node, goes up the tree by
itself, and any ancestor that is still gathering and has room joins it in.

This module turns timers and messages into the events of `round`, whose table says what state they lead to.
"""

from meshjoin.net.children import Children
from meshjoin.net.coalescing import deliver_coalesced
from meshjoin.net.neighbours import POOR_ETX
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import PACKET_LIFE_MS, next_multiple
from meshjoin.net.transport import Transport
from meshjoin.node.detours import Detours
from meshjoin.node.enrolment import Enrolment, Told
from meshjoin.node.fragments import Fragments
from meshjoin.node.notes import Notes, can_wait
from meshjoin.node.round import Event, Round, State
from meshjoin.node.source import Source
from meshjoin.node.stowed import Stowed
from meshjoin.node.untimed import drop_times
from meshjoin.node.waves import Context, SentWave, as_copies, may_join, named_until_ms, pack, unpack
from meshjoin.wire import codec
from meshjoin.wire.batch import Batch
from meshjoin.wire.facts import held_bytes
from meshjoin.wire.messages import Detour, Enrol, Fact, Packed, Status, Unplaced, Upward, Wave

LATE_START_MS = 3_000  # a source that is woken this soon after a round's end still speaks in it
NACKING_TRIES = 14  # that a parent spends on NACKs before it polls
LARGEST_BATCH_FRAMES = 28
SILENT_PARENT_MS = 900_000  # after which the child makes sure that it is still there
SILENT_PARENT_FRAMES = 24  # or after so many that drew no NACK, as the more it sends, the more is at stake
LONGEST_ROUTE_HOPS = 64


class Collection:
    def __init__(self, transport: Transport, source: Source | None, detours: Detours, now_ms: int) -> None:
        self.wake_at_ms = NEVER
        self.parent: int | None = None
        self.is_parent_abroad = False
        """Then it cannot read this node's batches, and passes them on as they are."""
        self.health_at_ms = NEVER
        self.children = Children(transport)
        detours.parking.children = self.children
        self.round = Round(transport.memory, now_ms)
        self._transport, self._source, self._detours = transport, source, detours
        self._plan: Fragments | None = None
        self._enrolment = Enrolment(transport, self.children, now_ms)
        self._notes = Notes(transport.memory.queue)
        self._context = Context(transport.memory.contexts, transport.timing.longest_round_ms, now_ms)

    def follow(self, now_ms: int, plan: Fragments | None) -> None:
        is_new_era = plan is not None and self._context.note_round_length(now_ms, plan.round_ms)
        if self.round.is_gathering:
            self._close(now_ms)
        if is_new_era:
            self._transport.withdraw(now_ms, lambda about: isinstance(about, Wave) and bool(about.relative))
            self.round.begin_era(now_ms)
        self._plan = self._detours.plan = plan
        self._context.forget()
        self.reschedule(now_ms)

    def reschedule(self, now_ms: int) -> None:
        """The parent, the children or the source's rounds have changed."""
        self._enrolment.review_soon(now_ms)
        self._rearm(now_ms)

    def await_new_children(self, now_ms: int, levels: int) -> None:
        """A move has yet to reach so many levels below."""
        if self._plan:
            self._enrolment.hold(now_ms, levels, next_multiple(now_ms, self._plan.round_ms))
            self._rearm(now_ms)

    def note(self, now_ms: int, facts: list[Fact], hops: int = 0) -> None:
        """They ride in the next wave, if there is one soon, or else with this node's news of its health."""
        if self.round.is_gathering or can_wait(
            facts, for_ms=min(self._next_end_ms(now_ms), self.health_at_ms) - now_ms
        ):
            self._notes.add(facts)
            if self._notes.air_bytes > self._largest_bytes // 4:
                self.send_up(now_ms, self._notes.take(), hops)
        else:
            self.send_up(now_ms, facts, hops)

    def tell_health(self, now_ms: int, facts: list[Fact], next_at_ms: int) -> None:
        self.health_at_ms = next_at_ms
        self.note(now_ms, self._notes.take() + facts)

    def on_timer(self, now_ms: int) -> None:
        round_ = self.round
        if not round_.is_gathering and (end_ms := self._next_end_ms(now_ms)) <= now_ms:
            self._open(now_ms, end_ms)
        if self.children.wake_at_ms <= now_ms:
            self.children.on_timer(now_ms)
        if round_.is_gathering:
            if round_.until_ms <= now_ms or self.children.due_ms(round_.end_ms) is None:
                self._close(now_ms)
        elif round_.until_ms <= now_ms:
            self._leave_wave_to_link()
            round_.apply(Event.WAVE_EXPIRES)
        if self._enrolment.review_at_ms <= now_ms:
            self._review_enrolment(now_ms)
        self._rearm(now_ms)

    def on_wave(self, now_ms: int, sealed_ms: int, child: int, wave: Wave) -> None:
        plan = self._plan
        batch = self.children.on_wave(now_ms, sealed_ms, child, wave, plan, plan.checksum if plan else 0)
        if isinstance(batch, Batch):
            if not self.round.is_gathering and self.round.end_ms < batch.end_ms <= now_ms:
                self._open(now_ms, batch.end_ms)
            if self.round.is_gathering_for(batch.end_ms):
                self._add(now_ms, batch, 0)
            elif plan and batch.covered:
                self._send_late(now_ms, wave.packed or pack(batch, plan))
        elif batch:
            self.send_up(now_ms, [batch], 0)
        if batch and wave.notes:
            self.on_upward(now_ms, Upward(0, wave.notes))
        self.reschedule(now_ms)
        self.on_timer(now_ms)

    def _send_late(self, now_ms: int, batch: Packed) -> None:
        """If it has to queue in any case, it does so where it may meet others that are late."""
        if self.parent is not None and self._transport.is_busy(self.parent):
            self._detours.post(now_ms, [batch])
        else:
            self.send_up(now_ms, [batch], 0)

    def on_upward(self, now_ms: int, upward: Upward) -> None:
        plan, hops = self._plan, upward.hops + 1
        notes: list[Fact] = [fact for fact in upward.facts if not isinstance(fact, Packed)]
        for packed in (fact for fact in upward.facts if isinstance(fact, Packed)):
            if plan and self._is_awaited(packed):
                self._add(now_ms, unpack(packed, plan), hops)
            else:
                self.send_up(now_ms, [packed], hops)
        if notes:
            self.note(now_ms, notes, hops)

    def adopt(self, facts: list[Fact]) -> list[Fact]:
        """Joins in the batches of a detour, if their round is still being gathered. Returns what must go on.

        This is how the mesh repairs its own tree, afresh in each round. No loop can form, as a node closes
        each round once: whoever has passed a batch on can never take it in again."""
        plan, rest = self._plan, list[Fact]()
        for fact in facts:
            if not (plan and isinstance(fact, Packed) and self._is_awaited(fact)):
                rest.append(fact)
            elif left_over := self.round.add(plan, batch := unpack(fact, plan), self._largest_bytes):
                rest.append(fact if left_over is batch else pack(left_over, plan))
            else:
                self.round.apply(Event.DOUBT_ARISES)
        return rest

    def _is_awaited(self, packed: Packed) -> bool:
        return bool(
            self._plan and self.round.is_gathering_for(packed.end_ms) and may_join(packed, self._plan)
        )

    def on_nack(self, now_ms: int, src: int, received: int) -> None:
        sent = self.round.sent
        if self._is_expected_by(now_ms, src) and sent and not self._transport.is_sending_once(src):
            self._transport.repeat(
                now_ms, [f for number, f in enumerate(sent.frames) if not received >> number & 1]
            )

    def on_poll(self, now_ms: int, src: int, packed: bool) -> None:
        if not self._is_expected_by(now_ms, src):
            return
        sent, told = self.round.sent, self._enrolment.told
        if self.round.state == State.IDLE and told and told.end_ms <= now_ms:
            self._review_enrolment(now_ms)  # no wave will come, and to promise it again would bring a poll
        elif sent is None:
            self.check_parent(now_ms)
        elif packed or self.round.state == State.SENT_ONCE:  # or else the transport is seeing to it
            self.round.apply(Event.PARENT_POLLS)
            wave = sent.wave
            if packed or sent.expires_ms <= now_ms:
                wave = Wave(sent.promise, wave.notes, self._context.again_in_full(sent))
            self._deliver(now_ms, src, sent, wave, in_order=False)

    def on_idle(self, now_ms: int, dst: int) -> None:
        if dst == self.parent:
            longest_ms = LARGEST_BATCH_FRAMES * self._transport.timing.try_ms  # more, and it was paused
            self._enrolment.finish_sending(now_ms, longest_ms)

    def check_parent(self, now_ms: int, unless_heard_ms: int = NEVER) -> None:
        """Has the parent acknowledge something, so that a failure comes to light."""
        if self._enrolment.parent_heard_ms >= unless_heard_ms:
            return
        if self.round.is_gathering:
            self.round.apply(Event.DOUBT_ARISES)
        elif self.parent is not None and self._needs_parent:
            self._enrolment.repeat(now_ms, self.parent)

    def on_reboot(self, now_ms: int, neighbour: int) -> None:
        """A parent that has started again has forgotten its children, and would not ask for a lost wave."""
        if neighbour == self.parent and self._enrolment.told:
            self._enrolment.told = None
            self.reschedule(now_ms)

    def on_parent_failure(self, now_ms: int) -> None:
        self._enrolment.told = None
        if sent := self.round.sent:
            self._send_round(now_ms, sent)
        self.round.apply(Event.PARENT_FAILS)

    def on_parent_stall(self, now_ms: int, parent: int) -> None:
        """The wave takes a detour, and the parent is told of the next one instead."""
        if sent := self.round.sent:
            self._send_round(now_ms, sent)
            self.round.apply(Event.PARENT_FAILS)
            if waves := self._transport.take_back(parent, Wave):
                self._context.forget()
                self._enrolment.repeat(now_ms, parent)
            for wave in waves:
                self.rescue(now_ms, wave)

    def rescue(self, now_ms: int, message: object) -> None:
        """The link has let go of it. Its batches take a detour, while they can still be on time."""
        sent, facts, setbacks = self.round.sent, list[Fact](), 0
        if isinstance(message, Wave):
            packed = message.packed
            if sent and (packed.end_ms == sent.batch.end_ms if packed else message is sent.wave):
                self._send_round(now_ms, sent)
                self.round.apply(Event.PARENT_FAILS)
            elif packed and packed.end_ms < max(self.round.end_ms, now_ms - PACKET_LIFE_MS):
                facts = [packed]
        elif isinstance(message, Detour):
            facts, setbacks = message.facts, message.setbacks + 1
        elif isinstance(message, Upward):
            facts = message.facts
        useless_ms = self._detours.parking.useless_ms
        batches = [fact for fact in facts if isinstance(fact, Packed) and now_ms < useless_ms(fact)]
        self._detours.post(now_ms, as_copies(batches), setbacks)

    def _leave_wave_to_link(self) -> None:
        """Before it is forgotten. Only the parent can read a relative one, so its batch must stay with it."""
        sent = self.round.sent
        if sent and not sent.wave.packed and self._transport.carries(sent.wave):
            packed = sent.packed()
            self._transport.relabel(sent.wave, sent.wave._replace(packed=packed), held_bytes(packed))

    def _send_round(self, now_ms: int, sent: SentWave) -> None:
        """Round the parent. After an alert it is no copy, as the parent's own wave has not come either."""
        facts: list[Fact] = [sent.packed(), *sent.wave.notes]
        is_alerted = self._transport.neighbours.is_alerted(self.parent, sent.batch.end_ms)
        self._detours.post(now_ms, facts if is_alerted else as_copies(facts))

    @property
    def _needs_parent(self) -> bool:
        return self.round.state != State.IDLE or self._enrolment.told is not None

    @property
    def _largest_bytes(self) -> int:
        """Of a batch on the air."""
        transport = self._transport
        return min(
            LARGEST_BATCH_FRAMES * transport.payload_bytes, transport.memory.reassembly.capacity_bytes // 3
        )

    def _next_end_ms(self, now_ms: int) -> int:
        after_ms = max(self.round.end_ms, now_ms - LATE_START_MS)
        own_ms = self._source.next_end_ms(after_ms) if self._source else NEVER
        return min(own_ms, self.children.next_end_ms(after_ms)) if self._plan else NEVER

    def _open(self, now_ms: int, end_ms: int) -> None:
        patience_ms = NACKING_TRIES * self._transport.timing.try_ms + self._transport.timing.give_up_ms(
            is_bursty=False
        )
        patience_ms += self._enrolment.due_ms(now_ms, end_ms)
        self._leave_wave_to_link()
        self.round.open(end_ms, until_ms=end_ms + self._transport.children_wait_ms(now_ms, patience_ms))
        if self._source and self._source.next_end_ms(end_ms - 1) == end_ms:
            own, notes = self._source.end_round(now_ms, end_ms)
            if own:
                self._add(now_ms, own, 0)
            self.note(now_ms, notes)

    def _add(self, now_ms: int, batch: Batch, hops: int) -> None:
        assert self._plan
        if left_over := self.round.add(self._plan, batch, self._largest_bytes):
            if not hops and self.round.is_gathering_for(left_over.end_ms):
                # An acknowledged wave queues behind this, so the parent is still gathering when it comes.
                self.round.apply(Event.DOUBT_ARISES)
            self.send_up(now_ms, [pack(left_over, self._plan)], hops)

    def _close(self, now_ms: int) -> None:
        plan, parent, context = self._plan, self.parent, self._context
        assert plan
        stowed, is_in_doubt = self.round.batch, self.round.state == State.GATHERING_IN_DOUBT
        batch = stowed.opened(plan)
        self.round.apply(Event.BATCH_IS_CLOSED)
        notes = [note for note in self._notes.take() if not _is_said_by(batch, plan, note)]
        if parent is None or self._transport.neighbours.is_in_doubt(parent):
            context.forget()
            self._enrolment.told = None
            self._enrolment.review_soon(now_ms)  # which tries the parent, unless it has only just failed
            self._detours.post(now_ms, [pack(batch, plan), *notes] if batch.covered else notes)
            return
        # In trouble, a request for the times would be slow.
        if not (is_in_doubt or self._transport.is_bursty(now_ms)) and drop_times(plan, batch):
            stowed = Stowed.of(batch)
        told, next_ms = self._enrolment.expecting(parent, batch.end_ms), self._next_end_ms(now_ms)
        due_ms = self._enrolment.due_to_promise_ms(now_ms, next_ms, told)
        promise = ((next_ms - batch.end_ms) // plan.round_ms, due_ms) if next_ms != NEVER else (0, 0)
        if self.is_parent_abroad:
            context.forget()
            wave = Wave(promise, notes, pack(batch, plan), zone=plan.zone)
        elif told and told.promised and context.may_be_relative(now_ms, batch, plan):
            is_same = promise == (told.promised[0], told.due_ms)
            wave = Wave(None if is_same else promise, notes, None, context.relative(batch, plan))
        else:
            wave = Wave(promise, notes, context.in_full(batch, plan))
        # NACKs need time, and the wave is forgotten when the next round ends.
        in_time_ms = min(plan.round_ms, PACKET_LIFE_MS) // 2
        is_expected = told is not None and max(now_ms - batch.end_ms, told.due_ms) < in_time_ms
        is_unheard = self._enrolment.unheard_frames >= SILENT_PARENT_FRAMES
        expires_ms = named_until_ms(batch, plan) if wave.relative else NEVER
        sent = SentWave(stowed, plan, wave, promise, expires_ms, size_bytes=batch.size_bytes)
        self._send(now_ms, parent, sent, is_expected and not is_in_doubt)
        self._enrolment.told = Told(parent, next_ms, due_ms, promise) if next_ms != NEVER else None
        if is_unheard or now_ms - self._enrolment.parent_heard_ms > SILENT_PARENT_MS:
            self.check_parent(now_ms)

    def _send(self, now_ms: int, parent: int, sent: SentWave, is_expected: bool) -> None:
        transport, data = self._transport, codec.encode(sent.wave, now_ms)
        may_go_once = (
            is_expected
            and len(data) <= 3 * self._largest_bytes // 2
            and transport.neighbours.etx(parent) < POOR_ETX
            and not transport.is_bursty(now_ms)
            and not transport.holds(parent, Wave)  # which, once overtaken, would pass for a repeat
        )
        sent.weigh(len(data), transport.payload_bytes)
        self.round.keep(sent, len(data), Event.WAVE_GOES_ONCE if may_go_once else Event.WAVE_GOES_WITH_ACKS)
        if self.round.state == State.SENT_ONCE:
            sent.frames = transport.send_once(now_ms, parent, data)
            self._enrolment.start_sending(now_ms, len(sent.frames))
        else:
            # A relative wave that overtakes the one before cannot be read, which costs a poll.
            may_overtake = transport.is_bursty(now_ms) and 3 * sent.plan.round_ms >= PACKET_LIFE_MS
            self._deliver(now_ms, parent, sent, sent.wave, in_order=not may_overtake)
            self._enrolment.note_contact(now_ms)

    def _deliver(self, now_ms: int, parent: int, sent: SentWave, wave: Wave, in_order: bool) -> None:
        data, expires_ms = codec.encode(wave, now_ms), sent.expires_ms if wave.relative else NEVER
        if not self._transport.send(
            now_ms, parent, data, wave, in_order=in_order, expires_ms=expires_ms, rank=sent.batch.end_ms
        ):
            self._detours.post(now_ms, [sent.packed(), *wave.notes])

    def send_up(self, now_ms: int, facts: list[Fact], hops: int) -> None:
        parent, transport = self.parent, self._transport
        facts = [fact for fact in facts if not self._detours.is_stale(now_ms, fact)]
        if hops > LONGEST_ROUTE_HOPS:
            self._detours.post(now_ms, [*facts, Unplaced(transport.node)])
        elif facts and (
            parent is None
            or transport.neighbours.has_failed(now_ms, parent)
            or not deliver_coalesced(transport, now_ms, parent, Upward(hops, facts))
        ):
            self._detours.post(now_ms, facts)

    def _review_enrolment(self, now_ms: int) -> None:
        self._enrolment.review_at_ms = NEVER
        if self.round.is_gathering:
            return  # the wave will carry the promise
        end_ms = self._next_end_ms(now_ms)
        due_ms = self._enrolment.due_ms(now_ms, end_ms)
        if self._enrolment.is_in_a_loop(due_ms) and self.parent is not None:
            self._detours.post(now_ms, [Unplaced(self._transport.node)])
            self.parent = None
        self._enrolment.update(now_ms, self.parent, end_ms, due_ms)

    def _is_expected_by(self, now_ms: int, src: int) -> bool:
        """If it should not be, says so."""
        if src == self.parent and self._needs_parent:
            self._enrolment.note_contact(now_ms)
            return True
        if not self._transport.is_busy(src):
            self._transport.deliver(now_ms, src, Enrol(None))
        return False

    def _rearm(self, now_ms: int) -> None:
        open_at_ms = NEVER if self.round.is_gathering else self._next_end_ms(now_ms)
        self.wake_at_ms = min(
            open_at_ms, self.round.until_ms, self.children.wake_at_ms, self._enrolment.review_at_ms
        )


def _is_said_by(batch: Batch, plan: Fragments, note: Fact) -> bool:
    """A source's status adds nothing to a batch that takes its readings to the base."""
    return isinstance(note, Status) and bool(batch.wanted >> plan.number_of.get(note.node, plan.size) & 1)
