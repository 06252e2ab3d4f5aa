"""Random queries of every shape that the language has: flags, totals, rankings, subqueries and the rest.

Each shape is a function that puts one SELECT together from random pieces. Every one is deterministic:
an ORDER BY before a LIMIT ends with a key, and no floating-point number is sorted, rounded or compared.
"""

from collections.abc import Callable
from typing import NamedTuple

from meshjoin.deployment import Station
from meshjoin.scenario.generate.layout import LANDS
from meshjoin.scenario.generate.queries import Dice, on_schedule, window_clause
from meshjoin.scenario.generate.recipe import Recipe, Shape, Workload
from meshjoin.scenario.generate.sensors import tables_for
from meshjoin.scenario.model import ScheduledQuery

NEIGHBOURLY_SHARE = 0.85  # of the workload `neighbours`; the rest are of any shape
SHORT_WINDOWS_S = ((30, 30), (60, 60))
LONGEST_LISTED_S = 180, 60  # since the rows of a pair grow as the square of the window
MOST_BURSTING_S = 1_800  # a window times its tables' burst. Three tables cost the base the cube of that
WINDOWS_S = (
    *SHORT_WINDOWS_S * 3, (20, 20), (45, 45), (90, 90), (300, 300),
    (45, 15), (50, 20), (120, 30), (180, 60), (300, 60), (600, 300), (3600, 300),
)  # fmt: skip
ROLLING_WINDOWS_S = (
    (30, 30), (20, 10), (45, 15), (50, 20), (60, 30), (90, 90), (120, 30), (170, 70), (180, 60), (240, 120),
    (300, 10), (300, 60), (300, 300), (480, 30), (600, 60), (600, 300), (1800, 300), (3600, 300),
)  # fmt: skip


class Sensor(NamedTuple):
    """One table's column, and a condition on it that is sometimes true."""

    table: str
    column: str
    condition: str


class Pair(NamedTuple):
    """Neighbours a and b, a condition on their readings, and numbers that can be made of them."""

    join: str
    condition: str
    amounts: tuple[str, ...]


class Pieces(Dice):
    def __init__(self, recipe: Recipe, stations: tuple[Station, ...]) -> None:
        super().__init__(recipe, stations)
        self.has_streams = any(station.kind == "stream" for station in stations)

    def perhaps(self, sql: str, share: float = 0.3) -> str:
        return sql if self.random() < share else ""

    def sensor(self) -> Sensor:
        sensors = [
            Sensor("rain", "mm", self.raining(0, 10).removeprefix("g.")),
            Sensor("rain", "mm", f"mm BETWEEN {self.randint(1, 6)} AND {self.randint(7, 15)}"),
            Sensor("soil", "saturation", self.soaked().removeprefix("p.")),
            Sensor("soil", "saturation", f"saturation < {self.randint(70, 82)}"),
        ]
        streams = [Sensor("stream", "depth", "flow > 900"), Sensor("stream", "celsius", "celsius < 0")]
        return self.choice(sensors + streams * self.has_streams)

    def pair(self) -> Pair:
        if self.random() < 0.25:
            table, column = self.choice((("soil", "saturation"), ("rain", "mm")))
            order, gap = self.choice(("<", "<>")), f"abs(a.{column} - b.{column})"
            near = f"ST_DWithin(a.pos, b.pos, {self.choice((120, 160, 200))}) AND a.node {order} b.node"
            condition = self.choice(
                ("true", f"{gap} > {self.randint(1, 12)}", f"a.{column} > b.{column} + 2")
            )
            return Pair(f"{table} a JOIN {table} b ON {near}", condition, (gap, f"a.{column} + b.{column}"))
        near = self.near(150, 200, 200, 250) + self.perhaps(" AND p.elevation >= g.elevation", 0.15)
        condition = self.choice(
            (
                f"{self.raining(4, 10)} AND {self.soaked()}",
                f"{self.raining(4, 10)} AND {self.soaked()}",
                f"{self.raining(1, 4)} AND g.mm > {self.choice((1, 1.5, 2))} * (100 - p.saturation)",
                f"{self.raining(10, 16)} OR p.saturation > 98",
                self.raining(0, 3),
            )
        )
        amounts = ("a.mm * b.saturation", "a.mm - 2 * (100 - b.saturation)", "a.mm", "b.saturation")
        return Pair(f"rain a JOIN soil b ON {_as_pair(near)}", _as_pair(condition), amounts)

    def groups(self, *aliases: str) -> list[str]:
        """Static columns. With no aliases they are unqualified."""
        names = self.sample(
            ("catchment", "catchment", "land", "node", "elevation > 90"), self.choice((1, 1, 2))
        )
        prefixes = [f"{alias}." for alias in aliases] or [""]
        return list(dict.fromkeys(self.choice(prefixes) + name for name in names))

    def aggregates(self, amounts: tuple[str, ...], *others: str) -> str:
        usual = [f"{function}({self.choice(amounts)})" for function in ("sum", "sum", "avg", "min", "max")]
        chosen = self.sample([*usual, "count(*)", "count(*)", *others], self.randint(1, 3))
        return ", ".join(f"{item} AS value_{number}" for number, item in enumerate(chosen, start=1))


