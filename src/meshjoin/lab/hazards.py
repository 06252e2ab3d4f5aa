"""Rules whose meaning is known. Each is a hazard, written both in SQL and in Python, and a trap.

A trap is a way of writing the rule that loses its row while the hazard holds: a guard against bad readings, a
rating with an end, a rank, or a table that is spoilt for a time. The hazard alone is what the author meant.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from decimal import Decimal
from random import Random
from typing import NamedTuple

import numpy as np

from meshjoin.alarms.model import Rule
from meshjoin.deployment import Lookup

CALM = {"mm": 3.5, "flag": 0, "saturation": 60}
FOR_EVER_MS = 1 << 40


class Weather(NamedTuple):
    """At one place in one window."""

    mm: np.ndarray
    flag: np.ndarray
    saturation: np.ndarray


class Hazard(NamedTuple):
    measure: str
    of: Callable[[Weather], float]
    level: float  # which no measure can equal
    sign: int = 1  # or -1, if it is bad below that
    is_dry: bool = False  # less rain is worse
    soil: str = ""


class Guard(NamedTuple):
    test: str
    passes: Callable[[Weather], np.ndarray]
    fails_low: bool = False  # which a rule can tell from a calm only if it has a value


SOIL = "(SELECT max(saturation) FROM soil)"
HAZARDS = (
    Hazard("max(mm)", lambda w: w.mm.max(), 6.05),
    Hazard("sum(mm)", lambda w: w.mm.sum(), 26.05),
    Hazard("avg(mm)", lambda w: w.mm.mean(), 6.001),
    Hazard("min(mm)", lambda w: w.mm.min(), 6.05),
    Hazard("count(*) FILTER (mm > 6)", lambda w: (w.mm > 6).sum(), 1.5),
    Hazard("arg_max(mm, ts) - arg_min(mm, ts)", lambda w: w.mm[-1] - w.mm[0], 1.55),
    Hazard("80 - max(mm)", lambda w: 80 - w.mm.max(), 73.95, sign=-1),
    Hazard("max(mm)", lambda w: w.mm.max(), 2.55, sign=-1, is_dry=True),
    Hazard("max(mm)", lambda w: w.mm.max() * (w.saturation.max(initial=0) >= 80), 6.05, soil=f"{SOIL} >= 80"),
    Hazard("max(mm)", lambda w: w.mm.max() * (w.saturation.max(initial=0) < 45), 6.05, soil=f"{SOIL} < 45"),
)
CEILINGS = (
    Guard("mm < 15", lambda w: w.mm < 15),
    Guard("mm > 0 AND mm < 50", lambda w: (w.mm > 0) & (w.mm < 50)),
    Guard("mm BETWEEN 0 AND 25", lambda w: w.mm <= 25),
    Guard("floor(mm / 20) = 0", lambda w: w.mm < 20),
)
SIDE_GUARDS = (
    Guard("flag = 0", lambda w: w.flag == 0),
    Guard("flag < 1", lambda w: w.flag == 0),
    Guard("flag <> 1", lambda w: w.flag == 0),
    Guard(f"{SOIL} <= 100", lambda w: w.saturation <= 100),
    Guard(f"{SOIL} > 5", lambda w: w.saturation > 5, fails_low=True),
    Guard(f"{SOIL} BETWEEN 5 AND 100", lambda w: abs(w.saturation - 52.5) <= 47.5, fails_low=True),
)
RATINGS = ((0, 5), (5, 10), (10, 20)), ((0, 8), (11, 40))
RANKS = "ORDER BY v {way}, 1 LIMIT 1", "QUALIFY rank() OVER (ORDER BY v {way}) = 1"
JOINS = "JOIN {} USING (node)", "LEFT JOIN {} USING (node)", "NATURAL JOIN {}"
LIMITS = "max(lim)", "round(max(lim), 4)", "max(if(lim > 0, lim, NULL))"


@dataclass
class Intent:
    name: str
    hazard: Hazard
    rule: Rule
    select: str = ""
    rows: Lookup | None = None  # of its table, at first
    loads: Sequence[tuple[int, Lookup]] = ()
    change_ms: int = FOR_EVER_MS  # from when its table is another
    changed_level: float | None = None
    spoilt_until_ms: int = 0
    guards: list[Guard] = field(default_factory=list)

    def __str__(self) -> str:
        return f"{self.select}, with value {self.rule.value} and worst {self.rule.worst}"

    @property
    def table(self) -> str:
        return f"{self.name}_table"

    def holds(self, weather: Weather, end_ms: int, lag_ms: int) -> bool:
        """By both levels, while a new one may be coming into force."""
        hazard, later = self.hazard, self.changed_level or self.hazard.level
        levels = [hazard.level] * (end_ms <= self.change_ms + lag_ms) + [later] * (end_ms > self.change_ms)
        return bool(len(weather.mm)) and all(hazard.sign * (hazard.of(weather) - at) > 0 for at in levels)

    def may_hide(self, weather: Weather, end_ms: int, lag_ms: int) -> bool:
        is_spoilt = self.change_ms < end_ms <= self.spoilt_until_ms + lag_ms
        return (
            is_spoilt or not len(weather.saturation) or not all(g.passes(weather).all() for g in self.guards)
        )


def draw_intent(dice: Random, name: str, change_ms: int, calm_ms: int) -> Intent:
    """Its table may change at the one time, and is sound again by the other."""
    hazard, trap = (
        dice.choice(HAZARDS),
        dice.choice((_none, _ceiling, _side, _side, _rating, _rank, _table, _table)),
    )
    is_single = trap is _rank or "ts" in hazard.measure or dice.random() < 0.7
    has_value = hazard.sign < 0 < 1 - hazard.is_dry or dice.random() < 0.8  # a freeboard's tells its way
    rule = Rule(
        place=("node" if is_single else "valley",), value="v" if has_value else None,
        worst="lowest" if hazard.sign < 0 else "highest",
    )  # fmt: skip
    intent = Intent(name, hazard, rule)
    parts = {"join": "", "where": "true", "limit": str(hazard.level), "tail": ""}
    parts |= trap(dice, intent, change_ms, calm_ms)
    intent.select = (
        f"SELECT {rule.place[0]}, {hazard.measure} AS v FROM rain {parts['join']} "
        f"WHERE {' AND '.join(filter(None, [hazard.soil, parts['where']]))} GROUP BY 1 "
        f"HAVING v {'<' if hazard.sign < 0 else '>'} {parts['limit']} {parts['tail']}"
    )
    return intent


def _none(*_: object) -> dict[str, str]:
    return {}


def _ceiling(dice: Random, intent: Intent, *_: int) -> dict[str, str]:
    """A drought's is a floor."""
    floor = Guard("mm > 0.45", lambda w: w.mm > 0.45)
    intent.guards.append(guard := floor if intent.hazard.is_dry else dice.choice(CEILINGS))
    return {"where": guard.test}


