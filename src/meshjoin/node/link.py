"""Packets to a neighbour, over frames that get lost. It knows nothing of what packets hold.

A packet is cut into frames, and each is repeated until it is acknowledged. A retry is the very
same sealed frame, so the replay filter also drops the copies that lost acknowledgements cause.
Each frame opens with one byte: whether it is the last, its number, and its packet's number.
"""

from collections import deque
from dataclasses import dataclass, field

from meshjoin.node.pools import Memory
from meshjoin.wire.cadence import PACKET_LIFE_MS
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.seal import Seal

TRIES = 12
"""At 15% loss each way a working link then fails once in five million frames, and a dead one
is found in under a second."""

MAX_FRAMES = 32
HEADER_BYTES = 1
_PACKET_BYTES = 6  # kept with each queued packet: its length and when it expires
_FLOW_BYTES = 16  # kept with each flow, besides the frame in flight
_LAST = 0x80


@dataclass(slots=True)
class _Flow:
    """What is on its way to one neighbour."""

    packets: deque[tuple[bytes, int]] = field(default_factory=deque)
    frame: Frame | None = None
    number: int = 0
    tries: int = 0
    serial: int = 0


class Link:
    def __init__(self, node: int, key: bytes, payload_bytes: int, memory: Memory, now_ms: int) -> None:
        self.outbox: list[Frame] = []
        self.rejected_frames = 0
        self.room_bytes = payload_bytes - HEADER_BYTES
        self._seal = Seal(node, key, now_ms, memory.neighbours)
        self._memory = memory
        self._flow_bytes = _FLOW_BYTES + payload_bytes
        self._flows: dict[int, _Flow] = {}
        self._serial = 0
        self._partial: dict[tuple[int, bool], tuple[int, bytes]] = {}  # next header, bytes so far

    @property
    def busy(self) -> bool:
        return bool(self._flows)

    def send(self, now_ms: int, dst: int, packet: bytes) -> bool:
        """False if there is no room for it."""
        flow = self._flows.get(dst)
        size_bytes = len(packet) + _PACKET_BYTES + (0 if flow else self._flow_bytes)
        if len(packet) > MAX_FRAMES * self.room_bytes or not self._memory.queue.take(size_bytes):
            return False
        if flow:
            flow.packets.append((packet, now_ms + PACKET_LIFE_MS))
        else:
            self._flows[dst] = flow = _Flow(deque([(packet, now_ms + PACKET_LIFE_MS)]))
            self._send_next(now_ms, dst, flow)
        return True

    def on_sent(self, now_ms: int, dst: int, acked: bool) -> list[bytes]:
        """Returns the packets for `dst`, if it has to be given up."""
        flow = self._flows.get(dst)
        if flow is None or flow.frame is None:
            return []
        packet, expires_ms = flow.packets[0]
        if acked or dst == BROADCAST:
            flow.number += 1
            if flow.number * self.room_bytes >= len(packet):
                self._release(flow)
        elif flow.tries >= TRIES:
            given_up = [packet for packet, expires_ms in flow.packets if now_ms < expires_ms]
            while flow.packets:
                self._release(flow)
            self._send_next(now_ms, dst, flow)
            return given_up
        elif now_ms < expires_ms:
            flow.tries += 1
            self.outbox.append(flow.frame)
            return []
        self._send_next(now_ms, dst, flow)
        return []

    def on_frame(self, now_ms: int, frame: Frame) -> bytes | None:
        """Returns a packet, if this frame completes one."""
        payload = self._seal.open(now_ms, frame)
        if not payload:
            self.rejected_frames += 1
            return None
        sender, header = (frame.src, frame.dst == BROADCAST), payload[0]
        expected, packet = self._forget(sender) if sender in self._partial else (None, b"")
        if header % MAX_FRAMES == 0:
            packet = b""
        elif header & ~_LAST != expected:
            return None
        packet += payload[HEADER_BYTES:]
        if header & _LAST:
            return packet
        while not self._memory.reassembly.take(len(packet) + _PACKET_BYTES):
            if not self._partial:
                return None
            self._forget(next(iter(self._partial)))
        self._partial[sender] = (header + 1, packet)
        return None

    def _forget(self, sender: tuple[int, bool]) -> tuple[int, bytes]:
        expected, packet = self._partial.pop(sender)
        self._memory.reassembly.give_back(len(packet) + _PACKET_BYTES)
        return expected, packet

    def _release(self, flow: _Flow) -> None:
        self._memory.queue.give_back(len(flow.packets.popleft()[0]) + _PACKET_BYTES)
        flow.number = 0

    def _send_next(self, now_ms: int, dst: int, flow: _Flow) -> None:
        while flow.packets and flow.packets[0][1] <= now_ms:
            self._release(flow)
        if not flow.packets:
            del self._flows[dst]
            self._memory.queue.give_back(self._flow_bytes)
            return
        if flow.number == 0:
            flow.serial = self._serial = (self._serial + 1) % 4
        packet, offset = flow.packets[0][0], flow.number * self.room_bytes
        header = (
            flow.serial * MAX_FRAMES + flow.number + (_LAST if offset + self.room_bytes >= len(packet) else 0)
        )
        flow.frame = self._seal.close(
            now_ms, dst, bytes([header]) + packet[offset : offset + self.room_bytes]
        )
        flow.tries = 1
        self.outbox.append(flow.frame)
