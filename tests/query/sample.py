"""A small deployment with awkward columns, and DuckDB's view of it, for the query tests."""

from collections import Counter
from decimal import Decimal

import duckdb
import numpy as np
import pyarrow as pa

from meshjoin.deployment import Column, Deployment, Settings, Station, Table
from meshjoin.query.boxes import Readings
from meshjoin.query.join import Join
from meshjoin.query.logical import Block, Query
from meshjoin.query.pushdown.driver import plan_query

TABLES = {
    "rain": Table("rain", 10_000, 1, (Column("mm", 5, 1),)),
    "soil": Table("soil", 10_000, 1, (Column("saturation", 5, 2), Column("temp", 5, 0))),
}
# Node ids differ from indexes, and several pairs are exactly 5 m apart.
STATIONS = tuple(
    Station(node, kind, x, y, {"elevation": elevation, "owner": owner})
    for node, kind, x, y, elevation, owner in [
        (0, "base", 0, 0, 0, "authority"),
        (2, "rain", 0, 0, 3, "farm"),
        (3, "soil", 3, 4, -2, "O'Neill"),
        (5, "relay", 1, 1, 0, "authority"),
        (7, "rain", -3, 4, 1, "park"),
        (8, "soil", 0, 8, 3, "farm"),
        (9, "soil", 2, 0, 0, "park"),
        (12, "rain", 6, 8, -1, "farm"),
    ]
)
DEPLOYMENT = Deployment(Settings("sample", TABLES, warmup_ms=0, duration_ms=60_000), STATIONS)
SENSORS = [index for index, station in enumerate(STATIONS) if station.kind in TABLES]

_DUCKDB = duckdb.connect(config={"threads": 1})
_DUCKDB.execute("CREATE MACRO ST_DWithin(a, b, d) AS d >= 0 AND (a.x-b.x)**2 + (a.y-b.y)**2 <= d * d")


def select_sql(
    where: str = "TRUE", select: str = "a.node", tables: tuple[str, str] = ("rain", "soil"), on: str = "TRUE"
) -> str:
    return f"SELECT {select}\nFROM {tables[0]} a JOIN {tables[1]} b ON {on}\nWHERE {where}"


def statement(select: str) -> str:
    return f"CREATE QUERY q AS\n{select}\nWINDOW TUMBLING (SIZE 30 SECONDS);"


def query(select: str) -> Query:
    return plan_query(statement(select), DEPLOYMENT)


def block(select: str) -> Block:
    (only,) = query(select).blocks
    return only


def join(select: str) -> Join:
    return Join(block(select), DEPLOYMENT)


def readings(*rows: tuple[int, int, int, int]) -> Readings:
    """From rows of (index, ts, first value, second value)."""
    matrix = np.array(sorted(rows), np.int64).reshape(-1, 4)
    return Readings(matrix[:, 0], matrix[:, 1], matrix[:, 2:])


def bag(table: pa.Table) -> Counter[tuple]:
    return Counter(zip(*(column.to_pylist() for column in table.columns), strict=True))


def duckdb_answer(select: str, measured: Readings) -> pa.Table:
    """Each table also has `i`, the reading's index. Types are wide, so that DuckDB never overflows."""
    for table in TABLES.values():
        rows = [i for i, index in enumerate(measured.indexes) if STATIONS[index].kind == table.name]
        stations = [STATIONS[measured.indexes[i]] for i in rows]
        integers = {
            "i": rows,
            "ts": measured.ts[rows],
            "elevation": [station.static["elevation"] for station in stations],
            **{name: [getattr(station, name) for station in stations] for name in ("node", "x", "y")},
        }
        columns = {name: pa.array(values, pa.int64()) for name, values in integers.items()}
        columns["pos"] = pa.StructArray.from_arrays([columns["x"], columns["y"]], ["x", "y"])
        columns["kind"] = pa.array([station.kind for station in stations], pa.string())
        columns["owner"] = pa.array([station.static["owner"] for station in stations], pa.string())
        for position, column in enumerate(table.columns):
            values = [Decimal(int(value)).scaleb(-column.scale) for value in measured.values[rows, position]]
            columns[column.name] = pa.array(values, pa.decimal128(19, column.scale))
        _DUCKDB.register("incoming", pa.table(columns))
        _DUCKDB.execute(f"CREATE OR REPLACE TABLE {table.name} AS FROM incoming")
    return _DUCKDB.sql(select).to_arrow_table()
