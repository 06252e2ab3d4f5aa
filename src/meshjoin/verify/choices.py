"""Seeks the way of breaking ties that gives an answer, where each group may break its own differently.

There are too many combinations to try. So the groups are halved again and again, by a hash of their rows, and
each half keeps the choice that brings the answer nearest. Whatever this finds is a true answer. It finds one
if each row hangs on one choice, and may not if several choices are added up.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from meshjoin.verify.truth import Row
from meshjoin.verify.values import beyond

MOST_HALVINGS, MOST_RUNS = 24, 2_000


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
