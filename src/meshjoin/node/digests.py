"""A source's own digests, read from its log, with the holes that the log has in their window.

A window of a day that hops by the minute would have each record read 1,440 times. So such a window is cut
into *slabs*, of the square root of that many hops, whose digests are kept while there is RAM for them. Only
the two ragged ends are then read at each hop.
"""

from collections.abc import Iterable, Iterator, Mapping
from itertools import pairwise
from math import isqrt
from typing import NamedTuple

from meshjoin.digest import Digest, Row
from meshjoin.net.pools import Pool
from meshjoin.node.fragments import Fragments
from meshjoin.node.log import Log
from meshjoin.wire.band import NOTHING
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.digest_code import MOST_ROWS, Due, Known, read_digests, write_digests
from meshjoin.wire.messages import Bounded, Digested
from meshjoin.wire.model import Readings
from meshjoin.wire.sections import HOLES, SLICES, SPOILT, Section, Sections, digest_bytes

LEAST_SLABBED_HOPS = 16  # in a window. Fewer are cheap to read whole
MOST_ANSWERED_ROUNDS = 32  # with a window due, in one fact
LONGEST_ANSWER_ROUNDS = 3_000
_SLABS_SHARE = 6  # of the pool, one part in so many

Spoken = tuple[int, list[tuple[int, int]], Sections]
"""Of one round: its end, the fragments and windows spoken for, and what is said."""


class Own(NamedTuple):
    """Of one fragment, over one span."""

    parts: tuple[Digest, Digest, Digest]  # on the left, on the right, and the holes
    has_readings: bool

    @property
    def size_bytes(self) -> int:
        return 4 + sum(digest_bytes(part) for part in set(self.parts) if part)


