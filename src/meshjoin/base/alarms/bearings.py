"""How each measured column bears on a rule: which way is worse, and which may only hide a flood.

High is bad, unless the rule says otherwise: by its value, by `worst`, or by testing nothing but that one
column is low. A column that is tested, and is no part of the value, is a side column, such as a flag.
"""

import re
from typing import NamedTuple

from meshjoin.alarms.model import Rule
from meshjoin.query.answers.slopes import Leanings

EVERY_READING = "true"  # as a rule's `covers`


def is_stated(rule: Rule, column: str) -> bool:
    """Whether the rule's `covers` speaks of it."""
    is_named = re.search(rf"(?<!\w){re.escape(column)}(?!\w)", rule.covers or "", re.I)
    return rule.covers == EVERY_READING or bool(is_named)


class Bearings(NamedTuple):
    """Names of columns, in lower case."""

    worse: dict[str, int]  # 1 or -1, for each that is no side column
    sides: set[str]
    searched: set[str]  # that may have a top anywhere
    lowered: set[str]  # that may have a top, under which every reading passes
    restored: set[str]  # side columns that are tried at other levels

    @classmethod
    def of(cls, rule: Rule, leanings: Leanings, has_lookups: bool) -> "Bearings":
        """A stated `covers` is believed of the value's columns, and of each side column that it names,
        unless that has left the query's tables."""
        tested = leanings.open | leanings.rising | leanings.falling
        own = tested.intersection(leanings.valued)
        worse = {name: rule.sign * leanings.valued[name] or 1 for name in own}
        lows = leanings.falling or leanings.open  # `worst` alone can speak of only one of them
        if (len(tested) == 1 and leanings.falling) or (
            rule.sign < 0 and not leanings.valued and len(lows) == 1
        ):
            worse = dict.fromkeys(lows, -1)
        worse = worse or dict.fromkeys(tested, 1)
        sides = tested - worse.keys()
        believed = {name for name in tested if is_stated(rule, name) or (rule.covers and name in worse)}
        # As in `flow > 1200 OR celsius < 0`: it is a hazard of its own, and can hide no other.
        hazards = {name for name, others in leanings.instead_of.items() if others & worse.keys()}
        lowered = {name for name in leanings.falling - believed - hazards if worse.get(name, 1) > 0}
        totalled = leanings.rising & leanings.amounts  # no rain is a true reading
        restored = sides - believed - leanings.falling - totalled
        if has_lookups and rule.covers != EVERY_READING:
            restored |= sides & leanings.open
        return cls(worse, sides, leanings.open - believed, lowered, restored)