def _as_pair(sql: str) -> str:
    return sql.replace("g.", "a.").replace("p.", "b.")


def _grouped(groups: list[str], items: str, rest: str, having: str = "") -> str:
    keys = [f"{group} AS key_{number}" for number, group in enumerate(groups, start=1)]
    clauses = f"\nGROUP BY {', '.join(groups)}{having}" if groups else ""
    return f"SELECT {', '.join([*keys, items])}\n{rest}{clauses}"


def flags(pieces: Pieces) -> str:
    pair, side = pieces.pair(), pieces.choice("ab")
    items = pieces.choice((f"{side}.node", f"{side}.node", f"{side}.node, {side}.land", f"{side}.catchment"))
    return f"SELECT DISTINCT {items}\nFROM {pair.join}\nWHERE {pair.condition}"


def extent(pieces: Pieces) -> str:
    pair, side = pieces.pair(), pieces.choice("ab")
    rest = f"FROM {pair.join}\nWHERE {pair.condition}"
    return _grouped([f"{side}.catchment"], f"count(DISTINCT {side}.node) AS nodes", rest)


def pair_totals(pieces: Pieces) -> str:
    pair = pieces.pair()
    groups = pieces.groups(*pieces.choice(("a", "a", "b", "ab"))) if pieces.random() < 0.9 else []
    having = pieces.perhaps(f"\nHAVING count(*) > {pieces.randint(1, 20)}", 0.15)
    rest = f"FROM {pair.join}\nWHERE {pair.condition}"
    return _grouped(groups, pieces.aggregates(pair.amounts), rest, having)


def pair_listing(pieces: Pieces) -> str:
    pair, amount = pieces.pair(), pieces.choice(("{}", "({}) / 3", "CASE WHEN {} > 10 THEN 'high' END"))
    timing = pieces.perhaps(f" AND b.ts BETWEEN a.ts AND a.ts + INTERVAL {pieces.randint(3, 15)} SECONDS")
    items = (
        f"a.node AS one, a.ts AS one_ts, b.node AS other, b.ts AS other_ts, {amount.format(pair.amounts[0])}"
    )
    return f"SELECT {items} AS amount\nFROM {pair.join}\nWHERE ({pair.condition}){timing}"


def pairs(pieces: Pieces) -> str:
    pair = pieces.pair()
    rest = f"FROM {pair.join}\nWHERE {pair.condition}"
    counted = _grouped(["a.catchment"], "count(DISTINCT b.node) AS others", rest)
    return pieces.choice((f"SELECT DISTINCT a.node AS one, b.node AS other, b.land\n{rest}", counted))


def stream_totals(pieces: Pieces) -> str:
    """Over several columns of one side."""
    if not pieces.has_streams:
        return pair_totals(pieces)
    near = pieces.near(300, 400).replace("p.pos", "w.pos")
    condition = pieces.choice(("w.flow > 700", "w.flow > 100 * g.mm", "(g.mm > 12 OR w.celsius < w.depth)"))
    amounts = "g.mm * w.flow", "w.depth * w.flow", "w.celsius - g.mm", "abs(w.depth - g.mm) + w.celsius"
    rest = f"FROM rain g JOIN stream w ON {near}\nWHERE {pieces.raining(0, 6)} AND {condition}"
    grouped = _grouped([pieces.choice(("g.catchment", "w.node"))], pieces.aggregates(amounts), rest)
    return pieces.choice((grouped, grouped, f"SELECT DISTINCT w.node\n{rest}"))


