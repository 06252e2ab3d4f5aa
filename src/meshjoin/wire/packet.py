"""One message to one packet of bytes, and back. Three bits say what kind it is."""

from meshjoin.wire.bits import BitReader, BitWriter
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.downward import read_ask, read_dispatch, write_ask, write_dispatch
from meshjoin.wire.messages import Beacon, Bundle, Call, Enrol, Forgot, Lane, Message, Prod
from meshjoin.wire.roster import Recall
from meshjoin.wire.slots import read_runs, write_runs
from meshjoin.wire.upward import read_bundle, write_bundle

_DISPATCH, _BEACON, _ROLL = range(len(Lane), 8)
_ENROL, _FORGOT, _PROD = range(3)  # the words between a parent and a child. A prod that insists is the fourth


def encode(message: Message, now_ms: int, cadence: Cadence, recall: Recall | None = None) -> bytes:
    out = BitWriter()
    if isinstance(message, Bundle):
        out.put(message.lane, 3)
        write_bundle(out, message, now_ms, cadence, recall)
    elif isinstance(message, Beacon):
        out.put(_BEACON, 3)
        _write_beacon(out, message, cadence)
    elif isinstance(message, Prod):
        out.put(_ROLL << 2 | _PROD + message.insists, 5)
    elif isinstance(message, Forgot):
        out.put(_ROLL << 2 | _FORGOT, 5)
    elif isinstance(message, Enrol):
        out.put(_ROLL << 2 | _ENROL, 5)
        out.golomb(0 if message.height is None else message.height + 1, 2)
    else:
        out.put(_DISPATCH, 3)
        write_dispatch(out, message, cadence)
    return out.to_bytes()


def decode(packet: bytes, now_ms: int, cadence: Cadence, recall: Recall | None = None) -> Message:
    """Raises `Malformed`, and nothing else, for bytes that are no message."""
    source = BitReader.of(packet)
    kind = source.take(3)
    if kind < _DISPATCH:
        return read_bundle(source, Lane(kind), now_ms, cadence, recall)
    if kind == _DISPATCH:
        return read_dispatch(source, now_ms, cadence)
    if kind == _BEACON:
        return _read_beacon(source, cadence)
    if (word := source.take(2)) != _ENROL:
        return Forgot() if word == _FORGOT else Prod(word > _PROD)
    code = source.golomb(2)
    return Enrol(code - 1 if code else None)


def _write_beacon(out: BitWriter, beacon: Beacon, cadence: Cadence) -> None:
    survey, cost, rally_s, call = beacon
    if out.flag(survey):
        return
    out.put(cost, 12)
    out.golomb(rally_s, 7)
    out.flag(call)
    if call:
        write_ask(out, call.ask, rally_s * 1000 // cadence.tick_ms, cadence)
        if out.flag(call.slots is not None):
            write_runs(out, call.slots or ())
        out.golomb(rally_s - call.since_s, 3)


def _read_beacon(source: BitReader, cadence: Cadence) -> Beacon:
    if source.flag():
        return Beacon(True, 0)
    cost, rally_s = source.take(12), source.golomb(7)
    if not source.flag():
        return Beacon(False, cost, rally_s)
    ask = read_ask(source, rally_s * 1000 // cadence.tick_ms, cadence)
    slots = read_runs(source) if source.flag() else None
    return Beacon(False, cost, rally_s, Call(ask, slots, rally_s - source.golomb(3)))
