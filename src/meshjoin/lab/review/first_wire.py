"""Reads version 1 of the wire, in which the frame logs of older runs are kept.

A log is a record of what was on the air, byte for byte, so it cannot be migrated. Only what has since changed
is read here. Readings were Rice codes then. A trace shows only their size, so they are skipped, not decoded.
"""

from contextlib import suppress

from meshjoin.deployment import MAX_NODE_ID
from meshjoin.node.fragments import Fragments
from meshjoin.wire import codec
from meshjoin.wire import messages as m
from meshjoin.wire.band import read_band
from meshjoin.wire.batch import Batch, read_results
from meshjoin.wire.bits import BitReader, Malformed, unwrap
from meshjoin.wire.facts import MOST_FACTS, read_heard, read_node, read_span
from meshjoin.wire.frame import CLOCK_SKEW_MS
from meshjoin.wire.model import Shape
from meshjoin.wire.series import MAX_COLUMNS, Series
from meshjoin.wire.sets import gap_order, members, read_runs, read_subset
from meshjoin.wire.timestamps import MAX_READINGS

_UPWARD, _DETOUR, _BEACON, _REPLY, _SEGMENT = 3, 4, 9, 13, 14
_FACTS = (
    m.Logged, m.Bounded, m.Hole, m.Confirm, m.Packed, m.Hello, m.Unplaced, m.Broken, m.Degraded, m.Battery,
    m.Alive, m.Status, m.Burst, m.Placed, m.Present, m.Subtotal,
)  # fmt: skip
_TIMED = m.Logged, m.Bounded, m.Hole, m.Confirm, m.Packed, m.Placed, m.Subtotal
_FRESH, _GENERAL = 0b1101, 0b1100  # a series with neither heading continues the round before


def decode(data: bytes, sealed_ms: int, shape: Shape) -> m.Message:
    """Raises Malformed."""
    source = BitReader.of(data)
    if source.take(2):
        promise = (source.golomb(), source.golomb(6) * 40) if source.flag() else None
        facts = _facts(source, sealed_ms, shape)
        if packed := next((fact for fact in facts if isinstance(fact, m.Packed)), None):
            return m.Wave(promise, [fact for fact in facts if fact is not packed], packed)
        return m.Wave(promise, facts, None, (source.take(2), source.bits, source.left))
    kind = source.take(4)
    if kind == _UPWARD:
        return m.Upward(source.golomb(3), _facts(source, sealed_ms, shape))
    if kind == _DETOUR:
        return m.Detour(source.golomb(6), source.golomb(), _facts(source, sealed_ms, shape))
    if kind == _REPLY:
        return m.Reply(_time_ms(source, 13, 10, sealed_ms), source.flag(), _facts(source, sealed_ms, shape))
    if kind == _BEACON:
        return _beacon(source, data)
    return _segment(source, sealed_ms) if kind == _SEGMENT else codec.decode(data, sealed_ms, shape)


def read_batch(bits: int, length: int, end_ms: int, plan: Fragments, before: Batch | None) -> Batch:
    """Decodes a batch, without its tuples. The earliest of this version have no `read_earlier`. Raises
    Malformed."""
    for long_windows in (plan.long_windows(end_ms), {}):
        with suppress(Malformed):
            batch = _batch(source := BitReader(bits, length), end_ms, plan, before or Batch(0), long_windows)
            if source.left < 8 and not source.bits:
                return batch
    raise Malformed("a batch that does not fill its packet")


def _batch(source: BitReader, end_ms: int, plan: Fragments, before: Batch, windows: dict[int, int]) -> Batch:
    batch = Batch(end_ms, before.covered, *before.sets)
    if source.flag():
        covered = before.covered ^ read_runs(source, plan.size)
        blank, held, wanted = (read_subset(source, covered) ^ then & covered for then in before.sets)
        batch = Batch(end_ms, covered, blank, held, wanted)
    for among in windows.values():
        if batch.blank & among:
            read_subset(source, batch.blank & among)
    for number in members(batch.held | batch.wanted):
        is_fresh = source.bits << 4 >> source.left == _FRESH
        span_ms = end_ms - plan.tuple_start_ms(number, end_ms) if is_fresh else plan.round_ms
        _skip_series(source, span_ms, plan.shape_of(number))
    read_results(source, batch, plan.outputs(end_ms, True), before)
    return batch


