"""A range coder, in integers: a symbol of probability p costs -log2(p) bits, even a small fraction of one.

`Encoder` and `Decoder` have the same methods. Each takes the symbol and returns it, but the decoder ignores
what it is given and returns what it reads. So a format is written once, as a function of a `Coder`, and the
two directions cannot drift apart.

A code ends with two bits that make it read the same whatever follows, so it needs no length.
"""

from abc import ABC, abstractmethod
from bisect import bisect_right
from collections.abc import Sequence

from meshjoin.wire.bits import BitReader, BitWriter, Malformed

PRECISION = 16
CERTAIN = 1 << PRECISION
_WINDOW = 32  # bits of the range
_CLOSING_BITS = 2
_LEAST_CHANCE = CERTAIN >> 8  # so a surprise costs 8 bits at most, and no symbol is free
_CHANCE_MEMORY = 5  # a chance follows the last 2**5 outcomes or so
LONGEST_NUMBER_BITS = 48


class Coder(ABC):
    __slots__ = ("_range", "length")

    def __init__(self) -> None:
        self._range = (1 << _WINDOW) - 1
        self.length = 0
        """The whole bits spent so far."""

    @abstractmethod
    def symbol(self, bounds: Sequence[int], symbol: int) -> int:
        """`bounds` rise from 0 to CERTAIN, and symbol i has the share between bounds i and i + 1."""

    @abstractmethod
    def _digit(self, base: int, digit: int) -> int:
        """One of up to CERTAIN that are equally likely."""

    def uniform(self, count: int, number: int) -> int:
        """One of range(count), which are equally likely."""
        if count <= CERTAIN:
            return self._digit(count, number)
        high = self.uniform((count - 1 >> 8) + 1, number >> 8) << 8
        return high + self._digit(min(256, count - high), number & 255)

    def flag(self, chances: list[int], which: int, value: bool) -> bool:
        """`chances[which]` is that of a yes, out of CERTAIN, and learns from the outcome."""
        chance = chances[which]
        if self.symbol((0, chance, CERTAIN), not value):
            chances[which] = chance - (chance - _LEAST_CHANCE >> _CHANCE_MEMORY)
            return False
        chances[which] = chance + (CERTAIN - _LEAST_CHANCE - chance >> _CHANCE_MEMORY)
        return True

    def golomb(self, order: int, number: int) -> int:
        """At the price of an Exp-Golomb code."""
        first = 0
        while self._digit(2, number >= first + (1 << order)):
            first, order = first + (1 << order), order + 1
            if order > LONGEST_NUMBER_BITS:
                raise Malformed("number too large")
        return first + self.uniform(1 << order, number - first)


class Encoder(Coder):
    __slots__ = ("_low",)

    def __init__(self) -> None:
        super().__init__()
        self._low = 0  # all the code so far, so that a carry needs no care

    def symbol(self, bounds: Sequence[int], symbol: int) -> int:
        unit, start = self._range >> PRECISION, bounds[symbol]
        size = unit * (bounds[symbol + 1] - start)
        shift = _WINDOW - size.bit_length()
        self._low, self._range = self._low + unit * start << shift, size << shift
        self.length += shift
        return symbol

    def _digit(self, base: int, digit: int) -> int:
        assert 0 <= digit < base
        unit = self._range // base
        shift = _WINDOW - unit.bit_length()
        self._low, self._range = self._low + unit * digit << shift, unit << shift
        self.length += shift
        return digit

    def close(self, out: BitWriter) -> None:
        """The range is at least half the window, so it holds a whole quarter of it."""
        out.put(-(-self._low >> _WINDOW - _CLOSING_BITS), self.length + _CLOSING_BITS)


class Decoder(Coder):
    """Raises Malformed."""

    __slots__ = ("_ahead", "_bits", "_offset", "_source")

    def __init__(self, source: BitReader) -> None:
        super().__init__()
        self._source, self._bits, self._ahead = source, source.bits << _WINDOW, source.left
        self._offset = self._bits >> self._ahead  # of the code, from the low end of the range

    def symbol(self, bounds: Sequence[int], symbol: int) -> int:
        unit = self._range >> PRECISION
        if (share := self._offset // unit) >= CERTAIN:
            raise Malformed("a code for no symbol")
        start = bounds[symbol := bisect_right(bounds, share) - 1]
        self._narrow(unit * start, unit * (bounds[symbol + 1] - start))
        return symbol

    def _digit(self, base: int, digit: int) -> int:
        unit = self._range // base
        if (digit := self._offset // unit) >= base:
            raise Malformed("a code for no symbol")
        self._narrow(unit * digit, unit)
        return digit

    def close(self) -> None:
        """Moves the source to the end of the code."""
        self._source.take(self.length + _CLOSING_BITS)

    def _narrow(self, start: int, size: int) -> None:
        shift = _WINDOW - size.bit_length()
        self._ahead = ahead = self._ahead - shift
        if ahead < 0:
            raise Malformed("message ends early")
        self._offset = self._offset - start << shift | self._bits >> ahead & (1 << shift) - 1
        self._range = size << shift
        self.length += shift
