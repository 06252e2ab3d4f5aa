"""Predicts each value of a column from those before it, so that only the surprise need be paid for.

Sender and receiver see the same values and do the same integer arithmetic, so they learn the same level,
slope and spread without a bit being spent on them. They learn the gain too. Errors that keep their sign mean
that the level lags, as on a rising gauge. Errors that alternate mean that it chases noise, as on a probe.
"""

from typing import NamedTuple

from meshjoin.wire.bell import ONE, code_near
from meshjoin.wire.rangecode import Coder

TREND_BYTES = 8  # level 23 bits, slope 14, spread 13, gain 7, the last error's sign 2, seen 5

_FULL_GAIN = 64
_LEAST_GAIN = 6
_SLOPE_DIVISOR = 3 * _FULL_GAIN**2  # the slope's gain is a third of the square of the level's
_STEEPEST, _STEEPEST_WIDE = (1 << 13) - 1, (1 << 29) - 1
_WIDE_LEVEL = 1 << 24  # which no column of 16 bits reaches
_SPREAD_MEMORY = 24
_PRIOR_WEIGHT = 1  # a spread that is borrowed counts as so many errors
_SPREAD_BITS = 9  # that are kept of a spread, as in floating point
_JUMP_SPREADS = 8  # an error beyond this is a step to a new level, and not noise


class Trend(NamedTuple):
    """One column of one source. The first three are in fractions of a unit: see `bell.ONE`."""

    level: int = 0
    slope: int = 0
    spread: int = 2 * ONE
    gain: int = _FULL_GAIN // 2
    sign: int = 0  # of the last error
    seen: int = 0  # values, up to _SPREAD_MEMORY

    def restarted(self, value: int) -> "Trend":
        """For another source, or after a pause: only the spread and the gain are taken over."""
        return Trend(value * ONE, 0, self.spread, self.gain, 0, 1)


def code_values(coder: Coder, trend: Trend, values: list[int]) -> Trend:
    """A decoder fills `values` in."""
    level, slope, spread, gain, sign, seen = trend
    for position, given in enumerate(values):
        level += slope
        values[position] = value = code_near(coder, level, spread + spread // (2 * seen), given)
        error = value * ONE - level
        if seen < _SPREAD_MEMORY:
            seen += 1
        if is_jump(spread, error):
            level += error
        else:
            level += (error * max(gain, _FULL_GAIN // seen) + _FULL_GAIN // 2) // _FULL_GAIN
            slope += (error * gain * gain + _SLOPE_DIVISOR // 2) // _SLOPE_DIVISOR
        if slope:  # it fades, or rounding would keep a small one for ever
            steepest = _STEEPEST if -_WIDE_LEVEL < level < _WIDE_LEVEL else _STEEPEST_WIDE
            slope = min(slope - 1, steepest) if slope > 0 else max(slope + 1, -steepest)
        spread = learn_spread(spread, abs(error), seen)
        before, sign = sign, (error > 0) - (error < 0)
        if _LEAST_GAIN <= gain + sign * before <= _FULL_GAIN:
            gain += sign * before
    return Trend(level, slope, spread, gain, sign, seen)


def is_jump(spread: int, error: int) -> bool:
    return abs(error) > _JUMP_SPREADS * spread + ONE // 2


def learn_spread(spread: int, size: int, seen: int) -> int:
    """One error that is far out moves it only so far."""
    most = _JUMP_SPREADS * spread + 2 * ONE
    weight = _PRIOR_WEIGHT + seen
    spread += ((size if size < most else most) - spread + weight // 2 * (spread > ONE // 2)) // weight
    dropped = spread.bit_length() - _SPREAD_BITS
    return spread >> dropped << dropped if dropped > 0 else spread
