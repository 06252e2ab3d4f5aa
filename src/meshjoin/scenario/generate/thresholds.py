"""What the queries in `shapes` compare readings with: a level for each node, and two lookup tables."""

import json
from dataclasses import replace
from decimal import Decimal
from random import Random

from meshjoin.deployment import GEOMETRY_COLUMN, STATIC_SCALE, Lookup, Station
from meshjoin.scenario.generate.recipe import Recipe

UNKNOWN_SHARE = 0.15  # of thresholds, which are NULL


def with_alarms(recipe: Recipe, stations: tuple[Station, ...]) -> tuple[Station, ...]:
    """Adds the static column `alarm`, which is a decimal, and is NULL for the base and some other nodes."""
    dice = Random(f"alarms {recipe.seed}")
    alarms = [None, _decimal(dice, 3, 14), *(_threshold(dice, 3, 14) for _ in stations[2:])]
    return tuple(replace(s, static={**s.static, "alarm": a}) for s, a in zip(stations, alarms, strict=True))


def draw_lookups(recipe: Recipe, stations: tuple[Station, ...]) -> dict[str, Lookup]:
    """Thresholds by catchment, and triangles between nodes, which thus lie on their boundaries."""
    dice = Random(f"lookups {recipe.seed}")
    catchments = sorted({int(station.static["catchment"] or 0) for station in stations})
    severe_mm = [_decimal(dice, 9, 15), *(_threshold(dice, 9, 15) for _ in catchments[1:])]
    thresholds = tuple(
        (number, f"district {number % 3}", _decimal(dice, 3, 8), severe)
        for number, severe in zip(catchments, severe_mm, strict=True)
    )
    zones = []
    for zone in ("north", "middle", "south"):
        corners = [[station.x, station.y] for station in dice.sample(stations, 3)]
        zones.append((zone, json.dumps({"type": "Polygon", "coordinates": [[*corners, corners[0]]]})))
    return {
        "thresholds": Lookup(("catchment", "district", "warning_mm", "severe_mm"), thresholds),
        "zones": Lookup(("zone", GEOMETRY_COLUMN), tuple(zones)),
    }


def _threshold(dice: Random, least: int, most: int) -> Decimal | None:
    return None if dice.random() < UNKNOWN_SHARE else _decimal(dice, least, most)


def _decimal(dice: Random, least: int, most: int) -> Decimal:
    """In steps of 0.05, so that half of them can be met exactly by a reading."""
    return Decimal(50 * dice.randint(20 * least, 20 * most)).scaleb(-STATIC_SCALE)
