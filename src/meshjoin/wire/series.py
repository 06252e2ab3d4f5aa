"""A run of one source's readings in as few bits as possible, without loss.

Timestamps on the sampling grid cost nothing. Values are sent as the error of a prediction, in
whichever code is shortest for the run. A series may be *anchored*: it continues the readings that
the source sent for the round before, and only someone who holds those can decode it. Anyone can
find where a series ends, so relays repack series without understanding them.
"""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from meshjoin.wire import fitted
from meshjoin.wire.bits import BitReader, BitWriter, Malformed, golomb_bits, unzigzag, zigzag
from meshjoin.wire.predictor import residuals_of, restore

MAX_READINGS = 4_096
MAX_COLUMNS = 32

Reading = fitted.Reading

# How a list of residuals is coded. Two bits give a Rice code's order, or _RARE and one of the rest.
_RARE = 3
_ALL_ZERO, _SPARSE, _WIDE_RICE = 0, 1, 2  # then Rice codes of order _RARE, _RARE + 1, ...
# An anchored series of the usual shape has no heading, and begins with the code of its first residuals.
_FRESH, _GENERAL = 0b1101, 0b1100  # the others' headings, which no such code begins with
FIRST_VALUE_ORDER = 9


class Shape(NamedTuple):
    """The series that has the shortest code: one reading in each period, of so many columns."""

    period_ms: int
    columns: int
    code: fitted.Code | None = None  # that is tried first

    @property
    def offset_bits(self) -> int:
        return self.period_ms.bit_length()


class Series(NamedTuple):
    bits: int
    length: int


class _Parts(NamedTuple):
    first_offset_ms: int | None  # None if anchored
    gaps_ms: list[int]
    firsts: list[int]
    residuals: list[list[int]]


def encode(
    readings: Sequence[Reading], start_ms: int, end_ms: int, shape: Shape, before: Sequence[Reading] = ()
) -> Series:
    """Codes the readings of [start_ms, end_ms), anchored on `before` if there are any."""
    out = BitWriter()
    anchored = bool(before and readings)
    if code := shape.code:
        is_usual = anchored and len(readings) == _usual_count(end_ms - start_ms, shape)
        is_usual = is_usual and len(readings[0][1]) == shape.columns
        if fitted.write(
            out, fitted.errors_of(readings, before, shape.period_ms, code) if is_usual else None, code
        ):
            return Series(out.bits, out.length)
    known, fresh = (before, readings) if anchored else (readings[:1], readings[1:])
    times = [ts for ts, _ in (*known[-1:], *fresh)]
    gaps = [later - earlier for earlier, later in pairwise(times)]
    columns = len(readings[0][1]) if readings else 0
    usual_gaps, usual_columns = _usual(end_ms - start_ms, shape)
    is_usual = columns == usual_columns and gaps == usual_gaps[not anchored :] and bool(gaps)
    if is_usual and not anchored and readings[0][0] < start_ms + shape.period_ms:
        out.put(_FRESH, 4)
        out.put(readings[0][0] - start_ms, shape.offset_bits)
    elif not (is_usual and anchored):
        out.put(_GENERAL, 4)
        out.flag(anchored)
        out.golomb(len(readings), 2)
        if readings:
            out.golomb(columns - 1)
            if not anchored:
                out.golomb(readings[0][0] - start_ms, 13)
            _write_gaps(out, gaps, shape)
    for column in range(columns):
        past = [values[column] for _, values in known]
        if not anchored:
            out.signed(past[0], FIRST_VALUE_ORDER)
        _write_residuals(out, residuals_of(past, [values[column] for _, values in fresh]))
    return Series(out.bits, out.length)


def is_anchored(series: Series, shape: Shape) -> bool:
    """Only its first bits are looked at, so others may follow it."""
    source = BitReader(*series)
    if shape.code and fitted.read(source, 0, shape.code):
        return True
    heading = source.bits << 5 >> source.left
    return heading >> 2 != _GENERAL >> 1 or heading == _GENERAL << 1 | 1


def read(source: BitReader, span_ms: int, shape: Shape) -> Series:
    """Lifts one series out of a message."""
    bits, left = source.bits, source.left
    if not _read_fitted(source, span_ms, shape):
        _read_parts(source, span_ms, shape)
    return Series(bits >> source.left, left - source.left)


def decode(
    series: Series, start_ms: int, end_ms: int, shape: Shape, before: Sequence[Reading] = ()
) -> list[Reading]:
    source = BitReader(*series)
    if shape.code and (errors := _read_fitted(source, end_ms - start_ms, shape)):
        if not before or len(before[0][1]) != shape.columns:
            raise Malformed("an anchored series does not fit its anchor")
        return fitted.restore(errors, before, shape.period_ms, shape.code)
    parts = _read_parts(source, end_ms - start_ms, shape)
    if not parts.residuals:
        return []
    if parts.first_offset_ms is None:
        if not before or len(before[0][1]) != len(parts.residuals):
            raise Malformed("an anchored series does not fit its anchor")
        known, readings = before, []
    else:
        known = readings = [(start_ms + parts.first_offset_ms, tuple(parts.firsts))]
    columns = [
        restore([values[column] for _, values in known], residuals)
        for column, residuals in enumerate(parts.residuals)
    ]
    ts = known[-1][0]
    for gap_ms, values in zip(parts.gaps_ms, zip(*columns, strict=True), strict=True):
        ts += gap_ms
        readings.append((ts, values))
    return readings


