"""Predicts each value of a series from those before it, so that only the error need be sent.

Sender and receiver hold the same past and do the same integer arithmetic, so they choose the same
predictor without a bit being spent on saying which. A rain gauge moves smoothly, and is best followed
by its trend. A soil probe jitters about its level, and is best averaged.
"""

from collections.abc import Iterator

_ONE = 256  # fixed point
_RECENT = 8  # values of the past that are looked at
_SMOOTH_BENDS = 1.5  # the mean change of slope below which a series counts as smooth

# How much of each error goes into the level, and how much into the slope, out of _ONE.
_LAST_VALUE = (256, 0)
_TREND = (205, 64)
_AVERAGE = (90, 0)


def residuals_of(past: list[int], values: list[int]) -> list[int]:
    errors: list[int] = []
    for value, predicted in zip(values, _predictions(past, errors, len(values)), strict=False):
        errors.append(value - predicted)
    return errors


def restore(past: list[int], residuals: list[int]) -> list[int]:
    predictions = _predictions(past, residuals, len(residuals))
    return [predicted + error for error, predicted in zip(residuals, predictions, strict=False)]


def _predictions(past: list[int], errors: list[int], count: int) -> Iterator[int]:
    """Reads `errors[i]` only after it has yielded prediction i."""
    level, slope, (to_level, to_slope) = _start(past[-_RECENT:], count)
    for position in range(count):
        level += slope
        predicted = (level + _ONE // 2) // _ONE
        yield predicted
        error = (predicted + errors[position]) * _ONE - level
        level += error * to_level // _ONE
        slope += error * to_slope // _ONE


def _start(past: list[int], count: int) -> tuple[int, int, tuple[int, int]]:
    """The level and slope at the last value of the past, and the gains to go on with."""
    bends = sum(abs(a - 2 * b + c) for a, b, c in zip(past, past[1:], past[2:], strict=False))
    rise = past[-1] - past[0]
    is_smooth = bends <= _SMOOTH_BENDS * (len(past) - 2) or 2 * abs(rise) > bends
    # A long series that mostly stands still codes best as runs of zeros, which a slope would break up.
    if len(past) < 4 or (is_smooth and count > 2 * _RECENT and 2 * abs(rise) < len(past)):
        return past[-1] * _ONE, 0, _LAST_VALUE
    if is_smooth:
        return past[-1] * _ONE, rise * _ONE // (len(past) - 1), _TREND
    return sum(past) * _ONE // len(past), 0, _AVERAGE