def _time_ms(source: BitReader, bits: int, step_ms: int, now_ms: int) -> int:
    return step_ms * unwrap(source.take(bits), bits, (now_ms + CLOCK_SKEW_MS) // step_ms)


def _beacon(source: BitReader, data: bytes) -> m.Beacon:
    cost, flood_s, is_bursty, is_thorough, roll_call, over_s, _, plan_s, size_bytes = (
        source.golomb(order) for order in (6, 12, 0, 0, 0, 0, 0, 12, 10)
    )
    flood = m.Flood(flood_s, bool(is_bursty), bool(is_thorough), roll_call, over_s)
    version = m.Version(plan_s, size_bytes, source.take(32))
    return m.Beacon(cost, flood, version, data[len(data) - source.left // 8 :])


def _segment(source: BitReader, now_ms: int) -> m.FloodedRequest:
    cost, stamp_ms = source.take(10), _time_ms(source, 7, 1000, now_ms)
    flood = m.Flood(stamp_ms // 1000, source.flag(), source.flag())
    if source.flag():
        flood = flood._replace(roll_call=source.golomb(4), hellos_over_s=source.golomb())
        source.flag()
    number, span = source.take(1), read_span(source, stamp_ms)
    bands = tuple(read_band(source) if source.flag() else None for _ in range(source.golomb(1)))
    return m.FloodedRequest(cost, flood, number, *span, bands, read_runs(source, MAX_NODE_ID + 1))


def _facts(source: BitReader, now_ms: int, shape: Shape) -> list[m.Fact]:
    facts, reference_ms = list[m.Fact](), None
    while source.flag():
        kind: type = _FACTS[source.take(4)]
        heading: tuple = ()
        if kind in _TIMED:
            reference_ms = _time_ms(source, 7, 1000, now_ms) if reference_ms is None else reference_ms
            heading = _heading(source, kind, reference_ms)
        count, node = source.count(0, MOST_FACTS) + 1, 0
        for _ in range(count):
            node += source.golomb(gap_order(count, 2_048))
            facts.append(kind(node, *heading, *_body(source, kind, heading, shape)))
    return facts


def _heading(source: BitReader, kind: type, reference_ms: int) -> tuple:
    if kind is m.Packed:
        return reference_ms - 1000 * source.signed(4), source.take(32)
    if kind is m.Placed:
        return (reference_ms - 10 * source.signed(9),)
    span = read_span(source, reference_ms, kind is m.Confirm)
    if kind is m.Subtotal:
        return *span, source.take(32)
    return (*span, read_band(source)) if kind is m.Bounded else span


def _body(source: BitReader, kind: type, heading: tuple, shape: Shape) -> tuple:
    match kind:
        case m.Logged:
            bits, left = source.bits, source.left
            _skip_series(source, heading[1] - heading[0], shape)
            return (Series(bits >> source.left, left - source.left),)
        case m.Hole:
            return (source.flag(),)
        case m.Packed:
            return (source.blob(),)
        case m.Hello:
            return source.flag(), read_heard(source)
        case m.Broken:
            return read_node(source), source.flag()
        case m.Degraded:
            return read_node(source), source.take(4) + 1
        case m.Battery:
            return (2 * source.golomb(24),)
        case m.Present:
            return (read_runs(source, MAX_NODE_ID + 1),)
        case m.Status:
            return (tuple(source.signed(8) for _ in range(source.golomb(1))) or None,)
        case m.Subtotal:
            return source.golomb(3), tuple(source.signed(8) for _ in range(source.golomb(1)))
    return ()


def _skip_series(source: BitReader, span_ms: int, shape: Shape) -> None:
    """Each column has a first value, unless it continues the round before, and then its steps."""
    steps, columns = min(span_ms // shape.period_ms, MAX_READINGS), shape.columns
    heading = source.bits << 4 >> source.left
    if has_first := heading == _FRESH:
        source.take(4 + (0 if shape.pane_ms else shape.period_ms.bit_length()))
        steps -= 1
    elif heading == _GENERAL:
        source.take(4)
        has_first, count = not source.flag(), source.count(2, MAX_READINGS)
        if not count:
            return
        steps, columns = count - has_first, source.count(0, MAX_COLUMNS) + 1
        if has_first:
            source.golomb(13)
        if steps and not source.flag():  # its times are off the grid
            if not source.flag():
                source.golomb(9)
            _skip_steps(source, steps)
    for _ in range(columns):
        if has_first:
            source.golomb(9)
        if steps > 0:
            _skip_steps(source, steps)


def _skip_steps(source: BitReader, count: int) -> None:
    """Two bits give a Rice code's order. After three ones: all are zero; most are; or a higher order."""
    if (order := source.take(2)) == 3:
        source.flag()
        mode = source.count(2, 44)
        for _ in range(source.count(0, count) + 1 if mode == 1 else 0):
            source.golomb(2)
            source.golomb()
        if mode < 2:
            return
        order += mode - 2
    for _ in range(count):
        source.take(source.zeros() + 1 + order)