def _usual(span_ms: int, shape: Shape) -> tuple[list[int], int]:
    return [shape.period_ms] * _usual_count(span_ms, shape), shape.columns


def _usual_count(span_ms: int, shape: Shape) -> int:
    return min(span_ms // shape.period_ms, MAX_READINGS)


def _read_fitted(source: BitReader, span_ms: int, shape: Shape) -> fitted.Errors | None:
    return fitted.read(source, _usual_count(span_ms, shape), shape.code) if shape.code else None


def _read_parts(source: BitReader, span_ms: int, shape: Shape) -> _Parts:
    first_offset_ms = None
    gaps, columns = _usual(span_ms, shape)
    heading = source.bits << 4 >> source.left
    if heading == _FRESH:
        source.take(4)
        first_offset_ms, gaps = source.take(shape.offset_bits), gaps[1:]
    elif heading != _GENERAL and not gaps:
        raise Malformed("a series of the usual shape in a span that is too short")
    elif heading == _GENERAL:
        source.take(4)
        anchored, count = source.flag(), source.count(2, MAX_READINGS)
        if not count:
            return _Parts(None, [], [], [])
        columns = source.count(0, MAX_COLUMNS) + 1
        if not anchored:
            first_offset_ms = source.golomb(13)
        gaps = _read_gaps(source, count if anchored else count - 1, shape)
    firsts, residuals = [], []
    for _ in range(columns):
        if first_offset_ms is not None:
            firsts.append(source.signed(FIRST_VALUE_ORDER))
        residuals.append(_read_residuals(source, len(gaps)))
    return _Parts(first_offset_ms, gaps, firsts, residuals)


def _write_gaps(out: BitWriter, gaps_ms: list[int], shape: Shape) -> None:
    if not gaps_ms or out.flag(gaps_ms.count(shape.period_ms) == len(gaps_ms)):
        return
    step_ms = sorted(gaps_ms)[len(gaps_ms) // 2]
    if not out.flag(abs(step_ms - shape.period_ms) < shape.period_ms // 8):
        out.golomb(step_ms, 9)
    else:
        step_ms = shape.period_ms
    _write_residuals(out, [gap - step_ms for gap in gaps_ms])


def _read_gaps(source: BitReader, count: int, shape: Shape) -> list[int]:
    if not count or source.flag():
        return [shape.period_ms] * count
    step_ms = shape.period_ms if source.flag() else source.golomb(9)
    return [step_ms + residual for residual in _read_residuals(source, count)]


def _write_residuals(out: BitWriter, residuals: list[int]) -> None:
    if not residuals:
        return
    codes = [zigzag(residual) for residual in residuals]
    if not any(codes):
        _write_rare(out, _ALL_ZERO)
        return
    guess = (sum(codes) // len(codes)).bit_length()
    rice_bits, order = min(
        (sum(code >> order for code in codes) + len(codes) * (order + 1), order)
        for order in range(max(0, guess - 2), guess + 1)
    )
    runs = _zero_runs(codes)
    if sum(golomb_bits(run, 2) + golomb_bits(code - 1, 0) for run, code in runs) + 6 < rice_bits:
        _write_rare(out, _SPARSE)
        out.golomb(len(runs) - 1)
        for run, code in runs:
            out.golomb(run, 2)
            out.golomb(code - 1)
        return
    out.put(order, 2) if order < _RARE else _write_rare(out, _WIDE_RICE + order - _RARE)
    for code in codes:
        out.put(1 << order | code & (1 << order) - 1, (code >> order) + 1 + order)


def _write_rare(out: BitWriter, mode: int) -> None:
    out.put(_RARE << 1 | 1, 3)
    out.golomb(mode, 2)


def _zero_runs(codes: list[int]) -> list[tuple[int, int]]:
    """Each code that is not zero, after the number of zeros before it."""
    runs, previous = [], -1
    for index, code in enumerate(codes):
        if code:
            runs.append((index - previous - 1, code))
            previous = index
    return runs


def _read_residuals(source: BitReader, count: int) -> list[int]:
    residuals = [0] * count
    if not count:
        return residuals
    order = source.take(2)
    if order == _RARE and not source.flag():
        raise Malformed("a heading in place of residuals")
    mode = source.count(2, 44) if order == _RARE else _WIDE_RICE
    if mode == _SPARSE:
        index = -1
        for _ in range(source.count(0, count) + 1):
            index += source.golomb(2) + 1
            if index >= count:
                raise Malformed("residual beyond the series")
            residuals[index] = unzigzag(source.golomb() + 1)
    elif mode != _ALL_ZERO:
        order += mode - _WIDE_RICE
        for index in range(count):
            high = source.zeros()
            residuals[index] = unzigzag(source.take(high + 1 + order) + (high - 1 << order))
    return residuals
