"""Messages to bytes and back.

The first bit of a message is always zero, which leaves the link layer a way to mark the frames of a longer
packet. The second is set for a wave, by far the commonest message. The others have four more for their kind.
"""

from functools import lru_cache

from meshjoin.deployment import MAX_NODE_ID
from meshjoin.wire import messages as m
from meshjoin.wire import zoning
from meshjoin.wire.band import read_band, write_band
from meshjoin.wire.bits import BitReader, BitWriter, Malformed, unwrap
from meshjoin.wire.facts import (
    NODE_ORDER,
    SECONDS_BITS,
    read_asked,
    read_facts,
    read_heard,
    read_node,
    write_asked,
    write_facts,
    write_heard,
)
from meshjoin.wire.frame import CLOCK_SKEW_MS
from meshjoin.wire.model import Shape
from meshjoin.wire.sets import read_runs, write_runs

ROUND_BITS = 2
STAMP_BITS = 13
PLAN_CHECK_BITS = 4
CHUNK_STAMP_BITS = 6
CHUNK_NUMBER_BITS = 12
CHUNK_HEADER_BYTES = 3
MOST_CHUNKS_FETCHED = 256
MOST_HOPS = 128
COST_BITS, SEGMENT_BITS = (
    10,
    1,
)  # fixed, so that a segment which fits a frame at the base does so at every hop
SERIAL_BITS = 3
MOST_TABLES = 64
MOST_COUNTED = 1 << 24  # hops, costs, setbacks, rounds and steps of time

_KINDS = (
    m.Enrol, m.Nack, m.Poll, m.Upward, m.Detour, m.Alert, m.Wake, m.Survey, m.Solicit, m.Beacon, m.Fetch,
    m.Chunk, m.Dispatch, m.Reply, m.FloodedRequest,
)  # fmt: skip
_NUMBERS = {kind: number for number, kind in enumerate(_KINDS)}
_TIMELESS = {_NUMBERS[kind] for kind in (m.Survey, m.Beacon, m.Chunk, m.Nack)}


def encode(message: m.Message, now_ms: int) -> bytes:
    return zoning.heading(message) + _encode(message, now_ms)


