"""A digest: the few values that stand in for all of one source's readings of a window.

It is a bag of values, so it is joined exactly as the readings would be. It keeps only what its joins can tell
apart (`query.digests` works that out):

    keeps          of 3 5 5 9 8    enough for
    GREATEST       9               flags, where a larger value can only help a match
    both ends      3 9             flags with a test such as abs(a - b) > c
    SUM            6 6 6 6 6       counts and sums in which the value appears linearly
    VALUES         3 5 8 9         any flags
    VALUES | SUM   3 5 5 8 9       anything that ignores a reading's time
"""

from collections import Counter
from collections.abc import Iterable
from enum import IntFlag
from itertools import pairwise

from meshjoin.deployment import VALUE_MAX, VALUE_MIN, Values
from meshjoin.wire import band
from meshjoin.wire.bits import BitReader, BitWriter, Malformed, golomb_bits
from meshjoin.wire.series import FIRST_VALUE_ORDER, MAX_READINGS

Bag = tuple[tuple[Values, int], ...]
"""Each value and how often it stands, in rising order. It is never empty."""

_CHANGE_ORDER, _COLUMN_ORDER, _ORDER_BITS = 1, 3, 2
_MOST_COUNT = 1 << 24


class Keep(IntFlag):
    LEAST = 1
    GREATEST = 2
    SUM = 4  # and the count
    VALUES = 8
    FILTERED = 16  # it must be made from exactly the readings that pass one predicate, so few joins share it


ENDS = Keep.LEAST | Keep.GREATEST
_ONE_END = frozenset(end | filtered for end in (Keep.LEAST, Keep.GREATEST) for filtered in (0, Keep.FILTERED))


def digest_of(readings: Iterable[Values], keep: Keep) -> Bag:
    """Without VALUES, the table must have one column."""
    rest, kept = sorted(readings), Counter[Values]()
    if Keep.VALUES in keep:
        kept.update(rest)
    else:
        for end, at in ((Keep.LEAST, 0), (Keep.GREATEST, -1)):
            if end in keep and rest:
                kept[rest.pop(at)] += 1
        if Keep.SUM in keep and rest:
            mean, larger = divmod(sum(value for (value,) in rest), len(rest))
            kept += {(mean,): len(rest) - larger, (mean + 1,): larger}
    has_counts = Keep.SUM in keep
    return tuple((values, count if has_counts else 1) for values, count in sorted(kept.items()))


def band_of(bag: Bag, keep: Keep) -> band.Band:
    """In which all the readings that it stands for must lie."""
    around = band.around(values for values, _ in bag)
    if Keep.VALUES in keep:
        return around
    ((low, high),) = around
    return ((low if Keep.LEAST in keep else VALUE_MIN, high if Keep.GREATEST in keep else VALUE_MAX),)


def write_digest(out: BitWriter, bag: Bag, keep: Keep, before: Bag | None) -> None:
    """`before` is an earlier digest of the same source that the receiver has."""
    for column, value in enumerate(bag[0][0]):
        out.signed(value - before[0][0][column], _CHANGE_ORDER) if before else out.signed(
            value, FIRST_VALUE_ORDER
        )
    if keep in _ONE_END:
        return
    out.golomb(len(bag) - 1, _size_order(keep))
    steps = [(earlier, later) for (earlier, _), (later, _) in pairwise(bag)]
    is_single = len(bag[0][0]) == 1  # then no two values are equal
    _write_numbers(out, [later[0] - earlier[0] - is_single for earlier, later in steps])
    for earlier, later in steps:
        for was, value in zip(earlier[1:], later[1:], strict=True):
            out.signed(value - was, _COLUMN_ORDER)
    if Keep.SUM in keep:
        _write_numbers(out, [count - 1 for _, count in bag])


def read_digest(source: BitReader, keep: Keep, columns: int, before: Bag | None) -> Bag:
    """Raises Malformed."""
    rows = [
        tuple(
            before[0][0][column] + source.signed(_CHANGE_ORDER)
            if before
            else source.signed(FIRST_VALUE_ORDER)
            for column in range(columns)
        )
    ]
    more = 0 if keep in _ONE_END else source.count(_size_order(keep), MAX_READINGS)
    for step in _read_numbers(source, more):
        first, *others = rows[-1]
        rows.append((first + step + (columns == 1), *(was + source.signed(_COLUMN_ORDER) for was in others)))
    counts = _read_numbers(source, len(rows)) if Keep.SUM in keep else [0] * len(rows)
    if not all(VALUE_MIN <= value <= VALUE_MAX for row in rows for value in row):
        raise Malformed("a value that no sensor can have measured")
    return tuple((row, count + 1) for row, count in zip(rows, counts, strict=True))


def held_bytes(bag: Bag) -> int:
    """Of a node's RAM: its source, its length, and each value with its count."""
    return 3 + len(bag) * (2 * len(bag[0][0]) + 1 + (max(count for _, count in bag) > 255))


def _size_order(keep: Keep) -> int:
    return 2 if Keep.VALUES in keep else 0


def _write_numbers(out: BitWriter, numbers: list[int]) -> None:
    order = 1
    if len(numbers) > 1:
        order = min(range(1 << _ORDER_BITS), key=lambda order: sum(golomb_bits(n, order) for n in numbers))
        out.put(order, _ORDER_BITS)
    for number in numbers:
        out.golomb(number, order)


def _read_numbers(source: BitReader, count: int) -> list[int]:
    order = source.take(_ORDER_BITS) if count > 1 else 1
    return [source.count(order, _MOST_COUNT) for _ in range(count)]
