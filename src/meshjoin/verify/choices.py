"""Seeks the way of breaking ties that gives an answer, where each group may break its own differently.

There are too many combinations to try. So the groups are halved again and again, by a hash of their rows, and
each half keeps the choice that brings the answer nearest. Whatever this finds is a true answer. It finds one
if each row hangs on one choice. Where several are added up, `combined` goes by what each adds to the answer.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from decimal import Decimal
from itertools import product
from math import prod
from typing import NamedTuple

from meshjoin.verify.truth import Row
from meshjoin.verify.values import beyond

MOST_HALVINGS, MOST_RUNS = 24, 2_000
MOST_COMBINATIONS, MOST_TOTALS = 256, 50_000
ONE_GROUP = 1 << 62  # a modulus that tells every group from the others


class Choice(NamedTuple):
    """The groups whose hash leaves this remainder take the tied value of this rank."""

    rank: int  # negative ones count down. Where there are fewer, it is the last
    modulus: int = 1
    remainder: int = 0


def rank_by(choices: Sequence[Choice], hashed: str) -> str:
    """As SQL. The last choice that speaks of a group counts."""
    cases = (f"WHEN {hashed} % {c.modulus} = {c.remainder} THEN {c.rank}" for c in reversed(choices))
    return f"(CASE {' '.join(cases)} END)" if len(choices) > 1 else f"({choices[0].rank})"


def nearest(
    answer: Callable[[Sequence[Choice]], list[Row]], ranks: Sequence[int], stated: Sequence[Row]
) -> list[Row]:
    def distance(rows: list[Row]) -> tuple[int, int]:
        return len(beyond(stated, rows)), len(beyond(rows, stated))

    choices, halves, runs = [Choice(ranks[0])], [(2, 0), (2, 1)], 0
    best = answer(choices)
    while halves and any(distance(best)) and runs < MOST_RUNS:
        (modulus, remainder), runs = halves.pop(), runs + len(ranks)
        tried = {each: answer([*choices, each]) for each in (Choice(r, modulus, remainder) for r in ranks)}
        if distance(tried[choice := min(tried, key=lambda each: distance(tried[each]))]) < distance(best):
            choices, best = [*choices, choice], tried[choice]
        false = beyond(stated, best)
        may_help = any(
            len(beyond(false, rows)) < len(false) or len(rows) < len(best) for rows in tried.values()
        )
        if may_help and modulus < 1 << MOST_HALVINGS:
            halves += [(2 * modulus, remainder), (2 * modulus, modulus + remainder)]
    return best


def combined(
    answer: Callable[[Sequence[Choice]], list[Row]], ties: Mapping[int, int], stated: Sequence[Row]
) -> Iterator[list[Row]]:
    """True answers that may be the stated one. `ties` has the number of each group's values, by its hash."""
    options = [[Choice(rank + 1, ONE_GROUP, group) for rank in range(count)] for group, count in ties.items()]
    if sum(ties.values()) <= MOST_RUNS and (choices := _adding_up(answer, options, stated)):
        yield answer(choices)
    if prod(ties.values()) <= MOST_COMBINATIONS:
        yield from (answer([Choice(1), *each]) for each in product(*options))


def _adding_up(
    answer: Callable[[Sequence[Choice]], list[Row]],
    options: Sequence[Sequence[Choice]],
    stated: Sequence[Row],
) -> tuple[Choice, ...]:
    """One of each group's options, such that their separate effects come nearest to the stated totals."""
    first = _totals(answer([Choice(1)]))
    reached: dict[tuple[float, ...], tuple[Choice, ...]] = {first: (Choice(1),)}
    for own in options:
        effects = {_totals(answer([Choice(1), choice])): choice for choice in own}
        if len(reached) > MOST_TOTALS:
            return ()
        reached = {
            tuple(round(a + b - c, 9) for a, b, c in zip(totals, alone, first, strict=False)): (*made, choice)
            for totals, made in reached.items()
            for alone, choice in effects.items()
        }
    wanted = _totals(stated)
    return reached[min(reached, key=lambda each: sum(abs(a - b) for a, b in zip(each, wanted, strict=False)))]


def _totals(rows: Sequence[Row]) -> tuple[float, ...]:
    columns = zip(*rows, strict=True)
    return tuple(sum(float(v) for v in column if isinstance(v, int | float | Decimal)) for column in columns)
