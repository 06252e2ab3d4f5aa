"""A run of one source's readings, without loss, as a fact: anyone can read it, with nothing to go by.

It is coded as a tuple is on a link that has carried nothing yet (`wire.model`).
"""

from collections.abc import Sequence
from typing import NamedTuple

from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.model import Model, Reading, Readings, Shape
from meshjoin.wire.rangecode import CERTAIN, Coder, Decoder, Encoder

MAX_COLUMNS = 32

_IS_USUAL = 0, CERTAIN // 8, CERTAIN


class Series(NamedTuple):
    bits: int
    length: int


def encode(readings: Sequence[Reading], start_ms: int, end_ms: int, shape: Shape) -> Series:
    """Codes the readings of [start_ms, end_ms). They need not have the usual shape."""
    _code(encoder := Encoder(), start_ms, end_ms, shape, tuple(readings))
    encoder.close(out := BitWriter())
    return Series(out.bits, out.length)


def read(source: BitReader, span_ms: int, shape: Shape) -> Series:
    """Lifts one series out of a message."""
    bits, left = source.bits, source.left
    _code(decoder := Decoder(source), 0, span_ms, shape, ())
    decoder.close()
    return Series(bits >> source.left, left - source.left)


def decode(series: Series, start_ms: int, end_ms: int, shape: Shape) -> list[Reading]:
    return list(_code(Decoder(BitReader(*series)), start_ms, end_ms, shape, ()))


def _code(coder: Coder, start_ms: int, end_ms: int, shape: Shape, given: Readings) -> Readings:
    columns = len(given[0][1]) if given else 0
    if not coder.symbol(_IS_USUAL, columns == shape.columns):
        if not (columns := coder.golomb(0, columns)):
            return ()
        shape = shape._replace(columns=columns)
    if shape.columns > MAX_COLUMNS or end_ms <= start_ms:
        raise Malformed("readings that no source can have taken")
    return Model().code(coder, 0, 0, shape, (start_ms, end_ms), given)
