"""A shorter code for the commonest series: one that continues the round before, with a reading in each
period.

Three readings are too few to pay for saying how they are coded. So the query plan fixes, for each column of a
table, one predictor and one Rice order, which the base has fitted to readings that it has seen. A series that
this code does not suit escapes to the general one of `series`, so a poor fit costs four bits and no more.

    [0, and the error of each time]    or [1], if the table's clocks jitter
    the error of each value            the first of which may instead be the escape
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from meshjoin.deployment import Values
from meshjoin.wire.bits import BitReader, BitWriter, unzigzag, zigzag

Reading = tuple[int, Values]

_ESCAPE = 3  # zeros before the first one
_LONGEST_ZEROS = 4  # for each value, on average, beyond which the general code is shorter
_RECENT = 6
MOST_ORDER = 15


def _trend(past: list[int]) -> int:
    steps = max(len(past) - 1, 1)
    return past[-1] + (2 * (past[-1] - past[0]) + steps) // (2 * steps)


def _last(past: list[int]) -> int:
    return past[-1]


def _average(past: list[int]) -> int:
    return (2 * sum(past) + len(past)) // (2 * len(past))


PREDICTORS: tuple[Callable[[list[int]], int], ...] = (_trend, _last, _average)


class Code(NamedTuple):
    columns: tuple[tuple[int, int], ...]  # for each, the number of its predictor and its Rice order
    time_order: int | None = None  # if the readings stray from their grid


class Errors(NamedTuple):
    """Of the predictions, as `zigzag` numbers."""

    times: list[int]
    columns: list[list[int]]


def errors_of(readings: Sequence[Reading], before: Sequence[Reading], period_ms: int, code: Code) -> Errors:
    times = _errors(
        _phases(before, period_ms), [ts - at * period_ms for at, (ts, _) in enumerate(readings, 1)], _average
    )
    if all(ts == before[-1][0] + at * period_ms for at, (ts, _) in enumerate(readings, 1)):
        times = []
    columns = [
        _errors(
            [values[at] for _, values in before],
            [values[at] for _, values in readings],
            PREDICTORS[predictor],
        )
        for at, (predictor, _) in enumerate(code.columns)
    ]
    return Errors(times, columns)


def restore(errors: Errors, before: Sequence[Reading], period_ms: int, code: Code) -> list[Reading]:
    columns = [
        _restored([values[at] for _, values in before], own, PREDICTORS[predictor])
        for at, ((predictor, _), own) in enumerate(zip(code.columns, errors.columns, strict=True))
    ]
    phases = _restored(_phases(before, period_ms), errors.times, _average) or [before[-1][0]] * len(
        columns[0]
    )
    times = (ms + at * period_ms for at, ms in enumerate(phases, 1))
    return list(zip(times, zip(*columns, strict=True), strict=True))


def write(out: BitWriter, errors: Errors | None, code: Code) -> bool:
    """Returns False if it has written the escape instead."""
    lists = _with_orders(errors, code) if errors and (code.time_order is not None or not errors.times) else []
    zeros = sum(error >> order for own, order in lists for error in own)
    suits = bool(lists) and zeros <= _LONGEST_ZEROS * sum(len(own) for own, _ in lists)
    may_escape = code.time_order is None or out.flag(not (suits and errors and errors.times))
    if not suits:
        out.put(1, _ESCAPE + 1)
        return False
    for own, order in lists:
        for error in own:
            high = error >> order
            out.put(
                1 << order | error & (1 << order) - 1, high + (may_escape and high >= _ESCAPE) + 1 + order
            )
            may_escape = False
    return True


def read(source: BitReader, count: int, code: Code) -> Errors | None:
    """None if it has read the escape."""
    may_escape = code.time_order is None or source.flag()
    if may_escape and source.zeros() == _ESCAPE:
        source.take(_ESCAPE + 1)
        return None
    errors = Errors([], [[] for _ in code.columns])
    for own, order in _with_orders(errors, code)[may_escape:]:
        for _ in range(count):
            zeros = source.zeros()
            high = zeros - (may_escape and zeros > _ESCAPE)
            own.append(source.take(zeros + 1 + order) + (high - 1 << order))
            may_escape = False
    return errors


def rice_bits(errors: Sequence[int], order: int) -> int:
    """With a bound on each, as one that is far out makes its series escape."""
    return sum(min(error >> order, 3 * _LONGEST_ZEROS) + 1 + order for error in errors)


def _with_orders(errors: Errors, code: Code) -> list[tuple[list[int], int]]:
    orders = (order for _, order in code.columns)
    return [(errors.times, code.time_order or 0), *zip(errors.columns, orders, strict=True)]


def _phases(before: Sequence[Reading], period_ms: int) -> list[int]:
    """When the last reading would have been taken, by each of those that came a whole number of periods
    before."""
    last_ms = before[-1][0]
    phases = [ts + (last_ms - ts + period_ms // 2) // period_ms * period_ms for ts, _ in before[-_RECENT:]]
    return [ms for ms in phases if 4 * abs(ms - last_ms) <= period_ms]


def _errors(past: list[int], values: list[int], predict: Callable[[list[int]], int]) -> list[int]:
    known = past + values
    return [
        zigzag(known[at] - predict(known[max(at - _RECENT, 0) : at])) for at in range(len(past), len(known))
    ]


def _restored(past: list[int], errors: list[int], predict: Callable[[list[int]], int]) -> list[int]:
    known = list(past)
    for error in errors:
        known.append(predict(known[-_RECENT:]) + unzigzag(error))
    return known[len(past) :]
