"""The messages between a base and its gateway, and their bytes. docs/gateway.md is the specification.

A packet is a type, a sequence number, a body, a tag and a CRC, between two SLIP delimiters. A receiver
needs no state to find the next packet, so noise costs only the packets that it touches.
"""

import struct
import zlib
from dataclasses import dataclass
from typing import Any, NamedTuple

from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.frame import TAG_BYTES as FRAME_TAG_BYTES

VERSION = 1
NONCE_BYTES = 16
TAG_BYTES = 16
LONGEST_PACKET_BYTES = 1 << 22  # a lookup table that an emulator repeats. A radio's packets are tiny
FROM_GATEWAY = 0x80  # in the type, so that no packet can be sent back to where it came from

_END, _ESC = b"\xc0", b"\xdb"
_ESCAPED_END, _ESCAPED_ESC = b"\xdb\xdc", b"\xdb\xdd"
_HEADER, _CRC = struct.Struct(">BI"), struct.Struct(">I")
_FRAME_HEADER = struct.Struct(f">HHI?{FRAME_TAG_BYTES}s")
_BROADCAST_ADDRESS = 0xFFFF


@dataclass(frozen=True)
class Hello:
    version: int
    nonce: bytes


@dataclass(frozen=True)
class Challenge:
    version: int
    nonce: bytes


@dataclass(frozen=True)
class Claim:
    """A base asks for the radio."""

    fence: int


@dataclass(frozen=True)
class Accept:
    """Only an emulator sets the flags. If it `is_paced`, the base has no clock but the times in messages."""

    time_ms: int
    is_emulated: bool = False
    is_paced: bool = False


@dataclass(frozen=True)
class Refuse:
    """Another base has claimed the radio with this higher number."""

    fence: int


@dataclass(frozen=True)
class Transmit:
    number: int
    frame: Frame


@dataclass(frozen=True)
class Sent:
    time_ms: int
    number: int
    acked: bool


@dataclass(frozen=True)
class Heard:
    time_ms: int
    frame: Frame


@dataclass(frozen=True)
class Time:
    """The base's heartbeat."""

    time_ms: int


@dataclass(frozen=True)
class Tick:
    """The gateway's heartbeat. Its time is 0 until it has been told one."""

    time_ms: int


@dataclass(frozen=True)
class Done:
    """To an emulator: the packet with this sequence number has been dealt with, and all before it."""

    sequence: int
    wake_at_ms: int
    rejected_frames: int


@dataclass(frozen=True)
class Request:
    """To an emulator, in JSON: a drill that an operator has asked for."""

    text: bytes


@dataclass(frozen=True)
class Command:
    """From an emulator, in JSON: the outcome of a request, or an order in the operator's name."""

    time_ms: int
    text: bytes


Message = (
    Hello | Challenge | Claim | Accept | Refuse | Transmit | Sent | Heard | Time | Tick
    | Done | Request | Command
)  # fmt: skip


class _Layout(NamedTuple):
    code: int
    fixed: struct.Struct
    rest: type | None = None  # of the last field, if that takes the rest of the body


_LAYOUTS: dict[type, _Layout] = {
    Hello: _Layout(0x01, struct.Struct(f">B{NONCE_BYTES}s")),
    Claim: _Layout(0x02, struct.Struct(">Q")),
    Time: _Layout(0x03, struct.Struct(">Q")),
    Transmit: _Layout(0x04, struct.Struct(">I"), Frame),
    Done: _Layout(0x70, struct.Struct(">IQI")),
    Request: _Layout(0x71, struct.Struct(""), bytes),
    Challenge: _Layout(0x81, struct.Struct(f">B{NONCE_BYTES}s")),
    Accept: _Layout(0x82, struct.Struct(">Q??")),
    Tick: _Layout(0x83, struct.Struct(">Q")),
    Sent: _Layout(0x84, struct.Struct(">QI?")),
    Heard: _Layout(0x85, struct.Struct(">Q"), Frame),
    Refuse: _Layout(0x86, struct.Struct(">Q")),
    Command: _Layout(0xF1, struct.Struct(">Q"), bytes),
}
_KINDS = {layout.code: kind for kind, layout in _LAYOUTS.items()}


class Packet(NamedTuple):
    """Its CRC is right. Nothing else about it has been checked."""

    signed: bytes  # type, sequence number and body
    tag: bytes

    @property
    def is_from_gateway(self) -> bool:
        return bool(self.signed[0] & FROM_GATEWAY)

    @property
    def sequence(self) -> int:
        return _HEADER.unpack_from(self.signed)[1]

    def message(self) -> Message | None:
        """None if the type is unknown, or the body does not fit it."""
        if (kind := _KINDS.get(self.signed[0])) is None:
            return None
        layout, body = _LAYOUTS[kind], self.signed[_HEADER.size :]
        try:
            fields, rest = layout.fixed.unpack_from(body), body[layout.fixed.size :]
            if layout.rest is None:
                return None if rest else kind(*fields)
            return kind(*fields, _frame_of(rest) if layout.rest is Frame else rest)
        except struct.error:
            return None

    def framed(self) -> bytes:
        data = self.signed + self.tag
        data += _CRC.pack(zlib.crc32(data))
        return _END + data.replace(_ESC, _ESCAPED_ESC).replace(_END, _ESCAPED_END) + _END


def signed_part(message: Message, sequence: int) -> bytes:
    layout = _LAYOUTS[type(message)]
    fields: list[Any] = list(vars(message).values())
    rest: Any = fields.pop() if layout.rest else b""
    body = layout.fixed.pack(*fields) + (_bytes_of(rest) if layout.rest is Frame else rest)
    return _HEADER.pack(layout.code, sequence) + body


class Deframer:
    """Finds the packets in a stream of bytes, however it is cut up."""

    def __init__(self) -> None:
        self.damaged = 0
        self._partial = b""

    def feed(self, data: bytes) -> list[Packet]:
        *whole, self._partial = (self._partial + data).split(_END)
        if len(self._partial) > LONGEST_PACKET_BYTES:
            self._partial, self.damaged = b"", self.damaged + 1
        packets = [_checked(escaped) for escaped in whole if escaped]
        self.damaged += packets.count(None)
        return [packet for packet in packets if packet]


def _checked(escaped: bytes) -> Packet | None:
    data = escaped.replace(_ESCAPED_END, _END).replace(_ESCAPED_ESC, _ESC)
    data, crc = data[: -_CRC.size], data[-_CRC.size :]
    if len(data) < _HEADER.size + TAG_BYTES or _CRC.pack(zlib.crc32(data)) != crc:
        return None
    return Packet(data[:-TAG_BYTES], data[-TAG_BYTES:])


def _bytes_of(frame: Frame) -> bytes:
    dst = _BROADCAST_ADDRESS if frame.dst == BROADCAST else frame.dst
    return _FRAME_HEADER.pack(frame.src, dst, frame.counter, frame.wants_ack, frame.tag) + frame.payload


def _frame_of(data: bytes) -> Frame:
    src, dst, counter, wants_ack, tag = _FRAME_HEADER.unpack_from(data)
    dst = BROADCAST if dst == _BROADCAST_ADDRESS else dst
    return Frame(src, dst, counter, data[_FRAME_HEADER.size :], tag, wants_ack)
