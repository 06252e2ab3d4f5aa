"""A small deployment with NULLs, decimals and lookups, and what a plan promises, checked by DuckDB.

The tables here are built apart from the engine's own, in a database of their own.
"""

import math
from collections.abc import Iterable
from decimal import Decimal
from random import Random

import duckdb
import numpy as np
import pyarrow as pa

from meshjoin.deployment import Column, Deployment, Lookup, Settings, Station, Table
from meshjoin.query.algebra import conjunction
from meshjoin.query.boxes import Readings
from meshjoin.query.code import Predicate, Program
from meshjoin.query.compile import compile_predicate, compile_program, static_columns_of
from meshjoin.query.join import Join
from meshjoin.query.logical import (
    Block,
    Flags,
    Fold,
    Partials,
    Query,
    Totals,
    partials_columns,
)
from meshjoin.query.pushdown.driver import plan_query

TABLES = {
    "rain": Table("rain", 10_000, 1, (Column("mm", 5, 1),)),
    "soil": Table("soil", 10_000, 1, (Column("saturation", 5, 2), Column("temp", 5, 0))),
    "river": Table("river", 10_000, 1, (Column("level", 5, 2),)),
}
# Node ids differ from indexes, several pairs are exactly 5 m apart, and 0 stands beside NULL.
STATIONS = tuple(
    Station(node, kind, x, y, {"zone": zone, "name": name, "bank": bank and Decimal(bank)})
    for node, kind, x, y, zone, name, bank in [
        (0, "base", 0, 0, 1, None, None),
        (2, "rain", 0, 0, 1, "Weir 1", "0.500"),
        (3, "soil", 3, 4, 1, "Farm", None),
        (5, "relay", 1, 1, 2, None, None),
        (7, "rain", -3, 4, 0, None, "-0.250"),
        (8, "soil", 0, 8, 2, "Weir 2", "1.000"),
        (9, "soil", 2, 0, None, "Farm", "0.000"),
        (12, "rain", 6, 8, 1, "Farm", None),
        (13, "rain", 2, 3, None, "Park", "0.000"),
        (14, "soil", 6, 4, 1, None, "0.125"),
        (15, "soil", -3, 0, 0, "Park", "1.000"),
        (20, "river", 0, 4, 2, "Weir 3", "0.200"),
        (21, "river", 5, 5, 1, "Ford", "1.000"),
        (22, "rain", 0, 6, 2, "Park", "2.000"),
    ]
)
LOOKUPS = {
    "limits": Lookup(
        ("zone", "district", "warn"),
        ((0, "North", Decimal("0.150")), (1, "South", Decimal("1.000")), (3, "South", None)),
    ),
    "crews": Lookup(("zone", "crew", "size"), ((1, "A", 1), (1, "B", 2), (2, "A", 0), (None, "C", 3))),
}
DEPLOYMENT = Deployment(Settings("basin", TABLES, 0, 60_000), STATIONS, lookups=LOOKUPS)

_VALUES = [0, 1, -1, 2, 5, 10, -10, 15, 20, 25, 50, 100, 200, -25]
_FOLDS = {Fold.SUM: sum, Fold.MIN: min, Fold.MAX: max}

_DB = duckdb.connect(config={"threads": 1})
_DB.execute("""
    CREATE MACRO ST_DWithin(a, b, d) AS d >= 0 AND (a.x-b.x)**2 + (a.y-b.y)**2 <= d * d;
    CREATE MACRO ST_Distance(a, b) AS sqrt((a.x-b.x)**2 + (a.y-b.y)**2);
    CREATE TABLE places (node BIGINT, kind TEXT, x BIGINT, y BIGINT, zone BIGINT, name TEXT, bank DEC(18, 3));
    CREATE TABLE limits (zone BIGINT, district TEXT, warn DECIMAL(18, 3));
    CREATE TABLE crews (zone BIGINT, crew TEXT, size BIGINT);
    CREATE TABLE measured (node BIGINT, ts BIGINT, v0 DECIMAL(5, 0), v1 DECIMAL(5, 0));
    CREATE VIEW nodes AS SELECT *, {x: x, y: y} AS pos FROM places;
""")
_DB.executemany(
    "INSERT INTO places VALUES (?, ?, ?, ?, ?, ?, ?)",
    [(s.node, s.kind, s.x, s.y, *s.static.values()) for s in STATIONS],
)
for _name, _lookup in LOOKUPS.items():
    _DB.executemany(f"INSERT INTO {_name} VALUES (?, ?, ?)", _lookup.rows)


def plan(select: str, window: str = "TUMBLING (SIZE 30 SECONDS)") -> Query:
    return plan_query(f"CREATE QUERY q AS\n{select}\nWINDOW {window};", DEPLOYMENT)


def random_readings(random: Random) -> Readings:
    sensors = [index for index, station in enumerate(STATIONS) if station.kind in TABLES]
    rows = [
        (index, ts, random.choice(_VALUES), random.choice(_VALUES))
        for index in sensors
        for ts in sorted(random.sample(range(6), random.choice([0, 1, 2, 3])))
    ]
    matrix = np.array(rows, np.int64).reshape(-1, 4)
    return Readings(matrix[:, 0], matrix[:, 1], matrix[:, 2:])


def chosen(readings: Readings, mask: np.ndarray) -> Readings:
    return Readings(*(column[mask] for column in readings))


