"""The code of a list of facts.

They are sorted, and those of one kind and span share a heading. Times are sent as whole seconds before a
reference, whose low bits come first, and with milliseconds only where there are any.
"""

from itertools import groupby

from meshjoin.deployment import MAX_NODE_ID, VALUE_MAX, VALUE_MIN
from meshjoin.wire import series
from meshjoin.wire.band import read_band, write_band
from meshjoin.wire.bits import BitReader, BitWriter, Malformed, unwrap
from meshjoin.wire.frame import CLOCK_SKEW_MS
from meshjoin.wire.keyring import PROOF_BITS
from meshjoin.wire.lapses import LAPSE_BYTES, Lapses, read_lapses, write_lapses
from meshjoin.wire.messages import (
    DIGESTS,
    READINGS,
    STAMP_STEP_MS,
    ZONE_BITS,
    Alive,
    Battery,
    Bounded,
    Broken,
    Burst,
    Confirm,
    Degraded,
    Digested,
    Doubt,
    Fact,
    Hello,
    Hole,
    Keyed,
    Logged,
    Packed,
    Placed,
    Present,
    Status,
    Subtotal,
    Subtotals,
    Undated,
    Unplaced,
)
from meshjoin.wire.model import Shape
from meshjoin.wire.series import MAX_COLUMNS
from meshjoin.wire.sets import gap_order, read_runs, write_runs

NODE_ORDER = 10
BATTERY_STEP_MJ = 2
MOST_FACTS = 4_096
MOST_SECONDS = 1 << 31  # of any age or length: 68 years
MOST_BATTERY_STEPS = 1 << 52
SECONDS_BITS = 7  # of the reference: no packet is read as much as two minutes after it was written

_KINDS = (
    Logged,
    Bounded,
    Hole,
    Confirm,
    Packed,
    Hello,
    Unplaced,
    Broken,
    Degraded,
    Battery,
    Alive,
    Status,
    Burst,
    Placed,
    Present,
    Subtotal,
    Digested,
    Subtotals,
    Doubt,
    Keyed,
    Undated,
)
_HAS_LAPSES = 4_096  # in place of a fragment's number, which then follows them
_ESCAPE = 15  # from this kind on, the rest of the number follows
_NUMBERS = {kind: number for number, kind in enumerate(_KINDS)}
_OF_A_PLAN = Subtotal, Digested, Subtotals
_TIMED = {
    _NUMBERS[kind] for kind in (Logged, Bounded, Hole, Confirm, Packed, Placed, Doubt, Undated, *_OF_A_PLAN)
}


