"""The bits of a bundle of facts. docs/wire.md has the layout.

Claims are most of the traffic. Slots follow the tree, so the sources under one relay form a few
runs, and "these 40 gauges are all within their bands" takes about three bytes.
"""

from collections.abc import Iterator

from meshjoin.deployment import MAX_NODE_ID
from meshjoin.wire import series as series_code
from meshjoin.wire.band import read_band, write_band
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.cadence import Cadence, unwrap
from meshjoin.wire.messages import (
    Alive,
    Battery,
    Bounded,
    Broken,
    Bundle,
    Claim,
    Fact,
    Hello,
    Hole,
    Installed,
    Lane,
    Leg,
    Logged,
    Note,
    Topic,
)

TICK_BITS = 5
BATTERY_STEP_MJ = 16
_NOTES = (Logged, Bounded, Hole, Hello, Broken, Battery, Installed, Alive)
_WAVES = (Lane.ROUND, Lane.SITE)
_CARRIES_MARKS = (Leg.ALONG, Leg.MARKED)


def write_bundle(out: BitWriter, bundle: Bundle, now_ms: int, cadence: Cadence) -> None:
    out.flag(bundle.last)
    out.golomb(bundle.height, 2)
    if bundle.lane == Lane.DETOUR:
        out.golomb(bundle.climbs)
    sections: dict[Topic, dict[int, Claim]] = {bundle.topic: {}} if bundle.topic else {}
    notes: dict[tuple[type, Note], None] = {}  # without repeats, which detours make
    for fact in bundle.facts:
        if isinstance(fact, Claim):
            sections.setdefault(fact.topic, {})[fact.slot] = fact
        else:
            notes[type(fact), fact] = None
    if bundle.lane in _WAVES:
        assert bundle.topic
        _write_section(out, bundle.topic, sections.pop(bundle.topic), cadence)
    if out.flag(sections or notes):
        out.golomb(len(sections))
        for topic, claims in sections.items():
            _write_section(out, topic, claims, cadence)
        out.golomb(len(notes))
        tick = now_ms // cadence.tick_ms
        out.put(tick % (1 << TICK_BITS), TICK_BITS)
        for _, note in notes:
            _write_note(out, note, tick, cadence)


def read_bundle(source: BitReader, lane: Lane, now_ms: int, cadence: Cadence) -> Bundle:
    last, height = source.flag(), source.golomb(2)
    climbs = source.golomb() if lane == Lane.DETOUR else 0
    facts: list[Fact] = []
    topic = _read_section(source, facts, now_ms, cadence) if lane in _WAVES else None
    if source.flag():
        for _ in range(source.golomb()):
            _read_section(source, facts, now_ms, cadence)
        count, tick = source.golomb(), _read_tick(source, now_ms, cadence)
        facts += [_read_note(source, tick, cadence) for _ in range(count)]
    return Bundle(lane, facts, topic, last, height, climbs)


def fact_bits(fact: Fact) -> int:
    """About how much room a fact takes, in a bundle or in a node's memory. It errs on the high side."""
    if isinstance(fact, Claim):
        return 16 + fact.marks.bit_length() + (fact.series.length if fact.series else 0)
    if isinstance(fact, Logged):
        return 96 + fact.series.length
    if isinstance(fact, Bounded):
        return 96 + 32 * len(fact.band)
    return 96 + (20 * len(fact.neighbours) if isinstance(fact, Hello) else 0)


