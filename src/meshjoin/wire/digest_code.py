"""The range code of a batch's digests, and of the results of windows that are not due in every round.

Both ends can tell which of the covered sources still await a partner, so no set is sent: only whether each of
those has a digest. That may be what the rest of the batch suggests. If not, it is coded against the same
source's in the window before, if the link has carried it, or else against its neighbour's. The odds are
learnt afresh in each batch, so all that two ends must agree on is that earlier section, and a link has only
one for any window. A slice is coded as a part of its window's digest, where the batch has that.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple, Protocol

from meshjoin.digest import SUM, Digest, Form, Row
from meshjoin.wire.bag_code import code_changes, readings_in
from meshjoin.wire.bell import ONE
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.learner import Learner
from meshjoin.wire.model import Readings
from meshjoin.wire.rangecode import Coder, Decoder, Encoder
from meshjoin.wire.sections import HOLES, MATCHED, RESULTS, SLICES, Section, Sections, sections_bytes

MOST_ROWS = 1_024
REMEMBERED_ROUNDS = 3  # a section is kept for the next window's, if that is due within so many
_KEPT_SHARE = 3  # of a link's model, one part in so many may be kept besides
_FIRST_SPREAD, _NEIGHBOURS_SPREAD, _OWN_SPREAD = 400 * ONE, 16 * ONE, 2 * ONE
_HAS_ANY, _RESTS, _IS_THERE, _IS_GUESSED, _FIELD, _LENGTH, _STEP, _COUNT, _IN_SLICE = range(9)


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

    def candidates(self, number: int, part: int, covered: int, long_holed: int = 0) -> list[int]:
        """The sources that may stand in such a section."""

    def long_holed(self, number: int, holes: Mapping[int, Digest]) -> int:
        """The sources whose partners' digests are held all the way, for these holes."""

    def sliced(self, number: int, covered: int, matched: Iterable[int]) -> set[int]:
        """The sources whose slices a batch has, unless they are empty."""

    def overlaps(self, number: int) -> bool:
        """Whether that fragment's windows do."""

    def digest_of(self, section: Section, source: int, readings: Readings) -> Digest:
        """If these were all its readings."""


class Known(NamedTuple):
    """What both ends have of a batch before its sections, and of the batches before it."""

    end_ms: int
    covered: int
    tuples: Mapping[int, Readings]
    kept: Sections


def write_digests(out: BitWriter, sections: Sections, layout: DigestLayout, known: Known) -> None:
    if layout.sections(known.end_ms) and out.flag(sections):
        _Code(encoder := Encoder(), layout, known).sections(sections)
        encoder.close(out)


def read_digests(source: BitReader, layout: DigestLayout, known: Known) -> Sections:
    """Raises Malformed, or OutOfStep."""
    if not (layout.sections(known.end_ms) and source.flag()):
        return {}
    sections = _Code(decoder := Decoder(source), layout, known).sections({})
    decoder.close()
    return sections


def to_keep(sections: Sections, end_ms: int, layout: DigestLayout) -> Sections:
    """Of those that a link has carried up to that round, the ones that later windows' are coded against."""
    keeping: Sections = {}
    room_bytes = layout.model_bytes // _KEPT_SHARE
    for rounds in range(1, REMEMBERED_ROUNDS + 1) if sections else ():
        for (number, start_ms, part), _, advance_ms in layout.sections(end_ms + rounds * layout.round_ms):
            section = sections.get(key := (number, start_ms - advance_ms, part))
            if section and (size_bytes := sections_bytes({key: section})) <= room_bytes:
                keeping[key], room_bytes = section, room_bytes - size_bytes
    return keeping


def _kind_of(source: int, form: Form, part: int) -> tuple:
    """Digests of one kind are often the same, in whichever join."""
    return source, form.uses, form.is_counted, part >= SLICES