def readings(pieces: Pieces) -> str:
    table, column, condition = pieces.sensor()
    items = pieces.choice(
        ("*", f"node, ts, {column}", "DISTINCT node, land", f"catchment, {column} - alarm AS excess")
    )
    static = pieces.perhaps(f" AND land LIKE '{pieces.choice(LANDS)[:2]}%'")
    return f"SELECT {items}\nFROM {table}\nWHERE {condition}{static}"


def totals(pieces: Pieces) -> str:
    table, column, condition = pieces.sensor()
    items = pieces.aggregates(
        (column, column, f"{column} - alarm"),
        "count(DISTINCT node)",
        f"count(*) FILTER (WHERE {condition})",
        f"median({column} * 1.00)",
        f"stddev_pop({column})",
    )
    groups = pieces.groups() if pieces.random() < 0.8 else []
    return _grouped(groups, items, f"FROM {table}" + pieces.perhaps(f"\nWHERE {condition}", 0.5))


def trend(pieces: Pieces) -> str:
    table, column, _ = pieces.sensor()
    if pieces.random() < 0.5:
        rise = f"arg_max({column}, ts) - arg_min({column}, ts)"
        return _grouped(["node"], f"{rise} AS rise", f"FROM {table}", f"\nHAVING {rise} > 0.1")
    step = f"{column} - lag({column}) OVER (PARTITION BY node ORDER BY ts)"
    return f"SELECT node, ts, {step} AS step\nFROM {table}\nQUALIFY step > 0.1"


def over_threshold(pieces: Pieces) -> str:
    rest = "FROM rain g JOIN thresholds t ON g.catchment = t.catchment\nWHERE g.mm >= t.warning_mm"
    level = "CASE WHEN g.mm >= t.severe_mm THEN 'severe' ELSE 'warning' END"
    alarming = "mm > alarm OR (alarm IS NULL AND mm > 12)"
    return pieces.choice(
        (
            f"SELECT DISTINCT g.node, t.district, {level} AS level\n{rest}",
            _grouped(["t.district"], pieces.aggregates(("g.mm - t.warning_mm",)), rest),
            f"SELECT node, ts, mm - alarm AS over_mm\nFROM rain\nWHERE {alarming}",
        )
    )


def zoned(pieces: Pieces) -> str:
    table, column, condition = pieces.sensor()
    rest = f"FROM {table} JOIN zones ON ST_Within(pos, geometry)\nWHERE {condition}"
    return pieces.choice(
        (f"SELECT DISTINCT zone, node\n{rest}", _grouped(["zone"], pieces.aggregates((column,)), rest))
    )


def ranking(pieces: Pieces) -> str:
    table, column, condition = pieces.sensor()
    key, score = pieces.choice(("node", "node", "catchment")), pieces.choice(("max", "min", "sum"))
    rest = f"FROM {table}" + pieces.perhaps(f"\nWHERE {condition}", 0.5)
    limit = f"LIMIT {pieces.randint(1, 5)}{pieces.perhaps(' OFFSET 1', 0.2)}"
    order = f"ORDER BY score {pieces.choice(('DESC', 'DESC', 'ASC'))}, {key}"
    return f"{_grouped([key], f'{score}({column}) AS score', rest)}\n{order}\n{limit}"


def three_tables(pieces: Pieces) -> str:
    third, condition = ("stream", "w.flow > 700") if pieces.has_streams else ("rain", "w.mm > g.mm")
    reach_m = 300 + pieces.recipe.separation_m * (pieces.recipe.shape == Shape.REGIONS)
    rest = (
        f"FROM rain g JOIN soil p ON {pieces.near(150, 200)}\n"
        f"JOIN {third} w ON ST_DWithin(p.pos, w.pos, {reach_m})\n"
        f"WHERE {pieces.raining(4, 9)} AND {pieces.soaked()} AND {condition}"
    )
    counted = _grouped(["w.catchment"], "count(DISTINCT p.node) AS probes", rest)
    return pieces.choice((f"SELECT DISTINCT w.node AS third, p.node AS probe\n{rest}", counted))


