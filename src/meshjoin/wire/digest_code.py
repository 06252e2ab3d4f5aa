"""The range code of a batch's digests.

Both ends can tell which of the covered sources still await a partner, so no set is sent: only whether each of
those has a digest. That is coded against the same source's in the window before, if the link has carried it,
and otherwise against its neighbour's. The odds are learnt afresh in each batch, so all that two ends must
agree on is that earlier section, and a link has only one for any window.
"""

from typing import NamedTuple, Protocol

from meshjoin.wire.bell import ONE, code_near
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.digest import HOLES, SUM, Digest, Form, Row, Section, Sections, sections_bytes
from meshjoin.wire.rangecode import CERTAIN, LONGEST_NUMBER_BITS, Coder, Decoder, Encoder

MOST_ROWS = 1_024
REMEMBERED_ROUNDS = 4  # a section is kept for the next window's, if that is due within so many
_KEPT_SHARE = 3  # of a link's model, one part in so many may be kept besides
_FIRST_SPREAD, _NEIGHBOURS_SPREAD, _OWN_SPREAD = 400 * ONE, 16 * ONE, 3 * ONE
_SPREAD_MEMORY = 12
_HAS_ANY, _RESTS, _IS_THERE, _IS_SHARED, _IS_SAME, _FIELD, _LENGTH, _STEP, _COUNT = range(9)


class OutOfStep(Malformed):
    """A batch was sent both relative and in full, and the two ends have gone on from different ones."""


class Due(NamedTuple):
    section: Section
    form: Form
    advance_ms: int


class DigestLayout(Protocol):
    round_ms: int
    model_bytes: int  # the most that a link's model may take

    def sections(self, end_ms: int) -> list[Due]:
        """Those that a batch of that round may have, each fragment's in the order of their windows."""

    def candidates(self, number: int, part: int, covered: int) -> list[int]:
        """The sources that may stand in such a section."""


def write_digests(
    out: BitWriter, sections: Sections, covered: int, end_ms: int, layout: DigestLayout, kept: Sections
) -> None:
    if layout.sections(end_ms) and out.flag(sections):
        _Code(encoder := Encoder(), layout, covered).sections(end_ms, sections, kept)
        encoder.close(out)


def read_digests(
    source: BitReader, covered: int, end_ms: int, layout: DigestLayout, kept: Sections
) -> Sections:
    """Raises Malformed, or OutOfStep."""
    if not (layout.sections(end_ms) and source.flag()):
        return {}
    sections = _Code(decoder := Decoder(source), layout, covered).sections(end_ms, {}, kept)
    decoder.close()
    return sections


def to_keep(sections: Sections, end_ms: int, layout: DigestLayout, kept: Sections) -> Sections:
    """Of those that a link has carried up to that round, the ones that later windows' will be coded against."""
    keeping: Sections = {}
    if not (known := kept | sections):
        return keeping
    room_bytes = layout.model_bytes // _KEPT_SHARE
    for rounds in range(1, REMEMBERED_ROUNDS + 1):
        for (number, start_ms, part), _, advance_ms in layout.sections(end_ms + rounds * layout.round_ms):
            if section := known.get(key := (number, start_ms - advance_ms, part)):
                room_bytes -= sections_bytes({key: section})
                if room_bytes >= 0:
                    keeping[key] = section
    return keeping


