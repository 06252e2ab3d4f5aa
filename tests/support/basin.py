"""A few gauges and probes, real queries compiled for them, and readings to go with them."""

from functools import cache
from itertools import cycle
from random import Random

from meshjoin.deployment import Column, Deployment, Settings, Station, Table
from meshjoin.node import fragments
from meshjoin.node.join import merge, start_batch
from meshjoin.planner.compiler import compile_plan
from meshjoin.planner.placement import peaks, place
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.query.pushdown.driver import plan_query

ROUND_MS, PERIOD_MS, SOURCES = 60_000, 10_000, 14
TABLES = {
    "rain": Table("rain", PERIOD_MS, 20, (Column("mm", 5, 1),)),
    "soil": Table("soil", PERIOD_MS, 1, (Column("saturation", 5, 1),)),
}
SETTINGS = Settings("basin", TABLES, 240_000, 600_000, must_last_season=False)
_places = Random(1)
STATIONS = tuple(
    Station(node, kind, _places.randrange(400), _places.randrange(400), {"catchment": node % 3})
    for node, kind in enumerate(["base", *["rain", "soil"] * (SOURCES // 2), "relay"])
)
"""Gauges have odd ids, and probes even ones."""
DEPLOYMENT = Deployment(SETTINGS, STATIONS)
WORKLOAD = Workload(DEPLOYMENT)

_NEAR = "FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200)"
_GAUGES = "FROM rain a JOIN rain b ON ST_DWithin(a.pos, b.pos, 200)"
_RUNOFF = "r.mm > 2 AND r.mm > 2 * (100 - s.saturation)"
SELECTS = {
    "listing": f"SELECT r.node AS gauge, r.ts AS rain_ts, s.node, s.ts {_NEAR} WHERE {_RUNOFF}",
    "flags": f"SELECT DISTINCT s.node AS probe {_NEAR} WHERE {_RUNOFF}",
    "totals": f"""SELECT r.catchment, count(*) AS pairs, sum(r.mm * s.saturation) AS wetness,
        min(r.mm - s.saturation) AS least, max(s.saturation) AS most
        {_NEAR} WHERE r.mm > 0 GROUP BY r.catchment""",
    "by_probe": f"SELECT s.node, sum(r.mm) AS mm {_NEAR} WHERE {_RUNOFF} GROUP BY s.node",
    "self_totals": f"SELECT count(*) AS pairs, sum(a.mm - 2 * b.mm) AS gap {_GAUGES} WHERE a.mm >= b.mm",
    "self_listing": f"SELECT a.node AS one, a.ts AS one_ts, b.node, b.ts {_GAUGES} WHERE a.mm > b.mm + 9",
    "one_table": "SELECT catchment, count(*) AS n, sum(mm) AS mm FROM rain WHERE mm > 1 GROUP BY catchment",
}


class Compiled:
    """The named queries, all joined in the mesh. With several sizes of window, they take them in turn."""

    def __init__(
        self, *names: str, previous: bytes = b"", sizes_s: tuple[int, ...] = (30,), round_ms: int = ROUND_MS
    ) -> None:
        queries = {
            n: plan_query(f"CREATE QUERY {n} AS {SELECTS[n]} WINDOW TUMBLING (SIZE {s} SECONDS)", DEPLOYMENT)
            for n, s in zip(names, cycle(sizes_s), strict=False)
        }
        placed = place(WORKLOAD, queries, Strategy.PATH, round_ms)
        thinned = peaks(WORKLOAD, queries, placed, round_ms)
        self.log, serves = compile_plan(WORKLOAD, placed, round_ms, thinned, previous)
        self.plan = fragments.load(self.log, SETTINGS)
        self.joins = {serves[key][0]: WORKLOAD.join(each.block) for key, each in placed.items()}
        """By the number of its fragment: each query's join as the base would work it out."""


compiled = cache(Compiled)


WINDOWS = [((30,), 60_000), ((30,), 30_000), ((60,), 30_000), ((60, 30), 30_000), ((45, 30), 30_000)]
"""Sizes in seconds, and a round: it holds two windows, or one, or half of one, or they end in its middle."""


def weather(random: Random, end_ms: int, span_ms: int = ROUND_MS) -> dict[int, tuple]:
    """By node: a round's readings. Some sources are dry, some silent, and some sample in a burst."""
    readings = {}
    for station in (station for station in STATIONS if station.kind in TABLES):
        level = random.choice([0, 0, 30, 90, 150] if station.kind == "rain" else [400, 950, 990])
        step_ms, jitter = random.choice([PERIOD_MS] * 5 + [3_000]), random.choice([0, 12])
        times = range(end_ms - span_ms + station.node * 701 % step_ms, end_ms, step_ms)
        taken = tuple((ts, (level + random.randint(0, jitter),)) for ts in times)
        readings[station.node] = taken if random.random() > 0.05 else ()
    return readings


def logs(random: Random, end_ms: int, round_ms: int) -> dict[int, tuple]:
    """By node: all its readings until then, in weather that changes from round to round."""
    rounds = [weather(random, at_ms, round_ms) for at_ms in range(round_ms, end_ms + 1, round_ms)]
    return {node: sum((each[node] for each in rounds), ()) for node in rounds[0]}


def batch_of(plan, end_ms: int, readings: dict[int, tuple]):
    """All these nodes' rounds, merged in the order given."""
    first, *others = (start_batch(plan, plan.number_of[n], end_ms, log, None) for n, log in readings.items())
    for other in others:
        merge(plan, first, other)
    return first