def outer_join(pieces: Pieces) -> str:
    join = f"FROM rain g LEFT JOIN soil p ON {pieces.near(150, 200)} AND {pieces.soaked()}"
    rest = f"{join}\nWHERE {pieces.raining(1, 8)}"
    counted = _grouped(["g.node"], "count(DISTINCT p.node) AS probes, max(p.saturation) AS wettest", rest)
    return pieces.choice((counted, f"SELECT DISTINCT g.node AS gauge, p.node AS probe\n{rest}"))


def absence(pieces: Pieces) -> str:
    partner = pieces.choice(
        (
            f"soil p WHERE {pieces.near(150, 200)} AND {pieces.soaked()}",
            "rain o WHERE o.node <> g.node AND ST_DWithin(g.pos, o.pos, 200) AND o.mm > g.mm",
        )
    )
    exists = f"{pieces.perhaps('NOT ', 0.75)}EXISTS (SELECT 1 FROM {partner})"
    return f"SELECT DISTINCT g.node\nFROM rain g\nWHERE {pieces.raining(1, 8)} AND {exists}"


def nested(pieces: Pieces) -> str:
    table, column, condition = pieces.sensor()
    peaks = f"SELECT node, catchment, max({column}) AS peak FROM {table} GROUP BY node, catchment"
    passing, raining = f"FROM {table} WHERE {condition}", f"FROM rain g WHERE {pieces.raining()}"
    operation = pieces.choice(("UNION", "INTERSECT", "EXCEPT"))
    return pieces.choice(
        (
            f"WITH peaks AS ({peaks})\n{_grouped(['catchment'], pieces.aggregates(('peak',)), 'FROM peaks')}",
            f"SELECT node, ts\nFROM {table}\nWHERE {column} = (SELECT max({column}) {passing})",
            f"SELECT node\nFROM nodes\nWHERE kind = '{table}' AND node NOT IN (SELECT node {passing})",
            f"SELECT catchment {passing}\n{operation}\nSELECT catchment {raining}",
        )
    )


QueryShape = Callable[[Pieces], str]

_NEIGHBOURLY: list[QueryShape] = [flags, flags, extent, pair_totals, pair_totals]
_ROLLING: list[QueryShape] = [*_NEIGHBOURLY, pairs, pair_listing, stream_totals, totals]
SHAPES: list[QueryShape] = [
    flags, extent, pair_totals, pair_listing, readings, totals, trend, over_threshold, zoned, ranking,
    three_tables, outer_join, absence, nested,
]  # fmt: skip


def draw_shaped_queries(recipe: Recipe, stations: tuple[Station, ...]) -> tuple[ScheduledQuery, ...]:
    pieces, queries = Pieces(recipe, stations), []
    fitting = [window for window in WINDOWS_S if 2 * window[0] <= recipe.duration_s - recipe.warmup_s]
    rolling = [each for each in ROLLING_WINDOWS_S if 2 * each[0] <= recipe.duration_s - recipe.warmup_s]
    burst = min(table.burst for table in tables_for(recipe, stations).values())
    for number in range(1, recipe.queries + 1):
        if recipe.workload == Workload.NEIGHBOURS and pieces.random() < NEIGHBOURLY_SHARE:
            shape, window = pieces.choice(_NEIGHBOURLY), pieces.choice(SHORT_WINDOWS_S)
        elif recipe.workload == Workload.ROLLING:
            shape, window = pieces.choice(_ROLLING), pieces.choice(rolling or SHORT_WINDOWS_S)
            window = min(window, LONGEST_LISTED_S) if shape is pair_listing else window
        else:
            shape, window = pieces.choice(SHAPES), pieces.choice(fitting or SHORT_WINDOWS_S)
            if shape is three_tables and window[0] * burst > MOST_BURSTING_S:
                window = LONGEST_LISTED_S
        name, clause = f"{shape.__name__}_{number}", window_clause(*window)
        for plural, singular in ((" 60 SECONDS", " 1 MINUTE"), (" 60 MINUTES", " 1 HOUR")):
            clause = clause.replace(plural, singular)
        queries.append(ScheduledQuery(name, f"CREATE QUERY {name} AS\n{shape(pieces)}\n{clause}"))
    return on_schedule(queries, pieces)
