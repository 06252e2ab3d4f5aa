"""One message to one packet of bytes, and back. Three bits say what kind it is."""

from meshjoin.wire.bits import BitReader, BitWriter
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.downward import read_dispatch, write_dispatch
from meshjoin.wire.messages import Beacon, Bundle, Enrol, Lane, Message
from meshjoin.wire.upward import read_bundle, write_bundle

_DISPATCH, _BEACON, _ENROL = range(len(Lane), 8)


def encode(message: Message, now_ms: int, cadence: Cadence) -> bytes:
    out = BitWriter()
    if isinstance(message, Bundle):
        out.put(message.lane, 3)
        write_bundle(out, message, now_ms, cadence)
    elif isinstance(message, Beacon):
        out.put(_BEACON, 3)
        if not out.flag(message.survey):
            out.put(message.cost, 12)
            out.golomb(message.rally_s, 7)
    elif isinstance(message, Enrol):
        out.put(_ENROL, 3)
        out.golomb(0 if message.height is None else message.height + 1, 2)
    else:
        out.put(_DISPATCH, 3)
        write_dispatch(out, message, cadence)
    return out.to_bytes()


def decode(packet: bytes, now_ms: int, cadence: Cadence) -> Message:
    """Raises `Malformed`, and nothing else, for bytes that are no message."""
    source = BitReader.of(packet)
    kind = source.take(3)
    if kind < _DISPATCH:
        return read_bundle(source, Lane(kind), now_ms, cadence)
    if kind == _DISPATCH:
        return read_dispatch(source, now_ms, cadence)
    if kind == _BEACON:
        return Beacon(True, 0) if source.flag() else Beacon(False, source.take(12), source.golomb(7))
    code = source.golomb(2)
    return Enrol(code - 1 if code else None)