def answer(select: str, readings: Readings) -> pa.Table:
    nodes = np.array([station.node for station in STATIONS])[readings.indexes]
    columns = {"node": nodes, "ts": readings.ts, "v0": readings.values[:, 0], "v1": readings.values[:, 1]}
    _DB.register("incoming", pa.table(columns))
    for name, table in TABLES.items():
        values = ", ".join(
            f"(v{k} * {Decimal(1).scaleb(-c.scale)})::DECIMAL({c.precision}, {c.scale}) AS {c.name}"
            for k, c in enumerate(table.columns)
        )
        _DB.execute(f"""
            CREATE OR REPLACE TABLE {name} AS SELECT node, ts, {values}, nodes.* EXCLUDE (node)
            FROM incoming JOIN nodes USING (node) WHERE kind = '{name}'""")
    return _DB.sql(select).to_arrow_table()


def answer_from_partials(query: Query, partials: Partials) -> pa.Table:
    """The sensor tables are gone, so the rewritten SELECT cannot lean on them."""
    result = query.blocks[0].result
    assert isinstance(result, Flags | Totals) and query.over_partials
    columns = ", ".join(f"{name} BIGINT" for name in partials_columns(result))
    _DB.execute("".join(f"DROP TABLE IF EXISTS {name};" for name in [*TABLES, "partials"]))
    _DB.execute(f"CREATE TABLE partials ({columns})")
    if partials:
        rows = ", ".join(f"({', '.join(map(str, (STATIONS[i].node, *v)))})" for i, v in partials.items())
        _DB.execute(f"INSERT INTO partials VALUES {rows}")
    return _DB.sql(query.over_partials).to_arrow_table()


def needed(query: Query, readings: Readings) -> np.ndarray:
    """A mask of the readings that take part in some block's match."""
    mask = np.zeros(len(readings.ts), bool)
    for block in query.blocks:
        mask[np.concatenate(Join(block, DEPLOYMENT).matches(readings, readings))] = True
    return mask


def partials_on_nodes(join: Join, readings: Readings) -> Partials:
    """As the nodes would work them out: by their own code, a pair at a time."""
    block, result = join.block, join.block.result
    assert isinstance(result, Flags | Totals)
    terms = result.terms if isinstance(result, Totals) else ()
    whole = conjunction(block.static, *block.own, block.joint)
    columns = static_columns_of(whole, *(term.expr for term in terms))
    predicate = Predicate(compile_predicate(whole, columns))
    programs = [Program(compile_program(term.expr, columns)) for term in terms]
    sides = [
        [
            (int(index), (int(ts), *join.static_row(index, columns), *values.tolist()))
            for index, ts, values in zip(*readings, strict=True)
            if STATIONS[index].kind == table
        ]
        for table in block.tables
    ]
    pairs = [(a, b) for a in sides[0] for b in (sides[1] if len(sides) == 2 else [a])]
    each = [
        (pair[result.side][0], (1, *(program.run(pair[0][1], pair[1][1]) for program in programs)))
        for pair in pairs
        if predicate.holds(pair[0][1], pair[1][1])
    ]
    return _folded(result, each)


def regrouped(join: Join, partials: Partials, random: Random) -> Partials:
    """As relays might merge them: each station's tuple goes to any source that has the same keys."""
    result = join.block.result
    if not isinstance(result, Totals):
        return partials
    sources = sorted({*(join.right if result.side else join.left).tolist()})

    def any_of_group(index: int) -> int:
        keys = [join.static_array(key) for key in result.keys]
        return random.choice([other for other in sources if all(k[other] == k[index] for k in keys)])

    return _folded(result, [(any_of_group(index), values) for index, values in partials.items()])


def _folded(result: Flags | Totals, parts: Iterable[tuple[int, tuple[int, ...]]]) -> Partials:
    folds = [sum, *(_FOLDS[term.fold] for term in result.terms)] if isinstance(result, Totals) else [max]
    merged: dict[int, tuple[int, ...]] = {}
    for index, values in parts:
        if index in merged:
            values = tuple(fold(pair) for fold, *pair in zip(folds, merged[index], values, strict=True))
        merged[index] = values
    return merged


def rows_of(table: pa.Table, in_order: bool) -> list[str]:
    def shown(value: object) -> str:
        return f"{value + 0.0:.8g}" if isinstance(value, float) and math.isfinite(value) else repr(value)

    rows = [" ".join(map(shown, row)) for row in zip(*(c.to_pylist() for c in table.columns), strict=True)]
    return rows if in_order else sorted(rows)


def check_promise(query: Query, random: Random, in_order: bool = False) -> tuple[bool, bool]:
    """On one random window. Returns whether the answer had rows, and whether any reading stayed at home."""
    readings = random_readings(random)
    wanted = needed(query, readings)
    present = ~np.isin(readings.indexes, random.sample(range(len(STATIONS)), random.choice([0, 0, 3])))
    extra = np.array([random.random() for _ in wanted]) < random.choice([0, 0, 0.3])
    window = chosen(readings, present)
    truth = answer(query.select, window)
    given = answer(query.select, chosen(readings, present & (wanted | extra)))
    assert rows_of(given, in_order) == rows_of(truth, in_order), query.select
    if query.over_partials:
        join = Join(query.blocks[0], DEPLOYMENT)
        partials = join.partials(window)
        assert partials == partials_on_nodes(join, window), query.select
        given = answer_from_partials(query, regrouped(join, partials, random))
        assert given.schema == truth.schema, query.select
        assert rows_of(given, in_order) == rows_of(truth, in_order), query.select
    return truth.num_rows > 0, not wanted.all()


def checked(select: str) -> Query:
    query, random = plan(select), Random(select)
    for _ in range(6):
        check_promise(query, random, in_order=" ORDER BY " in select.rpartition(")")[2])
    return query


def sources(block: Block, deployment=DEPLOYMENT) -> list[int]:
    return [deployment.stations[index].node for index in Join(block, deployment).sources.nonzero()[0]]