def write_facts(out: BitWriter, facts: list[Fact], now_ms: int) -> None:
    ordered = sorted(facts, key=lambda fact: (_heading(fact), fact.node))
    has_reference = False
    for heading, alike in groupby(ordered, _heading):
        group, at = list(alike), 0
        out.put(1 << 4 | min(heading[0], _ESCAPE), 5)
        if heading[0] >= _ESCAPE:
            out.golomb(heading[0] - _ESCAPE)
        if heading[0] in _TIMED:
            if not has_reference:
                out.put(now_ms // 1000 % (1 << SECONDS_BITS), SECONDS_BITS)
                has_reference = True
            _write_heading(out, group[0], now_ms // 1000 * 1000)
        elif isinstance(group[0], Keyed):
            out.put(group[0].proof, PROOF_BITS)
        out.golomb(len(group) - 1)
        order = gap_order(len(group), 2 << NODE_ORDER)
        for fact in group:
            out.golomb(fact.node - at, order)
            at = fact.node
            _write_body(out, fact)
    out.put(0, 1)


def read_facts(source: BitReader, now_ms: int, shape: Shape) -> list[Fact]:
    facts: list[Fact] = []
    reference_ms = None
    while source.flag():
        if (number := source.take(4)) == _ESCAPE:
            number += source.count(0, len(_KINDS) - 1 - _ESCAPE)
        heading: tuple = ()
        if number in _TIMED:
            if reference_ms is None:
                latest_s = (now_ms + CLOCK_SKEW_MS) // 1000
                reference_ms = 1000 * unwrap(source.take(SECONDS_BITS), SECONDS_BITS, latest_s)
            heading = _read_heading(source, _KINDS[number], reference_ms)
        elif _KINDS[number] is Keyed:
            heading = (source.take(PROOF_BITS),)
        count, node = source.count(0, MOST_FACTS) + 1, 0
        order = gap_order(count, 2 << NODE_ORDER)
        for _ in range(count):
            node += source.count(order, MAX_NODE_ID - node)
            facts.append(_read_body(source, _KINDS[number], node, heading, shape))
    return facts


def size_bytes(fact: Fact) -> int:
    """Roughly, among others of its kind."""
    match fact:
        case Logged():
            return 3 + fact.series.length // 8
        case Packed() | Digested():
            return 4 + len(fact.data)
        case Subtotals():
            return 4 + len(fact.data) + LAPSE_BYTES * len(fact.lapses)
        case Hello():
            return 3 + 3 * len(fact.heard) // 2
        case Present():
            return 4 + bool(fact.zone) + (fact.sources & ~(fact.sources << 1)).bit_count()
        case Subtotal():
            return 3 + sum(2 + value.bit_length() // 4 for value in fact.row) + LAPSE_BYTES * len(fact.lapses)
        case Alive() | Unplaced() | Burst() | Bounded() | Placed() | Keyed():
            return 2
    return 5


def held_bytes(fact: Fact) -> int:
    """What it takes of a node's RAM while it waits: it shares no heading there, and has an expiry."""
    columns = len(getattr(fact, "band", None) or getattr(fact, "values", None) or ())
    return size_bytes(fact) + 5 + 8 * (_NUMBERS[type(fact)] in _TIMED) + 5 * columns


def write_span(out: BitWriter, start_ms: int, end_ms: int, reference_ms: int) -> None:
    for span_ms in (reference_ms - end_ms, end_ms - start_ms):
        out.signed(span_ms // 1000, 6)
        if out.flag(span_ms % 1000):
            out.put(span_ms % 1000, 10)


def read_span(source: BitReader, reference_ms: int, may_run_back: bool = False) -> tuple[int, int]:
    age_ms, length_ms = (_read_seconds_ms(source, 6) + (source.flag() and source.take(10)) for _ in range(2))
    if length_ms < 0 and not may_run_back:
        raise Malformed("a span ends before it starts")
    return reference_ms - age_ms - length_ms, reference_ms - age_ms


def write_asked(out: BitWriter, start_ms: int, end_ms: int, asks: int, reference_ms: int) -> None:
    """Digests are asked for by a span that runs back, so a request for readings pays nothing for them."""
    if asks & DIGESTS and start_ms < end_ms:
        write_span(out, 2 * end_ms - start_ms, end_ms, reference_ms)
        out.flag(asks & READINGS)
    else:
        write_span(out, start_ms, end_ms, reference_ms)


def read_asked(source: BitReader, reference_ms: int) -> tuple[int, int, int]:
    start_ms, end_ms = read_span(source, reference_ms, may_run_back=True)
    if start_ms <= end_ms:
        return start_ms, end_ms, READINGS
    return 2 * end_ms - start_ms, end_ms, DIGESTS | READINGS * source.flag()


def read_node(source: BitReader) -> int:
    return source.count(NODE_ORDER, MAX_NODE_ID)


def write_heard(out: BitWriter, heard: tuple[tuple[int, int], ...]) -> None:
    out.golomb(len(heard), 4)
    at, order = 0, gap_order(len(heard), 1 << NODE_ORDER)
    for node, quality in sorted(heard):
        out.golomb(node - at, order)
        out.put(quality - 1, 4)
        at = node


def read_heard(source: BitReader) -> tuple[tuple[int, int], ...]:
    heard, node, count = [], 0, source.count(4, MOST_FACTS)
    for _ in range(count):
        node += source.count(gap_order(count, 1 << NODE_ORDER), MAX_NODE_ID - node)
        heard.append((node, source.take(4) + 1))
    return tuple(heard)


def _read_seconds_ms(source: BitReader, order: int) -> int:
    return 1000 * source.within(order, -MOST_SECONDS, MOST_SECONDS)


def _heading(fact: Fact) -> tuple:
    number = _NUMBERS[type(fact)]
    if type(fact) is Hole:
        return number, *_span_of(fact)
    if type(fact) is Keyed:
        return number, fact.proof
    return (
        (number,)
        if number not in _TIMED
        else (number, *fact[1:4])
        if type(fact) is Bounded or type(fact) in _OF_A_PLAN
        else (number, *fact[1:3])
    )


def _span_of(hole: Hole) -> tuple[int, int]:
    """That of a spoilt one runs back, so the others pay nothing for it."""
    return (2 * hole.end_ms - hole.start_ms if hole.is_spoilt else hole.start_ms), hole.end_ms


def _write_heading(out: BitWriter, fact: Fact, reference_ms: int) -> None:
    if isinstance(fact, Packed):
        out.signed((reference_ms - fact.end_ms) // 1000, 4)
        out.put(fact.checksum, 32)
        return
    if isinstance(fact, Placed):
        out.signed((reference_ms - fact.issued_ms) // STAMP_STEP_MS, 9)
        return
    if isinstance(fact, Hole):
        write_span(out, *_span_of(fact), reference_ms)
        return
    write_span(out, fact[1], fact[2], reference_ms)  # type: ignore[arg-type, misc]
    if isinstance(fact, Bounded):
        write_band(out, fact.band)
    elif isinstance(fact, _OF_A_PLAN):
        out.put(fact.checksum, 32)


def _read_heading(source: BitReader, kind: type, reference_ms: int) -> tuple:
    if kind is Packed:
        return reference_ms - _read_seconds_ms(source, 4), source.take(32)
    if kind is Placed:
        return (reference_ms - STAMP_STEP_MS * source.within(9, -MOST_SECONDS, MOST_SECONDS),)
    may_run_back = kind in (Confirm, Hole)  # a band may come just after its first round ends
    span = read_span(source, reference_ms, may_run_back)
    if kind in _OF_A_PLAN:
        return *span, source.take(32)
    return (*span, read_band(source)) if kind is Bounded else span


def _write_body(out: BitWriter, fact: Fact) -> None:
    match fact:
        case Logged():
            out.put(*fact.series)
        case Hole():
            out.flag(fact.rebooted)
        case Doubt():
            out.golomb(fact.bound_ms // 1000, 2)
        case Packed():
            out.blob(fact.data)
            out.flag(fact.is_copy)
        case Digested():
            out.blob(fact.data)
        case Hello():
            out.flag(fact.surveyed)
            write_heard(out, fact.heard)
        case Broken():
            out.golomb(fact.neighbour, NODE_ORDER)
            out.flag(fact.pinged)
        case Degraded():
            out.golomb(fact.neighbour, NODE_ORDER)
            out.put(fact.quality - 1, 4)
        case Battery():
            out.golomb(min(fact.level_mj // BATTERY_STEP_MJ, MOST_BATTERY_STEPS), 24)
        case Present():
            if fact.zone or not fact.sources:  # an empty set says that a zone follows
                write_runs(out, 0, MAX_NODE_ID + 1)
                out.put(fact.zone, ZONE_BITS)
            write_runs(out, fact.sources, MAX_NODE_ID + 1)
        case Status():
            out.golomb(len(fact.values or ()), 1)
            for value in fact.values or ():
                out.signed(value, 8)
        case Subtotal():
            _write_fragment(out, fact)
            out.golomb(len(fact.row), 1)
            for value in fact.row:
                out.signed(value, 8)
        case Subtotals():
            _write_fragment(out, fact)
            out.blob(fact.data)


def _write_fragment(out: BitWriter, fact: Subtotal | Subtotals) -> None:
    if fact.lapses:
        out.golomb(_HAS_LAPSES, 3)
        write_lapses(out, fact.lapses, fact.end_ms)
    out.golomb(fact.fragment, 3)


def _read_fragment(source: BitReader, end_ms: int) -> tuple[int, Lapses]:
    if (number := source.golomb(3)) != _HAS_LAPSES:
        return number, ()
    lapses = read_lapses(source, end_ms)
    return source.golomb(3), lapses


def _read_body(source: BitReader, kind: type, node: int, heading: tuple, shape: Shape) -> Fact:
    body: tuple = ()
    if kind is Logged:
        body = (series.read(source, heading[1] - heading[0], shape),)
    elif kind is Hole:
        start_ms, end_ms = heading
        body = source.flag(), start_ms > end_ms
        if body == (False, True):
            raise Malformed("a span ends before it starts")
        heading = min(start_ms, 2 * end_ms - start_ms), end_ms
    elif kind is Doubt:
        body = (1000 * source.count(2, MOST_SECONDS),)
    elif kind is Packed:
        body = source.blob(), source.flag()
    elif kind is Digested:
        body = (source.blob(),)
    elif kind is Hello:
        body = source.flag(), read_heard(source)
    elif kind is Broken:
        body = read_node(source), source.flag()
    elif kind is Degraded:
        body = read_node(source), source.take(4) + 1
    elif kind is Battery:
        body = (source.count(24, MOST_BATTERY_STEPS) * BATTERY_STEP_MJ,)
    elif kind is Present:
        zone = 0 if (sources := read_runs(source, MAX_NODE_ID + 1)) else source.take(ZONE_BITS)
        body = sources or read_runs(source, MAX_NODE_ID + 1), zone
    elif kind is Status:
        columns = source.count(1, MAX_COLUMNS)
        body = (tuple(source.within(8, VALUE_MIN, VALUE_MAX) for _ in range(columns)) or None,)
    elif kind is Subtotal:
        number, lapses = _read_fragment(source, heading[1])
        body = number, tuple(source.signed(8) for _ in range(source.count(1, MOST_FACTS))), lapses
    elif kind is Subtotals:
        number, lapses = _read_fragment(source, heading[1])
        body = number, source.blob(), lapses
    return kind(node, *heading, *body)
