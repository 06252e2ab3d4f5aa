"""A batch: one round of some set of sources, joined as far as those sources allow.

Its meaning, which every merge keeps true:

1. Every pair of sources that are both `covered` has been joined, exactly once.
2. A covered source is `held`, with its readings, for as long as it could match one that is not covered.
3. A covered source whose readings the base needs is `wanted`, and its readings are in the batch.

A join is *due* in the round in which its window ends, and the batch speaks for the whole of that window. So
a source's tuple has its readings of the round, and before those, back to the start of the earliest due join.

On a link, a batch is coded against the one that crossed it in the round before, as in header compression.
A quiet branch, however large, then takes one byte, and a tuple leaves out the readings that crossed before.
Readings that only the base will read continue those that the base was sent in the round before, and relays
pass them on without decoding them.
"""

from bisect import bisect_left
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Protocol, cast

from meshjoin.deployment import VALUE_MAX, VALUE_MIN
from meshjoin.wire import series
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.series import Reading, Series, Shape
from meshjoin.wire.sets import members, read_runs, read_subset, write_runs, write_subset

Readings = tuple[Reading, ...]
Output = tuple[int, int]
"""A fragment's number, and the start of one of its windows."""
Groups = dict[int, tuple[int, ...]]
"""By the first source of each group: the number of matches, and each term folded over them."""

NOISY_BITS = 4  # a total is taken to change from one window to the next in all but so many of its bits


