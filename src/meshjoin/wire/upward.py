"""The bits of a bundle of facts. docs/wire.md has the layout.

Claims are most of the traffic. Slots follow the tree, so the sources under one relay form a few
runs, and "these 40 gauges are all within their bands" takes about three bytes.
"""

from collections.abc import Iterable, Iterator

from meshjoin.deployment import MAX_NODE_ID
from meshjoin.wire import series as series_code
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.cadence import Cadence, unwrap
from meshjoin.wire.messages import Alive, Bounded, Bundle, Claim, Fact, Hello, Lane, Leg, Logged, Note, Topic
from meshjoin.wire.notes import read_notes, write_notes
from meshjoin.wire.roster import Recall, Roster, read_roster, write_roster
from meshjoin.wire.slots import read_runs, runs_of, slots_in, write_runs

TICK_BITS = 5
_WAVES = (Lane.ROUND, Lane.SITE)
_CARRIES_MARKS = (Leg.ALONG, Leg.MARKED)


def write_bundle(
    out: BitWriter, bundle: Bundle, now_ms: int, cadence: Cadence, recall: Recall | None
) -> None:
    out.flag(bundle.last)
    out.golomb(bundle.height, 2)
    if bundle.lane == Lane.DETOUR:
        out.golomb(bundle.climbs)
    if bundle.lane == Lane.ROUND:
        out.flag(bundle.promises)
    sections: dict[Topic, dict[int, Claim]] = {bundle.topic: {}} if bundle.topic else {}
    notes: list[Note] = []
    for fact in bundle.facts:
        if isinstance(fact, Claim):
            sections.setdefault(fact.topic, {})[fact.slot] = fact
        else:
            notes.append(fact)
    if bundle.lane in _WAVES:
        assert bundle.topic
        before = recall(bundle.topic) if recall and bundle.lane == Lane.ROUND else None
        _write_section(out, bundle.topic, sections.pop(bundle.topic), cadence, before)
    if out.flag(sections or notes):
        out.golomb(len(sections))
        for topic, claims in sections.items():
            _write_section(out, topic, claims, cadence)
        tick = now_ms // cadence.tick_ms
        out.put(tick % (1 << TICK_BITS), TICK_BITS)
        write_notes(out, notes, tick, cadence)


def read_bundle(
    source: BitReader, lane: Lane, now_ms: int, cadence: Cadence, recall: Recall | None
) -> Bundle:
    last, height = source.flag(), source.golomb(2)
    climbs = source.golomb() if lane == Lane.DETOUR else 0
    promises = lane == Lane.ROUND and source.flag()
    facts: list[Fact] = []
    topic = _read_section(source, facts, now_ms, cadence, recall) if lane in _WAVES else None
    if source.flag():
        for _ in range(source.golomb()):
            _read_section(source, facts, now_ms, cadence)
        facts += read_notes(source, _read_tick(source, now_ms, cadence), cadence)
    return Bundle(lane, facts, topic, last, height, climbs, promises)


def fact_bits(fact: Fact) -> int:
    """About how much room a fact takes, in a bundle or in a node's memory. It errs on the high side."""
    if isinstance(fact, Claim):
        head_bits = max(16, 4 + fact.slot.bit_length())
        return head_bits + fact.marks.bit_length() + (fact.series.length if fact.series else 0)
    if isinstance(fact, Logged):
        return 96 + fact.series.length
    if isinstance(fact, Bounded):
        return 96 + 32 * len(fact.band)
    if isinstance(fact, Alive):
        return 24
    return 96 + (20 * len(fact.neighbours) if isinstance(fact, Hello) else 0)


def _read_tick(source: BitReader, now_ms: int, cadence: Cadence) -> int:
    # One tick of room for a sender whose clock is a little ahead.
    return unwrap(source.take(TICK_BITS), TICK_BITS, now_ms // cadence.tick_ms + 1)


def _write_section(
    out: BitWriter, topic: Topic, by_slot: dict[int, Claim], cadence: Cadence, before: Roster | None = None
) -> None:
    out.put(topic.end_ms // cadence.tick_ms % (1 << TICK_BITS), TICK_BITS)
    out.put(topic.round_ms // cadence.tick_ms - 1, 2)
    if out.flag(topic.cell):
        out.golomb(topic.cell - 1, 3)
        out.put(topic.side << 2 | topic.leg, 3)
    slots = sorted(by_slot)
    claims = [by_slot[slot] for slot in slots]
    senders: Iterable[Claim] = (claim for claim in claims if claim.series)
    if not topic.cell and out.flag(before):
        write_roster(out, {claim.slot: claim.series is not None for claim in claims}, before or {})
    else:
        write_runs(out, runs_of(slots))
        senders = _write_subset(out, claims, [claim.series is not None for claim in claims])
    for claim in senders:
        assert claim.series
        out.put(*claim.series)
    if topic.leg in _CARRIES_MARKS:
        for claim in _write_subset(out, claims, [claim.marks != 0 for claim in claims]):
            out.golomb(claim.marks.bit_length() - 1, 2)
            out.put(claim.marks, claim.marks.bit_length())
    elif not topic.cell:
        for claim in _write_subset(out, claims, [claim.confirms is not None for claim in claims]):
            out.golomb(claim.confirms or 0, 1)


def _read_section(
    source: BitReader, into: list[Fact], now_ms: int, cadence: Cadence, recall: Recall | None = None
) -> Topic:
    topic = Topic(
        _read_tick(source, now_ms, cadence) * cadence.tick_ms, (source.take(2) + 1) * cadence.tick_ms
    )
    if source.flag():
        topic = topic._replace(cell=source.golomb(3) + 1, side=source.take(1), leg=Leg(source.take(2)))
    senders: Iterable[int]
    if not topic.cell and source.flag():
        roster = read_roster(source, recall(topic) if recall else None)
        slots, senders = list(roster), [i for i, sends in enumerate(roster.values()) if sends]
    else:
        slots = slots_in(read_runs(source))
        senders = _read_subset(source, len(slots))
    if len(into) + len(slots) > MAX_NODE_ID:
        raise Malformed("more claims than a mesh has nodes")
    series = {i: series_code.read(source, topic.round_ms, cadence) for i in senders}
    marks, confirms = {}, {}
    if topic.leg in _CARRIES_MARKS:
        marks = {i: source.take(source.golomb(2) + 1) for i in _read_subset(source, len(slots))}
    elif not topic.cell:
        confirms = {i: source.golomb(1) for i in _read_subset(source, len(slots))}
    into += [
        Claim(topic, slot, series.get(i), confirms.get(i), marks.get(i, 0)) for i, slot in enumerate(slots)
    ]
    return topic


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