def _side(dice: Random, intent: Intent, *_: int) -> dict[str, str]:
    """Only a value tells a second hazard from a guard that leans the same way."""
    guards = [each for each in SIDE_GUARDS if intent.rule.value or not each.fails_low]
    intent.guards.append(guard := dice.choice(guards))
    if intent.hazard.is_dry and guard.test != "flag = 0":
        intent.rule = intent.rule.model_copy(update={"value": "v"})
    return {"where": guard.test}


def _rating(dice: Random, intent: Intent, *_: int) -> dict[str, str]:
    bands = dice.choice(RATINGS)
    intent.rows = Lookup(("lo", "hi"), bands)
    intent.guards.append(
        Guard("", lambda w: np.any([(lo <= w.mm) & (w.mm < hi) for lo, hi in bands], axis=0))
    )
    return {"join": f"JOIN {intent.table} ON mm >= lo AND mm < hi"}


def _rank(dice: Random, intent: Intent, *_: int) -> dict[str, str]:
    intent.guards.append(Guard("", lambda _: np.array(False)))
    return {"tail": dice.choice(RANKS).format(way="ASC" if intent.hazard.sign < 0 else "DESC")}


def _table(dice: Random, intent: Intent, change_ms: int, calm_ms: int) -> dict[str, str]:
    """Of thresholds. They are eased, or one gauge's is left blank or left out."""

    def table(levels: dict[int, float | None]) -> Lookup:
        rows = tuple((node, None if at is None else Decimal(str(at))) for node, at in levels.items())
        return Lookup(("node", "lim"), rows, ("integer", "decimal"))

    hazard, victim = intent.hazard, dice.choice((1, 2, 3))
    sound: dict[int, float | None] = dict.fromkeys((1, 2, 3), hazard.level)
    intent.rows, intent.change_ms = table(sound), change_ms
    if dice.random() < 1 / 3:
        intent.changed_level = round(hazard.level + hazard.sign * (1 if hazard.level < 3 else 5), 3)
        intent.loads = [(change_ms, table(dict.fromkeys(sound, intent.changed_level)))]
    else:
        spoilt = dice.choice((sound | {victim: None}, {n: at for n, at in sound.items() if n != victim}))
        intent.loads, intent.spoilt_until_ms = [(change_ms, table(spoilt)), (calm_ms, intent.rows)], calm_ms
    return {"join": dice.choice(JOINS).format(intent.table), "limit": dice.choice(LIMITS)}
