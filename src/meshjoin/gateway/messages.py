"""What a gateway and a base say to each other, as values and as bytes. docs/gateways.md has the same table.

Times are the mesh's, in ms. A `packet` is one of the mesh's own messages, coded as on the air for a frame
that was sealed at the `at_ms` beside it. So the wire needs no code of its own for facts, batches and orders.
"""

import struct
from collections.abc import Callable
from typing import Any, NamedTuple, Protocol

from meshjoin.wire.bits import Malformed

VERSION = 6  # it rises whenever the mesh's packets change too, since they cross as they are
STANDBY_GENERATION = 0  # a session that is welcomed with it carries only pings, until its base takes over
DEPOSIT_BYTES = 1 << 15  # at most
PIECE_BYTES = 1 << 14  # of a journal. A serial line carries it in 1.5 s


class Ping(NamedTuple):
    """Either way, every second."""


class Hello(NamedTuple):
    """A gateway asks for a session. `session` is drawn for each hello, and `boot` at each power-on."""

    version: int
    session: int
    node: int
    boot: int
    generation: int  # the highest that it has seen
    at_ms: int
    token: bytes


class Welcome(NamedTuple):
    session: int
    generation: int
    tick_ms: int = 5_000  # the longest that the gateway may go without a `State`


class Goodbye(NamedTuple):
    """Either way: there is no session, or no longer."""

    reason: bytes


class Heard(NamedTuple):
    """A genuine, new frame from a neighbour. If it ended a packet with facts, that has a `number`, and the
    gateway keeps it until it is committed. Otherwise the number is 0 and the packet empty."""

    at_ms: int
    number: int
    neighbour: int
    packet: bytes


class Unreached(NamedTuple):
    at_ms: int
    neighbour: int
    pinged: bool


class State(NamedTuple):
    """As of `at_ms`, by when everything that was heard has been told."""

    at_ms: int
    is_soliciting: bool
    is_fetching: bool
    last_heard_ms: int
    last_frame_ms: int
    batch_frame_ms: int
    flood_s: int
    heard_flood_s: int
    is_bursty: bool
    rejected_frames: int
    repeated_frames: int
    awaited: tuple[tuple[int, int], ...]  # the end of a round, and how long after it the last child is due


class Links(NamedTuple):
    is_surveyed: bool
    heard: tuple[tuple[int, int], ...]


class Surveyed(NamedTuple):
    frames: tuple[tuple[int, int], ...]  # how long after the survey began each came, and from which node


class Holds(NamedTuple):
    plan: bytes


class Keeps(NamedTuple):
    deposit: bytes


class Stored(NamedTuple):
    """How large a journal it can keep, and the length and CRC-32 of the one that it has."""

    room: int
    length: int
    crc: int


class Piece(NamedTuple):
    """Of its journal, in answer to `Read`."""

    data: bytes


class Drafted(NamedTuple):
    """It has taken a `Draft`, and may be sent the next."""


class Emulated(NamedTuple):
    """Only an emulator sends it: the mesh's readings have been made up since then."""

    since_ms: int


class Housed(NamedTuple):
    """Only an emulator sends it: the folder that stands for its flash, if that may be the base's own."""

    folder: bytes


class Fetched(NamedTuple):
    """When it last got a chunk that it lacked, of the plan that it is fetching."""

    at_ms: int


class Knows(NamedTuple):
    """The change of key that it holds, and then any other that it has met."""

    bulletins: tuple[bytes, ...]


class Revoke(NamedTuple):
    """A change of key, which some gateway has had for so long."""

    age_ms: int
    bulletin: bytes


class Progress(NamedTuple):
    """The base's clock, and the number up to which the gateway may forget what it has heard."""

    at_ms: int
    committed: int


class Publish(NamedTuple):
    plan: bytes


class Flood(NamedTuple):
    """A beacon that holds the flood, and then any segments of a request."""

    at_ms: int
    packets: tuple[bytes, ...]


class Send(NamedTuple):
    at_ms: int
    neighbour: int
    packet: bytes


class Keep(NamedTuple):
    """For a later base, whose store may be old."""

    deposit: bytes