class _Code:
    """A decoder is given nothing, and returns what it reads."""

    def __init__(self, coder: Coder, layout: DigestLayout, known: Known) -> None:
        self._coder, self._layout, self._known = coder, layout, known
        self._odds = Learner(coder)  # of the section in hand
        self._latest: dict[tuple, Digest] = {}  # by source and form
        self._was_there: dict[tuple[int, int], bool] = {}  # by source and part
        self._share = 1, 2  # the readings in the latest slice, and in its window

    def sections(self, given: Sections) -> Sections:
        coded: Sections = {}
        layout, (end_ms, covered, _, kept), odds = self._layout, self._known, Learner(self._coder)
        for key, form, advance_ms in layout.sections(end_ms):
            number, start_ms, part = key
            long_holed = layout.long_holed(number, coded.get((number, start_ms, HOLES), {}))
            sources, wholes = layout.candidates(number, part, covered, long_holed), {}
            if part >= SLICES:
                wholes = coded.get((number, start_ms, part - SLICES), {})
                sliced = layout.sliced(number, covered, coded.get((number, start_ms, MATCHED), ()))
                sliced -= set(layout.candidates(number, part - SLICES, covered)) - wholes.keys()
                sources = [source for source in sources if source in sliced]
            if not (sources and odds.flag((_HAS_ANY, part), key in given, -24 if part == HOLES else 4)):
                continue
            earlier = number, start_ms - advance_ms, part
            before = coded.get(earlier) or kept.get(earlier, {})
            is_recent = advance_ms <= REMEMBERED_ROUNDS * layout.round_ms
            if not (is_recent and odds.flag((_RESTS,), bool(before), 12)):
                before = {}
            elif not before:
                raise OutOfStep("the sender remembers an earlier window")
            self._odds = Learner(self._coder)
            if section := self._section(key, form, sources, given.get(key, {}), before, wholes):
                coded[key] = section
        return coded

    def _section(
        self,
        key: Section,
        form: Form,
        sources: list[int],
        given: dict[int, Digest],
        before: dict[int, Digest],
        wholes: dict[int, Digest],
    ) -> dict[int, Digest]:
        section: dict[int, Digest] = {}
        neighbours: Digest = ()
        is_there, part = True, key[2]
        kind = RESULTS if part == MATCHED else part  # a source that has a flag has a match
        for source in sources:
            digest, own = given.get(source, ()), before.get(source, ())
            hint, other = bool(own) if before else is_there, self._was_there.get((source, kind))
            trust = (1 if other is None else 2 if other == hint else 0) * (12 if before else 1) + bool(before)
            if whole := wholes.get(source, ()):
                is_there = self._odds.flag((_IN_SLICE,), bool(digest), 8)
            else:
                is_there = self._odds.flag((_IS_THERE, hint, other), bool(digest), trust if hint else -trust)
            self._was_there[source, kind] = is_there
            if not is_there:
                continue
            if not form.width:
                digest = ((),)
            elif part == RESULTS:
                digest = (self._totals(form, digest, own or neighbours, bool(own)),)
            elif whole:
                digest = self._slice(form, digest, whole)
            else:
                like = self._latest.get(_kind_of(source, form, part), ()) * (not form.keys) or own
                digest = self._guessed(key, form, source, digest, own) or self._digest(
                    form, digest, like or neighbours, bool(like)
                )
                self._latest[_kind_of(source, form, part)] = digest
            section[source] = neighbours = digest
        return section

    def _guessed(self, key: Section, form: Form, source: int, given: Digest, own: Digest) -> Digest:
        """As in another join; as in its tuple; the window before's with its tuple; or that window's, and for
        a plain bag what has changed since. Or none."""
        fresh: Digest = ()
        if key[2] < HOLES and (readings := self._known.tuples.get(source)):
            fresh = self._layout.digest_of(key, source, readings)
        own = own if key[2] >= HOLES or self._layout.overlaps(key[0]) else ()
        grown = own if form.keys or not (own and fresh) else form.added_up(own + fresh)
        guesses = [self._latest.get(_kind_of(source, form, key[2]), ()), fresh, grown]
        if is_bag := bool(own) and key[2] < HOLES and len(form.keys) == 1 and not form.folded:
            del guesses[1:]
        for position, guess in enumerate(guesses):
            context = _IS_GUESSED, position, guess in guesses[position + 1 :]
            if guess and guess not in guesses[:position] and self._odds.flag(context, given == guess, 2):
                return guess
        if not is_bag:
            return ()
        like = form.added_up(own + fresh)
        bag = code_changes(self._odds, form, given, like, readings_in(like) - readings_in(own))
        if len(bag) > MOST_ROWS:
            raise Malformed("a digest of too many rows")
        return bag

    def _slice(self, form: Form, given: Digest, whole: Digest) -> Digest:
        """Each of its rows has the keys of one of the whole's, and a share of that one's readings."""
        keys, odds, rows, is_there = len(form.keys), self._odds, list[Row](), True
        if odds.flag((_IN_SLICE, _IS_GUESSED), given == whole, 0):
            return whole
        by_keys, (taken, of) = {row[:keys]: row for row in given}, self._share
        for of_whole in whole:
            row, count = by_keys.get(of_whole[:keys], of_whole), of_whole[keys] if form.is_counted else 1
            context = _IN_SLICE, is_there, min(count, 3)
            if keys and not (is_there := odds.flag(context, of_whole[:keys] in by_keys, count - 1)):
                continue
            share, fields = 1, list(of_whole[:keys])
            if count > 1:
                share = odds.near((_IN_SLICE, _COUNT, count > 3), ONE, max(count * taken // of, 1), row[keys])
                self._share = self._share if keys else (share, count)
            if not 0 < share <= count:
                raise Malformed("a slice of no readings, or of more than its window's")
            fields += [share] * form.is_counted
            for at, (_, fold) in enumerate(form.folded, len(fields)):
                mean, times = (of_whole[at] * share // count, share) if fold == SUM else (of_whole[at], 1)
                fields.append(odds.near((_IN_SLICE, _FIELD, at), _OWN_SPREAD * times, mean, row[at]))
            rows.append(tuple(fields))
        if not rows:
            raise Malformed("a slice of no rows")
        return tuple(rows)

    def _digest(self, form: Form, given: Digest, like: Digest, is_own: bool) -> Digest:
        spread = _OWN_SPREAD if is_own else _NEIGHBOURS_SPREAD if like else _FIRST_SPREAD
        length = self._odds.near((_LENGTH, spread), 4 * ONE, len(like), len(given)) if form.keys else 1
        if not 0 < length <= MOST_ROWS:
            raise Malformed("a digest of no rows, or too many")
        rows: list[Row] = []
        nothing = (0,) * form.width
        for position in range(length):
            row = given[position] if given else nothing
            if rows:
                rows.append(self._row(form, row, rows[-1], 0, min(position, length - 1 - position, 2)))
            else:
                rows.append(self._row(form, row, like[0] if like else nothing, spread, 0))
        return tuple(rows)

    def _row(self, form: Form, given: Row, like: Row, spread: int, depth: int) -> Row:
        """`spread` is 0 if `like` is the row before. A bag is sparse at its ends: `depth` says how far in."""
        keys, row, odds = len(form.keys), list[int](), self._odds
        for at, value in enumerate(given):
            if at == 0 and not spread:
                least = like[0] + (keys == 1)
                value = least + odds.small((_STEP, depth > 1), value - least)
            elif at == keys and keys and form.is_counted:
                value = 1 + odds.small((_COUNT, depth), value - 1)
            elif at == keys and form.is_counted:
                if (
                    value := odds.near((_FIELD, spread), ONE // 4 if like[at] else 8 * ONE, like[at], value)
                ) < 1:
                    raise Malformed("a row of no readings")
            elif form.is_counted and at > keys and form.folded[at - keys - 1][1] == SUM:
                mean, first = like[at] * row[keys] // max(like[keys], 1), (spread or _OWN_SPREAD) * row[keys]
                value = odds.near((_FIELD, at, spread), first, mean, value)
            else:
                value = odds.near((_FIELD, at, spread), spread or _NEIGHBOURS_SPREAD, like[at], value)
            row.append(value)
        return tuple(row)

    def _totals(self, form: Form, given: Digest, before: Digest, is_own: bool) -> Row:
        """A sum is expected to grow with the count, and a neighbour's least or greatest with the mean."""
        nothing, row = (0,) * form.width, list[int]()
        like, times, over = before[0] if before else nothing, 1, 1
        for at, value in enumerate(given[0] if given else nothing):
            is_sum = at > 0 and form.folded[at - 1][1] == SUM
            mean = like[at] * row[0] // (like[0] or 1) if is_sum else like[at] * times // over
            row.append(self._odds.scaled((_FIELD, at, is_own), mean, value))
            if is_sum and not is_own and like[at] * row[0]:
                times, over = row[at] * like[0], like[at] * row[0]
        return tuple(row)
