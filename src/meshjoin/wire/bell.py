"""Codes a whole number that is expected near a mean, give or take a spread.

The odds follow Student's t: nearly a normal curve, with tails that forgive a spread which was misjudged.
Beyond the tails there is an escape, so any number can be coded. The tables are the same on every node, since
they are worked out in integers, and would lie in its program memory.
"""

from functools import cache
from itertools import accumulate

from meshjoin.wire.bits import Malformed
from meshjoin.wire.rangecode import CERTAIN, LONGEST_NUMBER_BITS, Coder

FINE_BITS = 6
ONE = 1 << FINE_BITS
"""Means and spreads are in fractions of a unit. A spread is the mean distance from the mean."""

_WIDEST_BITS = FINE_BITS + 3  # a wider curve is this one, stretched, with the lowest bits sent as they are
_MEAN_BITS = 3  # of a mean's fraction, that the tables tell apart
_SPREAD_BITS = 3  # the leading bits of a spread, likewise
_REACH_SPREADS = 6
_ESCAPE = CERTAIN >> 9  # on each side
_POWER, _WIDTH = 5, 10  # nine degrees of freedom


def code_near(coder: Coder, mean: int, spread: int, number: int) -> int:
    eighths = mean + (ONE >> _MEAN_BITS + 1) >> FINE_BITS - _MEAN_BITS
    centre, width = eighths >> _MEAN_BITS, spread.bit_length()
    if width > _WIDEST_BITS:
        step = 1 << width - _WIDEST_BITS
        steps, rest = divmod(number - (first := centre - step // 2), step)
        return first + code_near(coder, 0, spread // step, steps) * step + coder.uniform(step, rest)
    dropped = width - _SPREAD_BITS if width > _SPREAD_BITS else 0
    reach, bounds = _table(spread >> dropped, dropped, eighths & (1 << _MEAN_BITS) - 1)
    symbol, last = number - centre + reach, 2 * reach
    symbol = coder.symbol(bounds, 0 if symbol < 0 else last if symbol > last else symbol)
    if 0 < symbol < last:
        return centre + symbol - reach
    beyond = abs(number - centre) - reach + 1
    width = coder.golomb(1, beyond.bit_length() - 1)
    if width > LONGEST_NUMBER_BITS:
        raise Malformed("number too large")
    distance = reach - 1 + (1 << width) + coder.uniform(1 << width, beyond - (1 << width))
    return centre + distance if symbol else centre - distance


@cache
def _table(leading: int, dropped: int, eighths: int) -> tuple[int, list[int]]:
    """How far from the centre the two escapes stand, and the bounds of all the symbols."""
    spread = (leading << dropped) + (1 << dropped) // 2
    reach = 3 + _REACH_SPREADS * spread // ONE
    # A narrow curve is widened, since rounding to whole numbers is then most of the error.
    width = _WIDTH * spread * spread + ONE * min(ONE, ONE // 3 + 8 * spread)
    distances = (at * ONE - (eighths * ONE >> _MEAN_BITS) for at in range(1 - reach, reach))
    weights = [CERTAIN**2 * width**_POWER // (width + each * each) ** _POWER for each in distances]
    room, total = CERTAIN - 2 * _ESCAPE - _ESCAPE // 8 * len(weights), sum(weights)
    shares = (_ESCAPE // 8 + weight * room // total for weight in weights)
    return reach, [0, *accumulate(shares, initial=_ESCAPE), CERTAIN]
