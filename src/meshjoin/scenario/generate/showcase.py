"""What a scenario needs to be shown to people: made-up names, a place on Earth, a night, and an alarm."""

from collections import Counter
from dataclasses import replace
from datetime import UTC, datetime
from itertools import product
from random import Random

from meshjoin.alarms.model import Rule
from meshjoin.scenario.model import Origin, Scenario, ScheduledQuery

ORIGIN = Origin(52.3, -3.7, datetime(2026, 11, 14, 2, tzinfo=UTC))
HEADS = "Alder", "Birch", "Cold", "Crow", "Fern", "Hazel", "Heron", "Mill", "Otter", "Rush", "Stone", "Thorn"
TAILS = "bank", "bridge", "brook", "combe", "dale", "ford", "holme", "mere", "moor", "wick"
INSTRUMENTS = {"rain": "gauge", "soil": "probe"}
WARNING = ScheduledQuery(
    "flood_warning",
    """CREATE QUERY flood_warning AS
SELECT g.node AS gauge, max(g.mm) AS mm, CASE WHEN max(g.mm) > 16 THEN 'severe' ELSE 'warning' END AS level
FROM rain g JOIN soil p ON ST_DWithin(g.pos, p.pos, 200)
WHERE g.mm > 8 AND p.saturation >= 95
GROUP BY g.node
WINDOW TUMBLING (SIZE 30 SECONDS)""",
)
RULE = Rule(place=("gauge",), value="mm", severity_column="level")


def as_showcase(scenario: Scenario) -> Scenario:
    """The alarm's query takes the place of the last one."""
    villages = [head + tail for head, tail in product(HEADS, TAILS)]
    Random(f"names {scenario.seed}").shuffle(villages)
    stations, counts = [], Counter[str]()
    for station in scenario.deployment.stations:
        cluster = int(station.static["cluster"] or 0)
        name = f"{villages[cluster % len(villages)]} {INSTRUMENTS.get(station.kind, station.kind)}"
        counts[name] += 1
        stations.append(replace(station, static={**station.static, "name": f"{name} {counts[name]}"}))
    rules = {WARNING.name: RULE.model_dump_json(exclude_defaults=True)} if len(scenario.queries) > 1 else {}
    deployment = replace(scenario.deployment, stations=tuple(stations), alarm_rules=rules)
    queries = (*scenario.queries[:-1], WARNING) if rules else scenario.queries
    return replace(scenario, deployment=deployment, queries=queries, origin=ORIGIN)