def _encode(message: m.Message, now_ms: int) -> bytes:
    out = BitWriter()
    if isinstance(message, m.Wave):
        out.put(1, 2)
        _write_wave(out, message, now_ms)
        return out.to_bytes()
    out.put(_NUMBERS[type(message)], 6)
    match message:
        case m.Enrol(end_ms, due_ms):
            if out.flag(end_ms is not None):
                out.golomb((end_ms or 0) // 1000 % (1 << 17), 17)
                out.golomb(due_ms // m.DUE_STEP_MS, 6)
        case m.Nack(received):
            out.golomb(received)
        case m.Poll(packed):
            out.flag(packed)
        case m.Upward(hops, facts):
            out.golomb(hops, 3)
            write_facts(out, facts, now_ms)
        case m.Detour(cost, setbacks, facts):
            out.golomb(cost, 6)
            out.golomb(setbacks)
            write_facts(out, facts, now_ms)
        case m.Alert(node):
            out.golomb(node, NODE_ORDER)
        case m.Survey(heard, is_cut_short):
            if out.flag(heard is not None):
                out.flag(is_cut_short)
                write_heard(out, heard or ())
        case m.Beacon(cost, flood, version, tail, hailed):
            marks = flood.is_replay + 2 * (hailed is not None)
            numbers = [cost, *flood[:5], marks, flood.serial, *version[:2]]
            for number, order in zip(numbers, _BEACON_ORDERS, strict=True):
                out.golomb(number, order)
            out.put(version.checksum, 32)
            if hailed is not None:
                out.golomb(hailed, NODE_ORDER)
            return out.to_bytes() + tail
        case m.Solicit(has_route):
            out.flag(has_route)
        case m.FloodedRequest():
            _write_segment(out, message)
        case m.Fetch(first, chunks):
            out.golomb(first, 4)
            out.blob(chunks.to_bytes(-(-chunks.bit_length() // 8)))
        case m.Chunk(stamp_s, number, data):
            out.put(stamp_s % (1 << CHUNK_STAMP_BITS), CHUNK_STAMP_BITS)
            out.put(number, CHUNK_NUMBER_BITS)
            return out.to_bytes() + data
        case m.Dispatch(issued_ms, plan_check, is_ping, branch):
            _write_stamp(out, issued_ms)
            out.put(plan_check, PLAN_CHECK_BITS)
            out.flag(is_ping)
            _write_branch(out, branch, issued_ms // 1000 * 1000, [])
        case m.Reply(issued_ms, last, facts):
            _write_stamp(out, issued_ms)
            out.flag(last)
            write_facts(out, facts, now_ms)
    return out.to_bytes()


_BEACON_ORDERS = (6, 12, 0, 0, 0, 0, 0, SERIAL_BITS, 12, 10)


def decode(data: bytes, sealed_ms: int, shape: Shape) -> m.Message:
    """Raises Malformed."""
    if data and data[0] >> 2 == zoning.KIND:
        zone, rest, data = zoning.split(data)
        return zoning.headed(_decode_any(data, sealed_ms, shape), zone, rest)
    return _decode_any(data, sealed_ms, shape)


def _decode_any(data: bytes, sealed_ms: int, shape: Shape) -> m.Message:
    return _decode_broadcast(data) if data and data[0] >> 2 in _TIMELESS else _decode(data, sealed_ms, shape)


@lru_cache(maxsize=256)
def _decode_broadcast(data: bytes) -> m.Message:
    """Remembered, because in a simulation every neighbour decodes the same bytes."""
    return _decode(data, 0, Shape(1, 1))


def _decode(data: bytes, now_ms: int, shape: Shape) -> m.Message:
    source = BitReader.of(data)
    if source.take(2):
        return _read_wave(source, now_ms, shape)
    number = source.take(4)
    if number >= len(_KINDS):
        raise Malformed("no such kind of message")
    match _KINDS[number]:
        case m.Chunk:
            return m.Chunk(
                source.take(CHUNK_STAMP_BITS), source.take(CHUNK_NUMBER_BITS), data[CHUNK_HEADER_BYTES:]
            )
        case m.Enrol:
            if not source.flag():
                return m.Enrol(None)
            end_s = unwrap(source.count(17, (1 << 17) - 1), 17, now_ms // 1000 + (1 << 17) - 600)
            return m.Enrol(1000 * end_s, source.count(6, MOST_COUNTED) * m.DUE_STEP_MS)
        case m.Nack:
            return m.Nack(source.count(0, (1 << 64) - 1))
        case m.Poll:
            return m.Poll(source.flag())
        case m.Upward:
            return m.Upward(source.count(3, MOST_COUNTED), read_facts(source, now_ms, shape))
        case m.Detour:
            return m.Detour(
                source.count(6, MOST_COUNTED),
                source.count(0, MOST_COUNTED),
                read_facts(source, now_ms, shape),
            )
        case m.Alert:
            return m.Alert(read_node(source))
        case m.Survey:
            if not source.flag():
                return m.Survey(None)
            is_cut_short = source.flag()
            return m.Survey(read_heard(source), is_cut_short)
        case m.Beacon:
            cost, flood_s, is_bursty, is_thorough, roll_call, over_s, marks, serial, plan_s, size_bytes = (
                source.count(n, 2**32 - 1) for n in _BEACON_ORDERS
            )
            flood, checksum = (
                m.Flood(
                    flood_s, bool(is_bursty), bool(is_thorough), roll_call, over_s, bool(marks & 1), serial
                ),
                source.take(32),
            )
            hailed = read_node(source) if marks & 2 else None
            tail = data[len(data) - source.left // 8 :]
            return m.Beacon(cost, flood, m.Version(plan_s, size_bytes, checksum), tail, hailed)
        case m.Fetch:
            return m.Fetch(source.count(4, 1 << CHUNK_NUMBER_BITS), int.from_bytes(source.blob()))
        case m.Dispatch:
            issued_ms, plan_check, is_ping = (
                _read_stamp(source, now_ms),
                source.take(PLAN_CHECK_BITS),
                source.flag(),
            )
            return m.Dispatch(
                issued_ms, plan_check, is_ping, _read_branch(source, issued_ms // 1000 * 1000, [])
            )
        case m.Reply:
            return m.Reply(_read_stamp(source, now_ms), source.flag(), read_facts(source, now_ms, shape))
        case m.FloodedRequest:
            return _read_segment(source, now_ms)
    return m.Wake() if _KINDS[number] is m.Wake else m.Solicit(source.flag())


def _write_segment(out: BitWriter, segment: m.FloodedRequest) -> None:
    out.put(segment.cost, COST_BITS)
    out.put(segment.flood.stamp_s % (1 << SECONDS_BITS), SECONDS_BITS)
    out.flag(segment.flood.is_bursty)
    out.flag(segment.flood.is_thorough)
    out.flag(segment.flood.is_replay)
    out.put(segment.flood.serial, SERIAL_BITS)
    out.put(segment.number, SEGMENT_BITS)
    write_asked(out, segment.start_ms, segment.end_ms, segment.asks, 1000 * segment.flood.stamp_s)
    out.golomb(len(segment.bands), 1)
    for band in segment.bands:
        if out.flag(band is not None):
            write_band(out, band or ())
    if not segment.bands:
        out.golomb(segment.farthest, 4)
    write_runs(out, segment.sources, MAX_NODE_ID + 1)


def _read_segment(source: BitReader, now_ms: int) -> m.FloodedRequest:
    cost = source.take(COST_BITS)
    stamp_s = unwrap(source.take(SECONDS_BITS), SECONDS_BITS, (now_ms + CLOCK_SKEW_MS) // 1000)
    flood = m.Flood(
        stamp_s, source.flag(), source.flag(), is_replay=source.flag(), serial=source.take(SERIAL_BITS)
    )
    number, (start_ms, end_ms, asks) = source.take(SEGMENT_BITS), read_asked(source, 1000 * stamp_s)
    bands = tuple(read_band(source) if source.flag() else None for _ in range(source.count(1, MOST_TABLES)))
    farthest = 0 if bands else source.count(4, MOST_COUNTED)
    sources = read_runs(source, MAX_NODE_ID + 1)
    return m.FloodedRequest(cost, flood, number, start_ms, end_ms, bands, sources, farthest, asks)


def _write_wave(out: BitWriter, wave: m.Wave, now_ms: int) -> None:
    if out.flag(wave.promise) and wave.promise:
        out.golomb(wave.promise[0])
        out.golomb(wave.promise[1] // m.DUE_STEP_MS, 6)
    write_facts(out, [*wave.notes, wave.packed] if wave.packed else wave.notes, now_ms)
    if wave.relative:
        number, bits, length = wave.relative
        out.put(number % (1 << ROUND_BITS), ROUND_BITS)
        out.put(bits, length)


def _read_wave(source: BitReader, now_ms: int, shape: Shape) -> m.Wave:
    promise = (
        (source.count(0, MOST_COUNTED), source.count(6, MOST_COUNTED) * m.DUE_STEP_MS)
        if source.flag()
        else None
    )
    facts = read_facts(source, now_ms, shape)
    packed = next((fact for fact in facts if isinstance(fact, m.Packed)), None)
    if packed:
        return m.Wave(promise, [fact for fact in facts if fact is not packed], packed)
    return m.Wave(promise, facts, None, (source.take(ROUND_BITS), source.bits, source.left))


def _write_stamp(out: BitWriter, issued_ms: int) -> None:
    out.put(issued_ms // m.STAMP_STEP_MS % (1 << STAMP_BITS), STAMP_BITS)


def _read_stamp(source: BitReader, now_ms: int) -> int:
    latest = (now_ms + CLOCK_SKEW_MS) // m.STAMP_STEP_MS
    return unwrap(source.take(STAMP_BITS), STAMP_BITS, latest) * m.STAMP_STEP_MS


def _write_branch(
    out: BitWriter, branch: m.Branch, reference_ms: int, spelt: list[m.Order], path: tuple[int, ...] = ()
) -> None:
    """Apart from its parent, an order is spelt out once, and from then on given by its number.

    `path` leads to this node from the packet's receiver, whose id the packet does not hold."""
    if out.flag(branch.order) and branch.order:
        parent = branch.order.parent
        if out.flag(parent is not None) and not (len(path) > 1 and out.flag(parent == path[-2])):
            out.golomb(parent or 0, NODE_ORDER)
        order = branch.order._replace(parent=None)
        if order in spelt:
            out.put(spelt.index(order), len(spelt).bit_length())
        else:
            out.put(len(spelt), len(spelt).bit_length())
            spelt.append(order)
            _write_order(out, order, reference_ms)
    for node, onward in branch.onward.items():
        out.put(1, 1)
        out.golomb(node, NODE_ORDER)
        _write_branch(out, onward, reference_ms, spelt, (*path, node))
    out.put(0, 1)


def _read_branch(
    source: BitReader, reference_ms: int, spelt: list[m.Order], path: tuple[int, ...] = ()
) -> m.Branch:
    order, onward = None, {}
    if source.flag():
        parent = None
        if source.flag():
            parent = path[-2] if len(path) > 1 and source.flag() else read_node(source)
        number = source.take(len(spelt).bit_length())
        if number >= len(spelt):
            number = len(spelt)
            spelt.append(_read_order(source, reference_ms))
        order = spelt[number]._replace(parent=parent)
    while source.flag():
        if len(path) == MOST_HOPS:
            raise Malformed("route too long")
        node = read_node(source)
        onward[node] = _read_branch(source, reference_ms, spelt, (*path, node))
    return m.Branch(order, onward)


def _write_request(out: BitWriter, request: m.Request, reference_ms: int) -> None:
    """A fragment is named after an empty span, so that no other request pays for it. So is a verdict,
    where that span lies at its end, which is never the reference."""
    if request.verdict and (end_ms := request.verdict.end_ms) != reference_ms:
        write_asked(out, end_ms, end_ms, m.READINGS, reference_ms)
        out.flag(True)
        out.flag(request.verdict.may_date)
    if request.fragment:
        write_asked(out, reference_ms, reference_ms, m.READINGS, reference_ms)
        out.flag(True)
        out.golomb(request.fragment.number, 3)
        out.put(request.fragment.check, m.FRAGMENT_CHECK_BITS)
    write_asked(out, request.start_ms, request.end_ms, request.asks, reference_ms)
    if request.start_ms == request.end_ms and not request.fragment:
        out.flag(False)
    write_band(out, request.band)


def _read_request(source: BitReader, reference_ms: int) -> m.Request:
    (start_ms, end_ms, asks), fragment, verdict = read_asked(source, reference_ms), None, None
    has_more = start_ms == end_ms and source.flag()
    if has_more and end_ms != reference_ms:
        verdict = m.Verdict(end_ms, source.flag())
        start_ms, end_ms, asks = read_asked(source, reference_ms)
        has_more = start_ms == end_ms and source.flag()
    if has_more:
        fragment = m.FragmentName(source.golomb(3), source.take(m.FRAGMENT_CHECK_BITS))
        start_ms, end_ms, asks = read_asked(source, reference_ms)
    return m.Request(start_ms, end_ms, read_band(source), asks, fragment, verdict)


def _write_order(out: BitWriter, order: m.Order, reference_ms: int) -> None:
    if out.flag(order.awake is not None):
        out.flag(order.awake)
    if out.flag(order.band is not None):
        write_band(out, order.band or ())
    if out.flag(order.request) and order.request:
        _write_request(out, order.request, reference_ms)
    out.flag(order.ping)
    out.flag(order.introduce)


def _read_order(source: BitReader, reference_ms: int) -> m.Order:
    awake = source.flag() if source.flag() else None
    band = read_band(source) if source.flag() else None
    request = _read_request(source, reference_ms) if source.flag() else None
    return m.Order(None, awake, band, request, source.flag(), source.flag())