class _Code:
    """A decoder is given nothing, and returns what it reads."""

    def __init__(self, coder: Coder, layout: DigestLayout, covered: int) -> None:
        self._coder, self._layout, self._covered = coder, layout, covered
        self._counts: dict[tuple, list[int]] = {}
        self._spreads: dict[tuple, tuple[int, int]] = {}
        self._latest: dict[tuple, Digest] = {}  # by source and form
        self._kind: tuple = ()  # of the section in hand

    def sections(self, end_ms: int, given: Sections, kept: Sections) -> Sections:
        coded: Sections = {}
        for key, form, advance_ms in self._layout.sections(end_ms):
            number, start_ms, part = key
            sources, self._kind = self._layout.candidates(number, part, self._covered), ()
            if not (sources and self._flag((_HAS_ANY, part == HOLES), key in given)):
                continue
            earlier = number, start_ms - advance_ms, part
            before = coded.get(earlier) or kept.get(earlier, {})
            if not self._flag((_RESTS,), bool(before)):
                before = {}
            elif not before:
                raise OutOfStep("the sender remembers an earlier window")
            self._kind = number, part
            if section := self._section(form, sources, given.get(key, {}), before):
                coded[key] = section
        return coded

    def _section(
        self, form: Form, sources: list[int], given: dict[int, Digest], before: dict[int, Digest]
    ) -> dict[int, Digest]:
        section: dict[int, Digest] = {}
        neighbours: Digest = ()
        is_there = True
        for source in sources:
            digest, own = given.get(source, ()), before.get(source, ())
            is_there = self._flag((_IS_THERE, bool(before), bool(own) if before else is_there), bool(digest))
            if not is_there:
                continue
            shared = self._latest.get(alike := (source, form.uses, form.is_counted), ())
            if not form.width:
                digest = ((),)
            elif shared and self._flag((_IS_SHARED,), digest == shared):
                digest = shared
            elif own and self._flag((_IS_SAME,), digest == own):
                digest = own
            else:
                digest = self._digest(form, digest, own or neighbours, bool(own))
            section[source] = self._latest[alike] = neighbours = digest
        return section

    def _digest(self, form: Form, given: Digest, like: Digest, is_own: bool) -> Digest:
        spread = _OWN_SPREAD if is_own else _NEIGHBOURS_SPREAD if like else _FIRST_SPREAD
        length = self._near((_LENGTH,), _OWN_SPREAD, len(like), len(given)) if form.keys else 1
        if not 0 < length <= MOST_ROWS:
            raise Malformed("a digest of no rows, or too many")
        rows: list[Row] = []
        nothing = (0,) * form.width
        for place in range(length):
            row = given[place] if given else nothing
            if rows:
                rows.append(self._row(form, row, rows[-1], 0, min(place, length - 1 - place, 3)))
            else:
                rows.append(self._row(form, row, like[0] if like else nothing, spread, 0))
        return tuple(rows)

    def _row(self, form: Form, given: Row, like: Row, spread: int, depth: int) -> Row:
        """`spread` is 0 if `like` is the row before. A bag is sparse at its ends, so `depth` says how far in."""
        keys, row = len(form.keys), list[int]()
        for at, value in enumerate(given):
            if at == 0 and not spread:
                value = like[0] + self._number((_STEP, depth), value - like[0] - (keys == 1)) + (keys == 1)
            elif at == keys and keys and form.is_counted:
                value = 1 + self._number((_COUNT, depth), value - 1)
            elif at == keys and form.is_counted:
                if (value := self._near((_COUNT,), ONE, like[at], value)) < 1:
                    raise Malformed("a row of no readings")
            elif form.is_counted and at > keys and form.folded[at - keys - 1][1] == SUM:
                mean, first = like[at] * row[keys] // max(like[keys], 1), (spread or _OWN_SPREAD) * row[keys]
                value = self._near((_FIELD, at, spread), first, mean, value)
            else:
                value = self._near((_FIELD, at, spread), spread or _NEIGHBOURS_SPREAD, like[at], value)
            row.append(value)
        return tuple(row)

    def _flag(self, context: tuple, value: bool) -> bool:
        """By the Krichevsky-Trofimov estimate."""
        counts = self._counts.setdefault(self._kind + context, [1, 1])
        chance = min(max(CERTAIN * counts[0] // (counts[0] + counts[1]), 1), CERTAIN - 1)
        symbol = self._coder.symbol((0, chance, CERTAIN), value)
        counts[symbol] += 2
        return bool(symbol)

    def _number(self, context: tuple, value: int) -> int:
        """An Elias gamma code, whose lengths are learnt."""
        width = 0
        while self._flag((*context, width), value + 1 >= 2 << width):
            if (width := width + 1) > LONGEST_NUMBER_BITS:
                raise Malformed("number too large")
        return (1 << width) - 1 + self._coder.uniform(1 << width, value + 1 - (1 << width))

    def _near(self, context: tuple, first_spread: int, mean: int, value: int) -> int:
        spread, seen = self._spreads.get(key := self._kind + context, (first_spread, 1))
        value = code_near(self._coder, mean * ONE, spread, value)
        error, seen = min(abs(value - mean) * ONE, 8 * spread + 2 * ONE), min(seen + 1, _SPREAD_MEMORY)
        self._spreads[key] = max(spread + (error - spread) // seen, 1), seen
        return value