def _read_tick(source: BitReader, now_ms: int, cadence: Cadence) -> int:
    # One tick of room for a sender whose clock is a little ahead.
    return unwrap(source.take(TICK_BITS), TICK_BITS, now_ms // cadence.tick_ms + 1)


def _write_section(out: BitWriter, topic: Topic, by_slot: dict[int, Claim], cadence: Cadence) -> None:
    out.put(topic.end_ms // cadence.tick_ms % (1 << TICK_BITS), TICK_BITS)
    out.put(topic.round_ms // cadence.tick_ms - 1, 2)
    if out.flag(topic.cell):
        out.golomb(topic.cell - 1, 3)
        out.put(topic.side << 2 | topic.leg, 3)
    slots = sorted(by_slot)
    _write_slots(out, slots)
    claims = [by_slot[slot] for slot in slots]
    for claim in _write_subset(out, claims, [claim.series is not None for claim in claims]):
        assert claim.series
        out.put(*claim.series)
    if topic.leg in _CARRIES_MARKS:
        for claim in _write_subset(out, claims, [claim.marks != 0 for claim in claims]):
            out.golomb(claim.marks.bit_length() - 1, 2)
            out.put(claim.marks, claim.marks.bit_length())
    elif not topic.cell:
        for claim in _write_subset(out, claims, [claim.confirms is not None for claim in claims]):
            out.put(claim.confirms or 0, 3)


def _read_section(source: BitReader, into: list[Fact], now_ms: int, cadence: Cadence) -> Topic:
    topic = Topic(
        _read_tick(source, now_ms, cadence) * cadence.tick_ms, (source.take(2) + 1) * cadence.tick_ms
    )
    if source.flag():
        topic = topic._replace(cell=source.golomb(3) + 1, side=source.take(1), leg=Leg(source.take(2)))
    slots = _read_slots(source)
    if len(into) + len(slots) > MAX_NODE_ID:
        raise Malformed("more claims than a mesh has nodes")
    series = {i: series_code.read(source, topic.round_ms, cadence) for i in _read_subset(source, len(slots))}
    marks, confirms = {}, {}
    if topic.leg in _CARRIES_MARKS:
        marks = {i: source.take(source.golomb(2) + 1) for i in _read_subset(source, len(slots))}
    elif not topic.cell:
        confirms = {i: source.take(3) for i in _read_subset(source, len(slots))}
    into += [
        Claim(topic, slot, series.get(i), confirms.get(i), marks.get(i, 0)) for i, slot in enumerate(slots)
    ]
    return topic


def _write_slots(out: BitWriter, slots: list[int]) -> None:
    runs: list[list[int]] = []
    for slot in slots:
        if runs and runs[-1][1] == slot:
            runs[-1][1] += 1
        else:
            runs.append([slot, slot + 1])
    out.golomb(len(runs), 1)
    previous_end = None
    for start, end in runs:
        out.golomb(start, 8) if previous_end is None else out.golomb(start - previous_end - 1, 1)
        out.golomb(end - start - 1)
        previous_end = end


def _read_slots(source: BitReader) -> list[int]:
    slots: list[int] = []
    for _ in range(source.golomb(1)):
        start = slots[-1] + 2 + source.golomb(1) if slots else source.golomb(8)
        end = start + source.golomb() + 1
        if end > MAX_NODE_ID + 1:
            raise Malformed("no such slot")
        slots += range(start, end)
    return slots


def _write_subset(out: BitWriter, claims: list[Claim], chosen: list[bool]) -> Iterator[Claim]:
    """Names each chosen claim by its position, then yields it so that the caller writes its part."""
    count = sum(chosen)
    if not out.flag(count):
        return
    if out.flag(count == len(claims)):
        yield from claims
        return
    out.golomb(count - 1, 1)
    previous = -1
    for position, claim in enumerate(claims):
        if chosen[position]:
            out.golomb(position - previous - 1)
            previous = position
            yield claim


def _read_subset(source: BitReader, size: int) -> Iterator[int]:
    if not source.flag():
        return
    if source.flag():
        yield from range(size)
        return
    position = -1
    for _ in range(source.count(1, size) + 1):
        position += source.golomb() + 1
        yield position


def _write_note(out: BitWriter, note: Note, tick: int, cadence: Cadence) -> None:
    out.put(_NOTES.index(type(note)), 3)
    out.golomb(note[0], 9)
    match note:
        case Logged() | Bounded() | Hole():
            _write_length(out, (tick + 1) * cadence.tick_ms - note.end_ms, cadence)
            _write_length(out, note.end_ms - note.start_ms, cadence)
            if isinstance(note, Logged):
                out.put(*note.series)
            elif isinstance(note, Bounded):
                write_band(out, note.band)
        case Hello():
            out.put(note.placed << 1 | note.surveyed, 2)
            out.golomb(len(note.neighbours), 4)
            previous = 0
            for neighbour, heard in sorted(note.neighbours):
                out.golomb(neighbour - previous, 6)
                out.put(heard - 1, 4)
                previous = neighbour
        case Broken():
            out.golomb(note.neighbour, 9)
            out.flag(note.downward)
        case Battery():
            out.golomb(note.level_mj // BATTERY_STEP_MJ, 20)
        case Installed():
            out.golomb(note.version, 3)


def _read_note(source: BitReader, tick: int, cadence: Cadence) -> Note:
    kind, who = _NOTES[source.take(3)], source.golomb(9)
    if kind is Alive:
        return Alive(who)
    if kind is Hello:
        placed, surveyed, neighbour, neighbours = source.flag(), source.flag(), 0, []
        for _ in range(source.golomb(4)):
            neighbour += source.golomb(6)
            neighbours.append((neighbour, source.take(4) + 1))
        return Hello(who, placed, surveyed, tuple(neighbours))
    if kind is Broken:
        return Broken(who, source.golomb(9), source.flag())
    if kind is Battery:
        return Battery(who, source.golomb(20) * BATTERY_STEP_MJ)
    if kind is Installed:
        return Installed(who, source.golomb(3))
    end_ms = (tick + 1) * cadence.tick_ms - _read_length(source, cadence)
    start_ms = end_ms - _read_length(source, cadence)
    if kind is Logged:
        return Logged(who, start_ms, end_ms, series_code.read(source, end_ms - start_ms, cadence))
    return (
        Bounded(who, start_ms, end_ms, read_band(source)) if kind is Bounded else Hole(who, start_ms, end_ms)
    )


def _write_length(out: BitWriter, length_ms: int, cadence: Cadence) -> None:
    ticks, rest_ms = divmod(length_ms, cadence.tick_ms)
    out.signed(ticks, 2)
    if out.flag(rest_ms):
        out.put(rest_ms, 15)


def _read_length(source: BitReader, cadence: Cadence) -> int:
    return source.signed(2) * cadence.tick_ms + (source.take(15) if source.flag() else 0)
