"""A band: inclusive bounds on each column of a source's readings."""

from collections.abc import Iterable

from meshjoin.deployment import NARROW_BITS, VALUE_MAX, VALUE_MIN, WIDE_BITS, Values, limits_of
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.series import MAX_COLUMNS

Band = tuple[tuple[int, int], ...]

NOTHING: Band = ()
"""The band that holds no reading."""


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


def write_band(out: BitWriter, band: Band) -> None:
    """An edge at the limit takes one bit. The count of columns says which limits those are."""
    is_wide = any(low == VALUE_MIN or high == VALUE_MAX for low, high in band)
    least, most = limits_of(WIDE_BITS if is_wide else NARROW_BITS)
    out.golomb(len(band) + MAX_COLUMNS * is_wide, 1)
    for low, high in band:
        closed_below = out.flag(low != least)
        if closed_below:
            out.signed(low, 9)
        if out.flag(high != most):
            out.golomb(high - low, 6) if closed_below else out.signed(high, 9)


def read_band(source: BitReader) -> Band:
    band, count = [], source.count(1, 2 * MAX_COLUMNS)
    is_wide = count > MAX_COLUMNS
    least, most = limits_of(WIDE_BITS if is_wide else NARROW_BITS)
    for _ in range(count - MAX_COLUMNS * is_wide):
        closed_below = source.flag()
        low, high = source.signed(9) if closed_below else least, most
        if source.flag():
            high = low + source.golomb(6) if closed_below else source.signed(9)
        if not VALUE_MIN <= min(low, high) <= max(low, high) <= VALUE_MAX:
            raise Malformed("a bound that no reading could have")
        band.append((low, high))
    return tuple(band)