class Digests:
    def __init__(self, log: Log, pool: Pool) -> None:
        self._log, self._pool = log, pool
        self._slabs: dict[tuple[int, int], Own] = {}  # by fragment and start
        self._size_bytes = 0

    def forget(self) -> None:
        """The plan has changed."""
        self._pool.give_back(self._size_bytes)
        self._slabs, self._size_bytes = {}, 0

    def due(self, plan: Fragments, source: int, end_ms: int, now_ms: int) -> tuple[Sections, set[int]]:
        """In that round. With the starts of the windows in which it is sure to have taken no reading."""
        sections: Sections = {}
        idle = set()
        for number, start_ms in plan.rolling_windows(end_ms):
            if plan.sides(number, source):
                own, last = self._window(plan, source, number, start_ms, now_ms)
                parts = *enumerate(own.parts), *enumerate(last, SLICES)
                sections |= {(number, start_ms, at): {source: part} for at, part in parts if part}
                if not (own.has_readings or any(own.parts)):
                    idle.add(start_ms)
        return sections, idle

    def answer(
        self, plan: Fragments, source: int, span: tuple[int, int], now_ms: int, room_bytes: int
    ) -> Digested | None:
        """Of the rounds in which that span's windows end, newest first, and as many as fit.

        A round whose digests would not fit by themselves has the largest withheld: then its readings
        serve."""
        out, layout, round_ms = BitWriter(), _Alone(plan, source), plan.round_ms
        from_ms = until_ms = min(span[1] + -span[1] % round_ms, now_ms - now_ms % round_ms)
        earliest_ms = max(span[0], until_ms - LONGEST_ANSWER_ROUNDS * round_ms)
        for count, end_ms in enumerate(_due_rounds(plan, earliest_ms, until_ms)):
            if count == MOST_ANSWERED_ROUNDS:
                break
            coded = _fitted(self.due(plan, source, end_ms, now_ms)[0], layout, end_ms, room_bytes)
            if count and out.length + coded.length > 4 * room_bytes:
                break
            out.put(coded.bits, coded.length)
            from_ms = end_ms - round_ms
        else:
            from_ms = earliest_ms - earliest_ms % round_ms
        return (
            Digested(plan.nodes[source], from_ms, until_ms, plan.checksum, out.to_bytes())
            if out.length
            else None
        )

    def silences(self, plan: Fragments, source: int, answer: Digested, now_ms: int) -> Iterator[Bounded]:
        """For each run of that answer's windows with no reading in them. No digest shows a dead sensor."""
        windows = [
            (max(start_ms, 0), start_ms + plan.running[number].window_ms)
            for end_ms in _due_rounds(plan, answer.start_ms, answer.end_ms)
            for number, start_ms in plan.rolling_windows(end_ms)
            if plan.sides(number, source)
        ]
        if not windows:
            return
        shortest_ms = min(end_ms - start_ms for start_ms, end_ms in windows)
        shortest_ms = max(shortest_ms, 2 * plan.shape_of(source).period_ms)  # any less is only jitter
        for stretch in self._log.read(*_around(windows), now_ms):
            times_ms = stretch.start_ms - 1, *(ts for ts, _ in stretch.readings), stretch.end_ms
            for last_ms, next_ms in (pair for pair in pairwise(times_ms) if pair[1] - pair[0] > shortest_ms):
                if inside := [each for each in windows if last_ms < each[0] and each[1] <= next_ms]:
                    yield Bounded(answer.node, *_around(inside), NOTHING)

    def _window(
        self, plan: Fragments, source: int, number: int, start_ms: int, now_ms: int
    ) -> tuple[Own, tuple[Digest, ...]]:
        """With each side's slice, if it has one. That is read once for both, so they have the same holes."""
        end_ms, slice_ms = start_ms + plan.running[number].window_ms, plan.slice_ms(number, start_ms)
        from_ms, cut_ms = max(start_ms, 0), max(end_ms - slice_ms, 0)
        pieces = self._pieces(plan, source, number, from_ms, cut_ms, now_ms) if cut_ms else []
        pieces += [self._read(plan, source, number, cut_ms, end_ms, now_ms)] if slice_ms else []
        left, right, holes = (
            plan.forms[number][part].added_up(row for own in pieces for row in own.parts[part])
            for part in range(3)
        )
        whole = Own((left, right, _joined_up(holes)), any(own.has_readings for own in pieces))
        return whole, pieces[-1].parts[:HOLES] if slice_ms else ()

    def _pieces(
        self, plan: Fragments, source: int, number: int, start_ms: int, end_ms: int, now_ms: int
    ) -> list[Own]:
        fragment = plan.running[number]
        if (hops := fragment.window_ms // fragment.advance_ms) < LEAST_SLABBED_HOPS:
            return [self._read(plan, source, number, start_ms, end_ms, now_ms)]
        for key in [key for key in self._slabs if key[0] == number and key[1] < start_ms]:
            self._pool.give_back(size_bytes := self._slabs.pop(key).size_bytes)
            self._size_bytes -= size_bytes
        slab_ms, pieces = isqrt(hops) * fragment.advance_ms, []
        for at_ms in range(start_ms - start_ms % slab_ms, end_ms, slab_ms):
            span = max(at_ms, start_ms), min(at_ms + slab_ms, end_ms)
            is_slab = span[1] - span[0] == slab_ms
            if not (is_slab and (own := self._slabs.get((number, at_ms)))):
                own = self._read(plan, source, number, *span, now_ms)
                is_modest = self._size_bytes + own.size_bytes <= self._pool.capacity_bytes // _SLABS_SHARE
                if is_slab and is_modest and self._pool.take(own.size_bytes):
                    self._slabs[number, at_ms] = own
                    self._size_bytes += own.size_bytes
            pieces.append(own)
        return pieces

    def _read(
        self, plan: Fragments, source: int, number: int, start_ms: int, end_ms: int, now_ms: int
    ) -> Own:
        stretches, sides = self._log.vouch(start_ms, end_ms, now_ms), plan.sides(number, source)
        readings = [values for stretch in stretches for _, values in stretch.readings]
        left, right = (
            plan.forms[number][side].of(plan.passing(number, side, source, readings) if side in sides else ())
            for side in (0, 1)
        )
        edges = [
            start_ms,
            *(ms for stretch in stretches for ms in (stretch.start_ms, stretch.end_ms)),
            end_ms,
        ]
        gaps = (
            from_ms for from_ms, until_ms in zip(edges[::2], edges[1::2], strict=True) if from_ms < until_ms
        )
        found = (self._log.hole_at(from_ms, now_ms) for from_ms in gaps)
        # Damage may come after a slab was read, so a hole must not reach into one.
        rows = {
            (max(first, start_ms), min(last, end_ms), SPOILT if is_spoilt else int(lost))
            for first, last, lost, is_spoilt in found
        }
        return Own((left, right, tuple(sorted(rows))), bool(readings))


def own_digests_bytes(tuples_bytes: int) -> int:
    """That one source may put into a batch, for a pool of that size. More go by themselves, as a fact."""
    return 3 * min(256, tuples_bytes // 8)


def opened(fact: Digested, plan: Fragments) -> list[Spoken]:
    """Raises Malformed."""
    start_ms, until_ms, round_ms = fact.start_ms, fact.end_ms, plan.round_ms
    is_long = until_ms - start_ms > (LONGEST_ANSWER_ROUNDS + 1) * round_ms
    if fact.node not in plan.number_of or until_ms % round_ms or is_long:
        raise Malformed("digests of no source, or of no rounds")
    bits, layout = BitReader.of(fact.data), _Alone(plan, plan.number_of[fact.node])
    rounds: list[Spoken] = []
    for end_ms in _due_rounds(plan, start_ms, until_ms):
        is_whole = bits.flag()
        given = [output for output in plan.rolling_windows(end_ms) if is_whole or bits.flag()]
        rounds.append((end_ms, given, read_digests(bits, layout, Known(end_ms, 0, {}, {}))))
    return rounds


class _Alone:
    """The layout of one source's digests, none of which has been joined."""

    def __init__(self, plan: Fragments, source: int) -> None:
        self.plan, self._source = plan, source
        self.round_ms, self.model_bytes = plan.round_ms, 0

    def sections(self, end_ms: int) -> list[Due]:
        return self.plan.sections(end_ms)

    def overlaps(self, number: int) -> bool:
        return self.plan.overlaps(number)

    def digest_of(self, section: Section, source: int, readings: Readings) -> Digest:
        return self.plan.digest_of(section, source, readings)

    def candidates(self, number: int, part: int, covered: int, long_holed: int = 0) -> list[int]:
        sides = self.plan.sides(number, self._source) if number in self.plan.rolling else []
        return [self._source] if part % SLICES in sides or (sides and part == HOLES) else []

    def long_holed(self, number: int, holes: Mapping[int, Digest]) -> int:
        return 0

    def sliced(self, number: int, covered: int, matched: Iterable[int]) -> set[int]:
        return {self._source}


def _around(spans: list[tuple[int, int]]) -> tuple[int, int]:
    return min(spans)[0], max(end_ms for _, end_ms in spans)


def _joined_up(holes: Digest) -> Digest:
    rows: list[Row] = []
    for row in holes:
        if rows and rows[-1][1] == row[0] and rows[-1][2] == row[2]:
            rows[-1] = (rows[-1][0], *row[1:])
        else:
            rows.append(row)
    return tuple(rows)


def _due_rounds(plan: Fragments, start_ms: int, end_ms: int) -> Iterator[int]:
    return (ms for ms in range(end_ms, max(start_ms, 0), -plan.round_ms) if plan.rolling_windows(ms))


def _fitted(sections: Sections, layout: _Alone, end_ms: int, room_bytes: int) -> BitWriter:
    withheld: set[tuple[int, int]] = set()
    while True:
        out, sizes = BitWriter(), {key: max(map(len, section.values())) for key, section in sections.items()}
        if max(sizes.values(), default=0) <= MOST_ROWS:
            if not out.flag(not withheld):
                for output in layout.plan.rolling_windows(end_ms):
                    out.flag(output not in withheld)
            write_digests(out, sections, layout, Known(end_ms, 0, {}, {}))
            if out.length <= 8 * room_bytes or not sections:
                return out
        withheld.add(max(sizes, key=sizes.__getitem__)[:2])
        sections = {key: section for key, section in sections.items() if key[:2] not in withheld}
