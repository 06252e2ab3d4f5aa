"""A band: inclusive bounds on each column of a source's readings."""

from collections.abc import Iterable

from meshjoin.deployment import VALUE_MAX, VALUE_MIN, Values
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.series import MAX_COLUMNS

Band = tuple[tuple[int, int], ...]

NOTHING: Band = ()
"""The band that holds no reading."""


def everything(columns: int) -> Band:
    return ((VALUE_MIN, VALUE_MAX),) * columns


def around(readings: Iterable[Values]) -> Band:
    return tuple((min(column), max(column)) for column in zip(*readings, strict=True))


def hull(one: Band, other: Band) -> Band:
    if not one or not other:
        return one or other
    return tuple((min(a, c), max(b, d)) for (a, b), (c, d) in zip(one, other, strict=True))


def meet(one: Band, other: Band) -> Band:
    shared = tuple((max(a, c), min(b, d)) for (a, b), (c, d) in zip(one, other, strict=False))
    return shared if all(low <= high for low, high in shared) else NOTHING


def contains(outer: Band, inner: Band) -> bool:
    return meet(outer, inner) == inner


def is_open(band: Band) -> bool:
    return all(low == VALUE_MIN or high == VALUE_MAX for low, high in band)


def write_band(out: BitWriter, band: Band) -> None:
    out.golomb(len(band), 1)
    for low, high in band:
        closed_below = out.flag(low != VALUE_MIN)
        if closed_below:
            out.signed(low, 9)
        if out.flag(high != VALUE_MAX):
            out.golomb(high - low, 6) if closed_below else out.signed(high, 9)


def read_band(source: BitReader) -> Band:
    band = []
    for _ in range(source.count(1, MAX_COLUMNS)):
        closed_below = source.flag()
        low, high = source.signed(9) if closed_below else VALUE_MIN, VALUE_MAX
        if source.flag():
            high = low + source.golomb(6) if closed_below else source.signed(9)
        if not VALUE_MIN <= min(low, high) <= max(low, high) <= VALUE_MAX:
            raise Malformed("a bound that no reading could have")
        band.append((low, high))
    return tuple(band)
