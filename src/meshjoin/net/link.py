"""Packets to a neighbour, over frames that get lost. It knows nothing of what packets hold.

A packet that fits one frame has no header. The frames of a longer one have consecutive counters, and a byte
each with their number. `send` has every frame acknowledged, and backs off between tries, so that together
they outlast a burst. A few packets are in flight at once, so that lost acknowledgements hold none up.
`send_once` asks for no acknowledgement, and leaves recovery to the receiver's
NACKs. A repeat is the very same sealed frame, so the replay filter also drops the copies that lost
acknowledgements cause.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from types import UnionType
from typing import Any

from meshjoin.net.bursts import HINT_TRIES, Bursts
from meshjoin.net.neighbours import GOOD_ETX, Neighbours
from meshjoin.net.pools import Memory
from meshjoin.net.ports import NEVER, Mac
from meshjoin.net.timing import LONG_BURST_MS, PACKET_LIFE_MS, PING_MS, SHORT_BURST_MS
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.seal import COUNT_BITS, WINDOW_FRAMES, Seal

MAX_FRAMES = 48
TRIES = 7
"""On a good link, and more in proportion on a poor one. At 15% loss each way they all fail once in 8,000
frames, and take 1.3 s."""
PING_TRIES = 11
"""When a verdict rests on the failure: once in a million frames, and 5 s."""
STALL_MS = 4_000
"""Of silence, after which another neighbour is tried. A change of way needs no verdict."""
FRAMES_IN_FLIGHT, PACKETS_IN_FLIGHT = 8, 4
SLOW_TRIES = 3  # of a single frame, that share one long wait for the channel
FIRST_PAUSE_MS, LONGEST_PAUSE_MS = 12, 900  # between tries, doubling
BURSTY_PAUSE_MS = 250  # at most, where bursts are known to end
TOO_SOON_MS = 3_500  # a neighbour that is heard so soon after it was given up was only in a burst
BURST_ETX = 2.4  # unless its link is so poor that it fails by chance
_MORE, _LAST, _NUMBER = 0x80, 0x40, 0x3F
_ASSEMBLY_BYTES = 16  # kept with each partial packet: its sender, first counter, expiry and length
_PACKET_BYTES = 16  # kept with each packet: its length, counter, expiry and frames to send
_FRAME_BYTES = 4  # kept with a frame that belongs to no such packet: its counter

_Key = tuple[int, int]
"""Of a partial packet: its sender and first counter. A sender has one at most of each of these kinds:"""
_ONCE, _TO_ALL = -1, -2


@dataclass(slots=True, eq=False)
class _Packet:
    data: bytes
    about: Any
    tries: int
    expires_ms: int
    in_order: bool
    rank: int
    stale_ms: int  # when it has waited too long to be sealed, and then when its frames would be rejected
    unacknowledged: list[Frame] = field(default_factory=list)  # once it is in flight
    about_bytes: int = 0  # that `about` holds beyond the data


@dataclass(slots=True)
class _Flow:
    """What is on its way to one neighbour."""

    packets: deque[_Packet] = field(default_factory=deque)
    with_radio: deque[Frame] = field(default_factory=deque)
    failures: int = 0  # since the last acknowledgement
    misses: int = 0  # the same, but of every frame, where a whole train is one failure
    failing_since_ms: int = 0
    retry_ms: int = NEVER
    has_stalled: bool = False

    def fails_slowly(self, now_ms: int) -> bool:
        """Each train waits so long for the channel that a few have outlasted any burst. Then every frame
        counts as a try, or a verdict would take minutes."""
        return 0 < self.failures < TRIES and now_ms - self.failing_since_ms > LONG_BURST_MS + PING_MS


@dataclass(slots=True)
class _Assembly:
    first_count: int
    expires_ms: int
    frames: dict[int, bytes] = field(default_factory=dict)
    total: int | None = None
    size_bytes: int = 0


def longest_packet_bytes(payload_bytes: int) -> int:
    return MAX_FRAMES * (payload_bytes - 1)


def part_of(payload: bytes) -> tuple[int, bool] | None:
    """Its number in a longer packet, and whether it is the last. None if it is a whole packet."""
    return (payload[0] & _NUMBER, bool(payload[0] & _LAST)) if payload[0] & _MORE else None


class Link:
    def __init__(
        self, seal: Seal, mac: Mac, payload_bytes: int, memory: Memory, neighbours: Neighbours
    ) -> None:
        self.wake_at_ms = NEVER
        self.rejected_frames = self.repeated_frames = 0
        """Those that are forged or stale, and fresh copies: a retry and a prompt replay look just alike."""
        self.latest_part = 0
        """The number, within its packet, of the latest frame that was part of a longer one."""
        self.bursty_until_ms, self.bursts = 0, Bursts()
        self.has_seen_burst = False
        """A good link has come back after a silence for which it would be given up on calm links."""
        self.stalled: int | None = None
        """The neighbour that has just been silent for STALL_MS. Whoever reads this clears it."""
        self.on_stale: Callable[[int, object], None] | None = None
        """Is told the time, and what a packet was about that has grown too old on a link that works."""
        self.payload_bytes = payload_bytes
        self._seal, self._mac, self._memory, self._neighbours = seal, mac, memory, neighbours
        self._flows: dict[int, _Flow] = {}
        self._assemblies: dict[_Key, _Assembly] = {}  # oldest first

    def send(
        self,
        now_ms: int,
        dst: int,
        data: bytes,
        about: object,
        tries: int = TRIES,
        in_order: bool = False,
        expires_ms: int = NEVER,
        rank: int = 0,
    ) -> bool:
        """False if it does not fit. `about` is handed back if the neighbour has to be given up.
        It is overtaken by any of a lower `rank`, until it is in flight. Otherwise only a packet
        `in_order` is sure not to overtake those before it. None is sealed once it expires."""
        fits = len(data) <= longest_packet_bytes(self.payload_bytes)
        if not fits or not self._memory.queue.take(len(data) + _PACKET_BYTES, may_borrow=True):
            return False
        flow = self._flows.get(dst) or self._flows.setdefault(dst, _Flow())
        at = len(flow.packets)
        while at and flow.packets[at - 1].rank > rank and not flow.packets[at - 1].unacknowledged:
            at -= 1
        flow.packets.insert(
            at, _Packet(data, about, tries, expires_ms, in_order, rank, now_ms + PACKET_LIFE_MS)
        )
        if len(flow.packets) == 1 and not flow.with_radio:
            self._go_on(now_ms, dst, flow)
        return True

    def send_once(self, now_ms: int, dst: int, data: bytes) -> list[Frame]:
        """No frames if it does not fit: their numbers would wrap, and a part could pass for the whole."""
        fits = len(data) <= longest_packet_bytes(self.payload_bytes)
        frames = self._frames(now_ms, dst, data, wants_ack=False) if fits else []
        self.repeat(now_ms, frames)
        return frames

    def repeat(self, now_ms: int, frames: list[Frame]) -> None:
        """Frames that want no acknowledgement. One for which there is no room is lost, as on the air."""
        for frame in frames:
            if self._memory.queue.take(len(frame.payload) + _FRAME_BYTES, may_borrow=True):
                self._transmit(frame)

    def withdraw(self, now_ms: int, is_meant: Callable[[object], bool]) -> None:
        """The packets that are about such things expire now."""
        for packet in (packet for flow in self._flows.values() for packet in flow.packets):
            if is_meant(packet.about):
                packet.expires_ms = now_ms

    def take_back(self, dst: int, kinds: type | UnionType) -> list[object]:
        """Stops sending it the packets that are about such things, and returns those. They may have come."""
        flow = self._flows[dst]
        taken = [packet for packet in flow.packets if isinstance(packet.about, kinds)]
        for packet in taken:
            self._release(flow, packet)
        return [packet.about for packet in taken]

    def unsent(self, dst: int) -> list[object]:
        """What the packets are about that are not in flight yet, in their order."""
        return [packet.about for packet in self._flows[dst].packets if not packet.unacknowledged]

    def cancel(self, dst: int, about: object) -> None:
        """One of those."""
        flow = self._flows[dst]
        self._release(flow, next(packet for packet in flow.packets if packet.about is about))

    def carries(self, about: object) -> bool:
        return any(each.about is about for flow in self._flows.values() for each in flow.packets)

    def relabel(self, about: object, fuller: object, size_bytes: int) -> None:
        """That packet is to be handed back as this, if there is room for so much more."""
        for packet in (packet for flow in self._flows.values() for packet in flow.packets):
            if packet.about is about and self._memory.queue.take(size_bytes):
                packet.about, packet.about_bytes = fuller, size_bytes

    def is_bursty(self, now_ms: int) -> bool:
        return now_ms < self.bursty_until_ms

    def _note_silence(self, now_ms: int, node: int, since_ms: int, failures: int) -> None:
        """A frame has crossed the link, after so many tries since then that did not."""
        if failures and self.is_bursty(now_ms) and not self._neighbours.was_away(node):
            is_hint = self._neighbours.is_burst(node, failures, HINT_TRIES)
            is_burst = self._neighbours.is_burst(node, failures)
            # Tries that are spaced out are fewer, so the silence counts by its length.
            is_burst |= is_hint and self.meets_bursts(now_ms) and now_ms - since_ms > SHORT_BURST_MS
            self.bursts.note(now_ms, now_ms - since_ms, is_hint, is_burst)
            self.has_seen_burst |= is_burst

    def meets_bursts(self, now_ms: int) -> bool:
        """Whether to go by `bursts`."""
        return self.is_bursty(now_ms) and self.bursts.are_met(now_ms)

    def children_wait_ms(self, now_ms: int, usual_ms: int) -> int:
        """From a round's end. It is longer on bursty links, if the wave has time."""
        if not self.meets_bursts(now_ms):
            return usual_ms
        return self.bursts.wait_ms(usual_ms, self._neighbours.best(now_ms)[0])

    def is_busy(self, dst: int) -> bool:
        return dst in self._flows

    def is_sending_once(self, dst: int) -> bool:
        """Whether the radio still has a frame for it that wants no acknowledgement."""
        return dst in self._flows and not all(frame.wants_ack for frame in self._flows[dst].with_radio)

    def holds(self, dst: int | None, kind: type) -> bool:
        """Whether a packet about such a thing is still on its way there."""
        return dst in self._flows and any(isinstance(each.about, kind) for each in self._flows[dst].packets)

    def count(self, kind: type) -> int:
        """Of the packets about such a thing that are on their way to anyone."""
        return sum(isinstance(each.about, kind) for flow in self._flows.values() for each in flow.packets)

    def received_from(self, src: int) -> tuple[int, bool]:
        """Which frames of an unacknowledged packet have come, as bits, and whether its last is among them."""
        assembly = self._assemblies.get((src, _ONCE))
        return (
            (sum(1 << number for number in assembly.frames), assembly.total is not None)
            if assembly
            else (0, False)
        )

    def forget_received(self, src: int) -> None:
        self._drop((src, _ONCE))

    def on_sent(self, now_ms: int, dst: int, acked: bool) -> list[tuple[object, int]]:
        """If `dst` has to be given up: what each of its packets was about, and the tries it was given."""
        flow = self._flows.get(dst)
        if flow is None or not flow.with_radio:
            return []
        frame = flow.with_radio.popleft()
        flow.misses += frame.wants_ack and not acked
        if not frame.wants_ack:
            self._memory.queue.give_back(len(frame.payload) + _FRAME_BYTES)
        elif acked and (packet := next((p for p in flow.packets if frame in p.unacknowledged), None)):
            if now_ms < packet.stale_ms:  # a radio also acknowledges what its node then rejects
                packet.unacknowledged.remove(frame)
            is_bursty = self.is_bursty(now_ms)
            self._note_silence(now_ms, dst, flow.failing_since_ms, flow.failures)
            self._note_sign_of_life(now_ms, dst)
            # Tries in one burst say nothing of the link's quality.
            self._neighbours.on_delivered(
                dst, min(flow.failures + 1, 4) if is_bursty else min(flow.misses + 1, TRIES)
            )
            flow.failures, flow.misses, flow.has_stalled = 0, 0, False
            if not packet.unacknowledged:
                self._release(flow, packet)
        elif not acked and not any(other.wants_ack for other in flow.with_radio):
            flow.failing_since_ms = flow.failing_since_ms if flow.failures else now_ms
            flow.failures += 1
        if flow.with_radio or flow.retry_ms != NEVER:
            return []
        return self._retry_or_give_up(now_ms, dst, flow) if flow.failures else self._go_on(now_ms, dst, flow)

    def on_timer(self, now_ms: int) -> None:
        for dst, flow in list(self._flows.items()):
            if flow.retry_ms <= now_ms:
                flow.retry_ms = NEVER
                if not flow.with_radio:
                    self._go_on(now_ms, dst, flow)
        for key in [key for key, partial in self._assemblies.items() if partial.expires_ms <= now_ms]:
            self._drop(key)  # or what it has borrowed would be lost to the queue
        self._rearm()

    def on_frame(self, now_ms: int, frame: Frame) -> bytes | None:
        """The packet that this frame completes, if any. Empty if it is new, but part of an unfinished one."""
        payload = self._seal.open(now_ms, frame)
        if payload is None:
            self.rejected_frames += 1
            return None
        if not self._seal.is_new(now_ms, frame):
            self.repeated_frames += 1
            return None
        self._note_sign_of_life(now_ms, frame.src)
        return self._assemble(now_ms, frame, payload) if payload[0] & _MORE else payload

    def _note_sign_of_life(self, now_ms: int, node: int) -> None:
        given_up_ms = self._neighbours.on_heard(now_ms, node)
        if given_up_ms is not None and given_up_ms < TOO_SOON_MS and not self._neighbours.was_away(node):
            self.has_seen_burst |= self._neighbours.table[node].etx < BURST_ETX

    def _transmit(self, frame: Frame) -> None:
        flow = self._flows.get(frame.dst) or self._flows.setdefault(frame.dst, _Flow())
        flow.with_radio.append(frame)
        self._mac.transmit(frame)

    def _retry_or_give_up(self, now_ms: int, dst: int, flow: _Flow) -> list[tuple[object, int]]:
        tried = flow.misses if flow.fails_slowly(now_ms) else flow.failures
        effort = int(tried / max(1, min(self._neighbours.etx(dst) / GOOD_ETX, 3)))
        is_bursty, silent_ms = self.is_bursty(now_ms), now_ms - flow.failing_since_ms
        expects_bursts = is_bursty and not self._neighbours.was_away(dst)
        is_in_burst = expects_bursts and self.bursts.are_met(now_ms)
        burst_ms = self.bursts.give_up_ms if is_in_burst else LONG_BURST_MS

        def is_worth_a_try(packet: _Packet) -> bool:
            patience_ms = burst_ms + PING_MS * (packet.tries > TRIES) if is_bursty else 0
            return effort < packet.tries or silent_ms < patience_ms

        if not flow.packets:
            return self._go_on(now_ms, dst, flow)
        if is_worth_a_try(flow.packets[0]):
            stall_ms = max(STALL_MS, self.bursts.stall_ms * is_in_burst)
            if effort >= TRIES and silent_ms >= stall_ms and not flow.has_stalled:
                self.stalled, flow.has_stalled = dst, True
            longest_ms = BURSTY_PAUSE_MS if expects_bursts else LONGEST_PAUSE_MS
            doubling_ms = min(FIRST_PAUSE_MS << max(effort - 1, 0), longest_ms)
            flow.retry_ms = now_ms + (BURSTY_PAUSE_MS if is_in_burst else doubling_ms)
            self.wake_at_ms = min(self.wake_at_ms, flow.retry_ms)
            return []
        self._neighbours.on_failure(now_ms, dst)
        given_up = []
        while flow.packets and not is_worth_a_try(flow.packets[0]):
            given_up.append((flow.packets[0].about, flow.packets[0].tries))
            self._release(flow, flow.packets[0])
        self._go_on(now_ms, dst, flow)
        return given_up

    def _go_on(self, now_ms: int, dst: int, flow: _Flow) -> list:
        for packet in [packet for packet in flow.packets if packet.expires_ms <= now_ms]:
            self._release(flow, packet)
        for packet in [packet for packet in flow.packets if packet.stale_ms <= now_ms]:
            if flow.failures and packet.unacknowledged and len(flow.packets) == 1:
                break  # it still serves to find out whether the neighbour is there
            self._release(flow, packet)
            if self.on_stale:
                self.on_stale(now_ms, packet.about)
        if not flow.packets:
            del self._flows[dst]
            return []
        older = [frame for packet in flow.packets for frame in packet.unacknowledged]
        train = self._admit(now_ms, dst, flow, older)
        by_chance = 0 if self.meets_bursts(now_ms) else max(self._neighbours.etx(dst) - 1, 1)  # failures
        if self._neighbours.is_in_doubt(dst):  # one frame is enough to find out whether it is back
            train = [(older + train)[0]]
        elif flow.failures <= by_chance:
            train = older + train
        elif not train:  # it may be only the acknowledgements that are lost, so the frames take turns
            train = [older[flow.failures % len(older)]]
        if len(train) == 1 and flow.fails_slowly(now_ms):
            train *= SLOW_TRIES
        for frame in train[:FRAMES_IN_FLIGHT]:
            self._transmit(frame)
        return []

    def _admit(self, now_ms: int, dst: int, flow: _Flow, older: list[Frame]) -> list[Frame]:
        """The frames of the packets that may now join those in flight. The oldest frame must stay within the
        receiver's replay window, or it would be acknowledged and dropped. One that waits to keep its order
        holds up no other."""
        admitted: list[Frame] = []
        free = [packet for packet in flow.packets if not packet.in_order or packet is flow.packets[0]]
        for packet in free[:PACKETS_IN_FLIGHT]:
            if packet.unacknowledged:
                continue
            if ahead := older + admitted:
                frames = max([self._seal.closed_since(frame) for frame in ahead])
                frames += len(packet.data) // (self.payload_bytes - 1)
                if len(admitted) >= FRAMES_IN_FLIGHT or frames > WINDOW_FRAMES * 3 // 4:
                    break
            packet.unacknowledged = self._frames(now_ms, dst, packet.data, wants_ack=True)
            packet.stale_ms = now_ms + self._seal.fresh_ms
            admitted += packet.unacknowledged
        return admitted

    def _release(self, flow: _Flow, packet: _Packet) -> None:
        flow.packets.remove(packet)
        self._memory.queue.give_back(len(packet.data) + _PACKET_BYTES + packet.about_bytes)

    def _frames(self, now_ms: int, dst: int, data: bytes, wants_ack: bool) -> list[Frame]:
        payloads, room = [data], self.payload_bytes - 1
        if len(data) > self.payload_bytes:
            payloads = [
                bytes([_MORE | _LAST * (at + room >= len(data)) | at // room]) + data[at : at + room]
                for at in range(0, len(data), room)
            ]
        return [
            self._seal.close(now_ms, dst, payload, wants_ack and dst != BROADCAST) for payload in payloads
        ]

    def _assemble(self, now_ms: int, frame: Frame, payload: bytes) -> bytes:
        self.latest_part = number = payload[0] & _NUMBER
        first_count = (frame.counter - number) % (1 << COUNT_BITS)
        key = frame.src, _TO_ALL if frame.dst == BROADCAST else first_count if frame.wants_ack else _ONCE
        if key in self._assemblies and self._assemblies[key].first_count != first_count:
            self._drop(key)
        while not self._memory.reassembly.take(
            size_bytes := len(payload) + 2 + _ASSEMBLY_BYTES * (key not in self._assemblies), may_borrow=True
        ):
            if not self._assemblies:
                return b""
            self._drop(next(iter(self._assemblies)))
        assembly = self._assemblies.setdefault(key, _Assembly(first_count, now_ms + PACKET_LIFE_MS))
        self.wake_at_ms = min(self.wake_at_ms, assembly.expires_ms)
        assembly.frames[number] = payload[1:]
        assembly.size_bytes += size_bytes
        if payload[0] & _LAST:
            assembly.total = number + 1
        if sorted(assembly.frames) != list(range(assembly.total or 0)):
            return b""
        self._drop(key)
        return b"".join(assembly.frames[number] for number in range(len(assembly.frames)))

    def _drop(self, key: _Key) -> None:
        if assembly := self._assemblies.pop(key, None):
            self._memory.reassembly.give_back(assembly.size_bytes)
            self._rearm()

    def _rearm(self) -> None:
        expiries_ms = (partial.expires_ms for partial in self._assemblies.values())
        self.wake_at_ms = min(
            (*(flow.retry_ms for flow in self._flows.values()), *expiries_ms), default=NEVER
        )
