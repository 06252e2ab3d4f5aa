"""Queries for a generated basin, with thresholds that its weather crosses.

Each family below is a function that draws one query. A workload takes its families in turn, so a
few queries already cover most of it, and any number can be asked for.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from itertools import cycle, islice
from random import Random
from typing import cast

from meshjoin.deployment import Station
from meshjoin.scenario.generate.layout import LANDS
from meshjoin.scenario.generate.recipe import Recipe, Shape, Workload
from meshjoin.scenario.model import ScheduledQuery

READINGS = "g.node AS gauge, g.ts AS gauge_ts, g.mm, p.node AS probe, p.ts AS probe_ts, p.saturation"
PAIRS = "DISTINCT g.node AS gauge, p.node AS probe"
SIBLINGS = "a.node AS first_node, a.ts AS first_ts, b.node AS second_node, b.ts AS second_ts"
ODD_WINDOWS_S = ((20, 20), (45, 45), (30, 30), (60, 60), (7, 7), (90, 90), (45, 15), (50, 20), (120, 60))
RAIN_BY_CATCHMENT = ScheduledQuery(  # the last query of a named basin: a summary to draw on the map
    "rain_by_catchment",
    """CREATE QUERY rain_by_catchment AS
SELECT catchment_name, max(mm) AS highest_mm, avg(mm) AS mean_mm
FROM rain
GROUP BY catchment_name
ORDER BY highest_mm DESC, catchment_name
WINDOW TUMBLING (SIZE 60 SECONDS)""",
)


@dataclass(frozen=True)
class Draft:
    on: str
    where: str
    select: str = READINGS
    tables: str = "rain g JOIN soil p"
    size_s: int = 30
    advance_s: int = 30

    def sql(self, name: str) -> str:
        return (
            f"CREATE QUERY {name} AS\nSELECT {self.select}\nFROM {self.tables} ON {self.on}\n"
            f"WHERE {self.where}\n{window_clause(self.size_s, self.advance_s)}"
        )


def window_clause(size_s: int, advance_s: int) -> str:
    if advance_s == size_s:
        return f"WINDOW TUMBLING (SIZE {_span(size_s)})"
    return f"WINDOW HOPPING (SIZE {_span(size_s)}, ADVANCE BY {_span(advance_s)})"


def _span(seconds: int) -> str:
    return f"{seconds // 60} MINUTES" if seconds > 60 and seconds % 60 == 0 else f"{seconds} SECONDS"


class Dice(Random):
    """Random pieces of SQL that suit one basin."""

    def __init__(self, recipe: Recipe, stations: tuple[Station, ...]) -> None:
        super().__init__(f"queries {recipe.seed}")
        self.recipe = recipe
        catchments = sorted({cast(int, s.static["catchment"]) for s in stations if s.kind == "rain"})
        self.catchments = cycle(catchments)

    def near(self, *radii_m: int) -> str:
        """Gauges and probes that stand in separate regions are joined across the gap."""
        gap_m = self.recipe.separation_m if self.recipe.shape == Shape.REGIONS else 0
        return f"ST_DWithin(g.pos, p.pos, {gap_m + self.choice(radii_m)})"

    def raining(self, least: int = 5, most: int = 12) -> str:
        return f"g.mm > {self.randint(2 * least, 2 * most) / 2:g}"

    def soaked(self) -> str:
        return f"p.saturation >= {self.randint(92, 98)}"


def flash_flood(dice: Dice) -> Draft:
    return Draft(dice.near(200), "g.mm > 8 AND p.saturation >= 95")


def flag_where(dice: Dice) -> Draft:
    """The mesh answers it with one bit for each probe."""
    return replace(flash_flood(dice), select="DISTINCT p.node AS probe")


def catchment_alert(dice: Dice) -> Draft:
    where = f"g.catchment = {next(dice.catchments)} AND {dice.raining()} AND {dice.soaked()}"
    return Draft(dice.near(150, 200, 250), where)


def watch_list(dice: Dice) -> Draft:
    return Draft(dice.near(150, 200, 250), f"{dice.raining(4, 8)} AND {dice.soaked()}", PAIRS)


def slope_risk(dice: Dice) -> Draft:
    on = f"{dice.near(300, 350)} AND p.elevation >= g.elevation + {dice.randint(4, 12)}"
    where = f"p.catchment = {next(dice.catchments)} AND {dice.raining(7, 12)} AND {dice.soaked()}"
    return Draft(on, where, size_s=60, advance_s=60)


def overland_flow(dice: Dice) -> Draft:
    where = f"{dice.raining(3, 6)} AND g.mm >= {dice.choice((1.5, 2, 3))} * (100 - p.saturation)"
    return Draft(dice.near(150, 200), where)


def prolonged(dice: Dice) -> Draft:
    size_s, advance_s = dice.choice(((120, 30), (120, 60), (180, 60), (300, 300)))
    where = f"{dice.raining(7, 12)} AND {dice.soaked()}"
    return Draft(dice.near(200, 250), where, PAIRS, size_s=size_s, advance_s=advance_s)


def sealed_surface(dice: Dice) -> Draft:
    return Draft(dice.near(150, 200), f"{dice.raining(10, 14)} AND p.saturation < {dice.randint(78, 86)}")


def built_up(dice: Dice) -> Draft:
    lands = ", ".join(f"'{land}'" for land in dice.sample(LANDS, 2))
    where = f"p.land IN ({lands}) AND {dice.raining(4, 7)} AND ({dice.raining(15, 19)} OR {dice.soaked()})"
    return Draft(dice.near(120, 180), where, f"{PAIRS}, p.land")


def probe_drift(dice: Dice) -> Draft:
    on = f"ST_DWithin(a.pos, b.pos, {dice.choice((100, 130, 160))}) AND a.node < b.node"
    where = f"abs(a.saturation - b.saturation) >= {dice.randint(16, 24)}"
    return Draft(on, where, f"{SIBLINGS}, a.saturation - b.saturation AS gap", "soil a JOIN soil b")


def blocked_gauge(dice: Dice) -> Draft:
    on = f"ST_DWithin(a.pos, b.pos, {dice.choice((140, 180, 220))})"
    select = f"{SIBLINGS}, a.mm AS low_mm, b.mm AS high_mm"
    return Draft(on, f"a.mm + {dice.randint(3, 7)} < b.mm", select, "rain a JOIN rain b")


def rising(dice: Dice) -> Draft:
    """A node joined with itself."""
    where = f"b.ts > a.ts AND b.saturation - a.saturation >= {dice.choice((0.1, 0.2))}"
    return Draft("a.node = b.node", where, SIBLINGS, "soil a JOIN soil b")


def shared_downpour(dice: Dice) -> Draft:
    """Here a reading also pairs with itself."""
    where = f"a.mm BETWEEN {dice.randint(8, 12)} AND 30 AND a.mm + b.mm > {dice.randint(20, 30)}"
    return Draft("ST_DWithin(a.pos, b.pos, 170)", where, SIBLINGS, "rain a JOIN rain b")


def same_moment(dice: Dice) -> Draft:
    timing = dice.choice(
        (
            f"abs(g.ts - p.ts) <= {dice.randint(1, 6) * 1000}",
            "g.ts < p.ts",
            "p.ts BETWEEN g.ts AND g.ts + 8000",
            f"g.ts >= {dice.randint(dice.recipe.warmup_s, dice.recipe.duration_s) * 1000}",
        )
    )
    return Draft(dice.near(200, 260), f"{dice.raining()} AND {timing}", f"{READINGS}, p.ts - g.ts AS lag_ms")


def not_calm(dice: Dice) -> Draft:
    """No conjunct here is about one table alone."""
    where = f"NOT (g.mm <= {dice.randint(12, 18)} AND p.saturation < {dice.choice((97.5, 98.5))})"
    return Draft(dice.near(100, 160), where, f"{PAIRS}, g.mm * 2 - 0.25 AS adjusted")


def wet_catchments(dice: Dice) -> Draft:
    """Many pairs of nodes give the same row."""
    where = f"{dice.raining()} AND g.mm * p.saturation > {dice.randint(700, 1400)}"
    on = f"{dice.near(250, 400)} AND (g.land = p.land OR g.elevation <> p.elevation)"
    return Draft(on, where, "DISTINCT g.catchment, p.land")


def round_numbers(dice: Dice) -> Draft:
    amounts = ", ".join(f"{dice.randint(20, 180) / 10:g}" for _ in range(6))
    where = f"g.mm IN ({amounts}) AND p.saturation NOT BETWEEN 70 AND {dice.randint(80, 90)}"
    return Draft(f"{dice.near(300)} AND p.land <> '{dice.choice(LANDS)}'", where)


def spate(dice: Dice) -> Draft:
    select = "g.node AS gauge, g.ts AS gauge_ts, w.node AS weir, w.ts AS weir_ts, w.depth, w.flow, w.celsius"
    where = f"{dice.raining(3, 8)} AND (w.flow > {dice.randint(8, 20) * 100} OR w.celsius < -3.5)"
    return Draft(dice.near(300, 400).replace("p.pos", "w.pos"), where, select, "rain g JOIN stream w")


def bank_full(dice: Dice) -> Draft:
    where = f"w.depth * 20 + p.saturation > {dice.randint(115, 130)}.25 AND -w.celsius > -2"
    select = "DISTINCT w.node AS weir, p.node AS probe, w.depth * p.saturation AS pressure"
    return Draft("ST_DWithin(w.pos, p.pos, 220)", where, select, "stream w JOIN soil p")


def repeated(dice: Dice) -> Draft:
    select = dice.choice(("g.node AS gauge, p.land", "g.mm, p.saturation", "p.catchment"))
    return Draft(dice.near(200), f"{dice.raining()} AND {dice.soaked()}", select)


Family = Callable[[Dice], Draft]

_LOCAL: list[Family] = [catchment_alert, slope_risk]
_BASIN_WIDE: list[Family] = [watch_list, overland_flow, prolonged, sealed_surface, built_up]
_SELF_JOINS: list[Family] = [probe_drift, blocked_gauge]
_STREAMS: list[Family] = [spate, bank_full]
_REPEATED: list[Family] = [repeated]
_UNUSUAL: list[Family] = [rising, shared_downpour, same_moment, not_calm, wet_catchments, round_numbers]


def _families(dice: Dice, streams: bool) -> list[Family]:
    recipe = dice.recipe
    extra = _STREAMS * streams + _REPEATED * recipe.repeated_rows
    if recipe.workload == Workload.VARIED:
        families = [flash_flood, *_LOCAL, *_BASIN_WIDE, *_SELF_JOINS, *_UNUSUAL, *extra]
        dice.shuffle(families)
        return list(islice(cycle(families), recipe.queries))
    if recipe.workload == Workload.CROSSCHECK:
        return list(islice(cycle(_SELF_JOINS + extra), recipe.queries))
    first: list[Family] = [flag_where, flash_flood] if recipe.flag_where else [flash_flood]
    return list(islice([*first, *(_BASIN_WIDE + extra + 7 * _LOCAL) * recipe.queries], recipe.queries))


def draw_queries(recipe: Recipe, stations: tuple[Station, ...]) -> tuple[ScheduledQuery, ...]:
    dice = Dice(recipe, stations)
    families = _families(dice, streams=any(station.kind == "stream" for station in stations))
    queries = []
    for number, family in enumerate(families):
        earlier = families[:number].count(family)
        name, draft = family.__name__ + (f"_{earlier + 1}" if earlier else ""), family(dice)
        if recipe.workload == Workload.VARIED and family is not prolonged:
            size_s, advance_s = dice.choice(ODD_WINDOWS_S)
            draft = replace(draft, size_s=size_s, advance_s=advance_s)
        queries.append(ScheduledQuery(name, draft.sql(name)))
    if recipe.named and len(queries) > len(_BASIN_WIDE):
        queries[-1] = RAIN_BY_CATCHMENT
    return on_schedule(queries, dice)


def on_schedule(queries: list[ScheduledQuery], dice: Dice) -> tuple[ScheduledQuery, ...]:
    for number in dice.sample(range(len(queries)), math.ceil(dice.recipe.scheduled_share * len(queries))):
        queries[number] = _scheduled(queries[number], dice)
    return tuple(queries)


def _scheduled(query: ScheduledQuery, dice: Dice) -> ScheduledQuery:
    """Late, dropped early, or both."""
    first_s, last_s = dice.recipe.warmup_s // 2, dice.recipe.duration_s
    middle_s = (first_s + last_s) // 2
    submit_ms, drop_ms = dice.randint(first_s, middle_s) * 1000, dice.randint(middle_s, last_s) * 1000
    late, dropped = dice.choice(((True, False), (False, True), (True, True)))
    return replace(query, submit_ms=submit_ms if late else 0, drop_ms=drop_ms if dropped else None)