class Read(NamedTuple):
    offset: int


class Draft(NamedTuple):
    """More for the next `Commit` of this session."""

    data: bytes


class Commit(NamedTuple):
    """All or nothing: the journal is cut to `length`, the drafts are added, and the deposit is replaced."""

    length: int
    deposit: bytes


Message = (
    Ping | Hello | Welcome | Goodbye
    | Heard | Unreached | State | Links | Surveyed | Holds | Keeps | Emulated | Fetched
    | Housed | Stored | Piece | Drafted | Knows | Revoke
    | Progress | Publish | Flood | Send | Keep | Read | Draft | Commit
)  # fmt: skip


class Peer(Protocol):
    """The other end of a session, over whatever wire."""

    def send(self, messages: list[Message]) -> None: ...

    def end(self, reason: str) -> None: ...


class _Tail(NamedTuple):
    """How a last field of any length is written."""

    write: Callable[[Any], bytes]
    read: Callable[[bytes], Any]


def _records(layout: str) -> _Tail:
    record = struct.Struct(f">{layout}")
    return _Tail(
        lambda rows: b"".join(record.pack(*row) for row in rows), lambda data: tuple(record.iter_unpack(data))
    )


def _read_packets(data: bytes) -> tuple[bytes, ...]:
    packets, at = [], 0
    while at < len(data):
        start, at = at + 2, at + 2 + int.from_bytes(data[at : at + 2])
        packets.append(data[start:at])
    if at != len(data):
        raise Malformed("a packet that is cut short")
    return tuple(packets)


_BYTES = _Tail(bytes, bytes)
_PACKETS = _Tail(lambda packets: b"".join(len(each).to_bytes(2) + each for each in packets), _read_packets)

LAYOUTS: dict[Any, tuple[int, str, _Tail | None]] = {
    Ping: (0x00, "", None),
    Hello: (0x01, "BQHQQQ", _BYTES),
    Welcome: (0x02, "QQH", None),
    Goodbye: (0x03, "", _BYTES),
    Heard: (0x10, "QIH", _BYTES),
    Unreached: (0x11, "QH?", None),
    State: (0x12, "Q??QQQII?II", _records("QI")),
    Links: (0x13, "?", _records("HB")),
    Surveyed: (0x14, "", _records("IH")),
    Holds: (0x15, "", _BYTES),
    Keeps: (0x16, "", _BYTES),
    Emulated: (0x17, "Q", None),
    Fetched: (0x18, "Q", None),
    Stored: (0x19, "III", None),
    Piece: (0x1A, "", _BYTES),
    Drafted: (0x1B, "", None),
    Housed: (0x1C, "", _BYTES),
    Knows: (0x1F, "", _PACKETS),
    Progress: (0x20, "QI", None),
    Publish: (0x21, "", _BYTES),
    Flood: (0x22, "Q", _PACKETS),
    Send: (0x23, "QH", _BYTES),
    Keep: (0x24, "", _BYTES),
    Read: (0x25, "I", None),
    Draft: (0x26, "", _BYTES),
    Commit: (0x27, "I", _BYTES),
    Revoke: (0x2F, "Q", _BYTES),
}
"""Each message's kind, its fixed fields in the notation of `struct`, and its tail."""
_KINDS = {kind: message for message, (kind, _, _) in LAYOUTS.items()}


def encode(message: Message) -> bytes:
    kind, fixed, tail = LAYOUTS[type(message)]
    fields: tuple[Any, ...] = tuple(message)
    return struct.pack(f">B{fixed}", kind, *fields[: len(fixed)]) + (tail.write(fields[-1]) if tail else b"")


def decode(data: bytes) -> Message:
    """Raises Malformed."""
    if not data or data[0] not in _KINDS:
        raise Malformed("no such kind of message")
    _, fixed, tail = LAYOUTS[message := _KINDS[data[0]]]
    head = struct.Struct(f">x{fixed}")
    try:
        if tail is None:
            return message(*head.unpack(data))
        return message(*head.unpack_from(data), tail.read(data[head.size :]))
    except struct.error as error:
        raise Malformed(f"a {message.__name__} of the wrong length") from error
