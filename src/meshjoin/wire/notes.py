"""The bits of the facts that are not claims.

Notes come singly on a good day, and by the hundred after a fault, when the air is shortest. So those of
one kind and span share a heading, name their nodes by the steps between them, and spell out a band once.
"""

from meshjoin.wire import series as series_code
from meshjoin.wire.band import Band, read_band, write_band
from meshjoin.wire.bits import BitReader, BitWriter
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.messages import Alive, Battery, Bounded, Broken, Hello, Hole, Installed, Logged, Note

BATTERY_STEP_MJ = 16
LONE_NAME_ORDER = 9
_KINDS = (Logged, Bounded, Hole, Hello, Broken, Battery, Installed, Alive)
_SPANNED = (Logged, Bounded, Hole)


def heading(note: Note) -> tuple[int, ...]:
    """Notes are cheapest beside others with the same."""
    kind = _KINDS.index(type(note))
    return (kind, note.start_ms, note.end_ms) if isinstance(note, _SPANNED) else (kind,)


def write_notes(out: BitWriter, notes: list[Note], tick: int, cadence: Cadence) -> None:
    """Spans are counted back from the end of `tick`. Repeats, which detours make, are left out."""
    groups: dict[tuple[int, ...], dict[Note, None]] = {}
    for note in notes:
        groups.setdefault(heading(note), {})[note] = None
    out.golomb(len(groups))
    for (kind, *span), group in groups.items():
        out.put(kind, 3)
        if span:
            _write_length(out, (tick + 1) * cadence.tick_ms - span[1], cadence)
            _write_length(out, span[1] - span[0], cadence)
        out.golomb(len(group) - 1)
        who, order = 0, _step_order(len(group))
        bands: list[Band] = []
        for note in sorted(group):
            out.golomb(note[0] - who, order)
            _write_body(out, note, bands)
            who = note[0]


def read_notes(source: BitReader, tick: int, cadence: Cadence) -> list[Note]:
    notes: list[Note] = []
    for _ in range(source.golomb()):
        kind, start_ms, end_ms = _KINDS[source.take(3)], 0, 0
        if kind in _SPANNED:
            end_ms = (tick + 1) * cadence.tick_ms - _read_length(source, cadence)
            start_ms = end_ms - _read_length(source, cadence)
        who, count = 0, source.golomb() + 1
        bands: list[Band] = []
        for _ in range(count):
            who += source.golomb(_step_order(count))
            if kind is Logged:
                notes.append(
                    Logged(who, start_ms, end_ms, series_code.read(source, end_ms - start_ms, cadence))
                )
            elif kind is Bounded:
                notes.append(Bounded(who, start_ms, end_ms, _read_shared_band(source, bands)))
            else:
                notes.append(Hole(who, start_ms, end_ms) if kind is Hole else _read_status(source, kind, who))
    return notes


def _step_order(count: int) -> int:
    return max(0, LONE_NAME_ORDER + 1 - count.bit_length() - (count > 3))


def _write_body(out: BitWriter, note: Note, bands: list[Band]) -> None:
    match note:
        case Logged():
            out.put(*note.series)
        case Bounded() if note.band in bands:
            out.flag(True)
            out.golomb(bands.index(note.band))
        case Bounded():
            out.flag(False)
            write_band(out, note.band)
            bands.append(note.band)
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


def _read_shared_band(source: BitReader, bands: list[Band]) -> Band:
    if source.flag():
        return bands[source.count(0, len(bands) - 1)]
    bands.append(read_band(source))
    return bands[-1]


def _read_status(source: BitReader, kind: type, who: int) -> Note:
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
    return Installed(who, source.golomb(3)) if kind is Installed else Alive(who)


def _write_length(out: BitWriter, length_ms: int, cadence: Cadence) -> None:
    ticks, rest_ms = divmod(length_ms, cadence.tick_ms)
    out.signed(ticks, 2)
    if out.flag(rest_ms):
        out.put(rest_ms, 15)


def _read_length(source: BitReader, cadence: Cadence) -> int:
    return source.signed(2) * cadence.tick_ms + (source.take(15) if source.flag() else 0)