@dataclass(slots=True)
class Batch:
    end_ms: int
    covered: int = 0
    blank: int = 0  # took no reading in the round
    held: int = 0
    wanted: int = 0
    tuples: dict[int, Readings | Series] = field(default_factory=dict)  # of the held and the wanted
    flags: dict[Output, int] = field(default_factory=dict)
    totals: dict[Output, Groups] = field(default_factory=dict)
    read_earlier: dict[int, int] = field(default_factory=dict)
    """By the start of each window of several rounds that is due: the blank sources that took a reading in it.
    So a dead sensor is in none of these sets."""

    def copy(self) -> "Batch":
        totals = {output: dict(groups) for output, groups in self.totals.items()}
        sets = self.covered, self.blank, self.held, self.wanted
        return Batch(self.end_ms, *sets, dict(self.tuples), dict(self.flags), totals, dict(self.read_earlier))

    def as_context(self) -> "Batch":
        """A copy with only what the next batch can refer to."""
        tuples = {source: kept for source, kept in self.tuples.items() if not isinstance(kept, Series)}
        sets = self.covered, self.blank, self.held, self.wanted
        return Batch(self.end_ms, *sets, dict(tuples), dict(self.flags), dict(self.totals))

    @property
    def size_bytes(self) -> int:
        """What it takes of a node's RAM, packed."""
        size_bytes = 8 + (4 + len(self.flags) + len(self.read_earlier)) * min(
            2 * self.covered.bit_count(), self.covered.bit_length() // 8 + 1
        )
        for kept in self.tuples.values():
            is_coded = isinstance(kept, Series)
            size_bytes += 2 + (kept.length // 8 + 1 if is_coded else len(kept) * (3 + 2 * len(kept[0][1])))  # type: ignore
        return size_bytes + sum(
            2 + 8 * len(row) for groups in self.totals.values() for row in groups.values()
        )

    @property
    def air_bytes(self) -> int:
        """Roughly what it takes on the air."""
        bits = sum(map(_air_bits, self.tuples.values()))
        return bits // 8 + sum(3 * len(row) for groups in self.totals.values() for row in groups.values())


class Layout(Protocol):
    """What the codec needs of a plan."""

    size: int
    round_ms: int

    def shape_of(self, source: int) -> Shape: ...

    def tuple_start_ms(self, source: int, end_ms: int) -> int:
        """From when the source's tuple of that round has all its readings."""

    def long_windows(self, end_ms: int) -> dict[int, int]:
        """By the start of each window of several rounds that is then due: the sources of its tables."""

    def outputs(self, end_ms: int) -> list[tuple[Output, int, int]]:
        """For each output of that round: the sources that may stand in it, and its width (0 for flags)."""


_EMPTY = Batch(0)


def write_batch(
    out: BitWriter, batch: Batch, layout: Layout, before: Batch | None, is_relative: bool
) -> None:
    """`before` is this sender's previous batch. With `is_relative`, the receiver has it too."""
    context = before if before and is_relative else _EMPTY
    covered, start_ms = batch.covered, batch.end_ms - layout.round_ms
    changes = [
        now ^ then & covered
        for now, then in (
            (batch.blank, context.blank),
            (batch.held, context.held),
            (batch.wanted, context.wanted),
        )
    ]
    if out.flag(covered != context.covered or any(changes)):
        write_runs(out, covered ^ context.covered, layout.size)
        for change in changes:
            write_subset(out, change, covered)
    for window_ms, among in layout.long_windows(batch.end_ms).items():
        if batch.blank & among:
            write_subset(out, batch.read_earlier.get(window_ms, 0), batch.blank & among)
    follows = before if before and before.end_ms == start_ms else _EMPTY
    for source in sorted(batch.tuples):
        kept = batch.tuples[source]
        if not isinstance(kept, Series):
            crossed = context.held & follows.held if batch.held >> source & 1 else follows.wanted
            if crossed >> source & 1:
                kept = _continued(kept, layout, source, batch.end_ms, follows)
            else:
                kept = _whole(kept, layout, source, batch.end_ms)
        out.put(*kept)
    if (outputs := layout.outputs(batch.end_ms)) and out.flag(batch.flags or batch.totals):
        last_flags, last_totals = _latest(context.flags), _latest(context.totals)
        for output, among, width in outputs:
            if width:
                groups = batch.totals.get(output, {})
                _write_totals(out, groups, last_totals.get(output[0], {}), among)
                last_totals[output[0]] = groups
            else:
                flags = batch.flags.get(output, 0)
                write_subset(out, flags ^ last_flags.get(output[0], 0) & covered, covered & among)
                last_flags[output[0]] = flags


def read_batch(source: BitReader, end_ms: int, layout: Layout, before: Batch | None) -> Batch:
    """`before` is given exactly if the batch is relative to it."""
    context = before or _EMPTY
    batch = Batch(end_ms, context.covered, context.blank, context.held, context.wanted)
    if source.flag():
        batch.covered = covered = context.covered ^ read_runs(source, layout.size)
        batch.blank = read_subset(source, covered) ^ context.blank & covered
        batch.held = read_subset(source, covered) ^ context.held & covered
        batch.wanted = read_subset(source, covered) ^ context.wanted & covered
    for window_ms, among in layout.long_windows(end_ms).items():
        if batch.blank & among and (earlier := read_subset(source, batch.blank & among)):
            batch.read_earlier[window_ms] = earlier
    for number in members(batch.held | batch.wanted):
        is_anchored = Series(source.bits, source.left).anchored
        span_ms = layout.round_ms if is_anchored else end_ms - layout.tuple_start_ms(number, end_ms)
        batch.tuples[number] = coded = series.read(source, span_ms, layout.shape_of(number))
        if batch.held >> number & 1:
            anchor = context.tuples[number] if is_anchored and context.held >> number & 1 else ()
            batch.tuples[number] = decode_tuple(coded, layout, number, end_ms, cast(Readings, anchor))
    if (outputs := layout.outputs(end_ms)) and source.flag():
        last_flags, last_totals = _latest(context.flags), _latest(context.totals)
        for output, among, width in outputs:
            if width:
                last_totals[output[0]] = groups = _read_totals(
                    source, last_totals.get(output[0], {}), among, width
                )
                if groups:
                    batch.totals[output] = groups
            else:
                flags = (
                    read_subset(source, batch.covered & among) ^ last_flags.get(output[0], 0) & batch.covered
                )
                last_flags[output[0]] = flags
                if flags:
                    batch.flags[output] = flags
    return batch


def decode_tuple(coded: Series, layout: Layout, source: int, end_ms: int, before: Readings) -> Readings:
    """`before` are the source's readings before this round: those of the round before, and any earlier ones
    that belong in the tuple. Only an anchored series needs them. Raises Malformed."""
    from_ms, start_ms = layout.tuple_start_ms(source, end_ms), end_ms - layout.round_ms
    if not coded.anchored:
        return _decode(coded, from_ms, end_ms, layout.shape_of(source), ())
    anchor = since(before, start_ms - layout.round_ms)
    return since(before, from_ms) + _decode(coded, start_ms, end_ms, layout.shape_of(source), anchor)


def since(readings: Readings, start_ms: int) -> Readings:
    if not readings or readings[0][0] >= start_ms:
        return readings
    return readings[bisect_left(readings, (start_ms,)) :]


def _whole(kept: Readings, layout: Layout, source: int, end_ms: int) -> Series:
    return _encode(kept, layout.tuple_start_ms(source, end_ms), end_ms, layout.shape_of(source), ())


def _continued(kept: Readings, layout: Layout, source: int, end_ms: int, before: Batch) -> Series:
    """Only this round's readings, if the tuple that crossed in the round before had the others."""
    from_ms, start_ms = layout.tuple_start_ms(source, end_ms), before.end_ms
    fresh, anchor_ms = since(kept, start_ms), start_ms - layout.round_ms
    # The tuple before may have passed through without being decoded, but a long one has its own anchor.
    earlier = kept[: len(kept) - len(fresh)] if from_ms <= anchor_ms else before.tuples.get(source, ())
    anchor = () if isinstance(earlier, Series) else since(earlier, anchor_ms)
    if anchor and fresh and layout.tuple_start_ms(source, start_ms) <= from_ms:
        return _encode(fresh, start_ms, end_ms, layout.shape_of(source), anchor)
    return _whole(kept, layout, source, end_ms)


def _air_bits(kept: Readings | Series) -> int:
    if isinstance(kept, Series):
        return kept.length
    if (values := len(kept) * len(kept[0][1]) if kept else 0) <= 16:
        return 16 + 5 * values
    return _encode(kept, kept[0][0], kept[-1][0] + 1, Shape(1, 1), ()).length


def _latest(results: dict) -> dict:
    """By fragment: its result in the last window that had any."""
    return {output[0]: results[output] for output in sorted(results)}


def _write_totals(out: BitWriter, groups: Groups, before: Groups, among: int) -> None:
    write_subset(out, sum(1 << group for group in groups.keys() ^ before.keys()), among)
    for group in sorted(groups):
        row = groups[group]
        for position, (value, last) in enumerate(zip(row, before.get(group) or (0,) * len(row), strict=True)):
            out.signed(value - last, _order(position, last))


def _read_totals(source: BitReader, before: Groups, among: int, width: int) -> Groups:
    return {
        group: tuple(
            last + source.signed(_order(position, last))
            for position, last in enumerate(before.get(group) or (0,) * width)
        )
        for group in sorted(before.keys() ^ set(members(read_subset(source, among))))
    }


def _order(position: int, last: int) -> int:
    """The number of matches, which comes first, often stays as it was."""
    if not last:
        return 9 if position else 3
    return max(last.bit_length() - NOISY_BITS, 2) if position else 0


# A tuple is coded in the same way on each hop of its path, and these are pure functions.
_encode = lru_cache(maxsize=4_096)(series.encode)


@lru_cache(maxsize=4_096)
def _decode(coded: Series, start_ms: int, end_ms: int, shape: Shape, anchor: Readings) -> Readings:
    readings = tuple(series.decode(coded, start_ms, end_ms, shape, anchor))
    if not readings or len(readings[0][1]) != shape.columns:
        raise Malformed("a tuple does not fit its table")
    for ts, values in readings:
        if not (start_ms <= ts < end_ms and VALUE_MIN <= min(values) <= max(values) <= VALUE_MAX):
            raise Malformed("a reading that its source cannot have taken")
        start_ms = ts
    return readings
