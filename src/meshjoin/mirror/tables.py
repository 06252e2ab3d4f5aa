"""The mirror's tables, and the views over them. Only the views are promised: see docs/data.md.

Sensor tables and queries differ between deployments, so their tables are made when they are first needed, and
gain a column whenever one appears. Nothing is ever dropped or replaced, so grants and others' views survive.
"""

from collections.abc import Mapping
from datetime import UTC, datetime
from itertools import count
from typing import Any
from zlib import crc32

from sqlalchemy import (
    BigInteger,
    Boolean,
    Column,
    Connection,
    DateTime,
    Dialect,
    Double,
    MetaData,
    Table,
    Text,
    TypeDecorator,
    inspect,
)
from sqlalchemy.types import TypeEngine

LONGEST_NAME_BYTES = 63  # PostgreSQL cuts a longer one short


class Time(TypeDecorator[float]):
    """Given as Unix seconds. It is stored as what Grafana takes for a time from each database."""

    impl, cache_ok = Double, True

    def load_dialect_impl(self, dialect: Dialect) -> TypeEngine[Any]:
        return dialect.type_descriptor(Double() if dialect.name == "sqlite" else DateTime(timezone=True))

    def process_bind_param(self, value: float | None, dialect: Dialect) -> Any:
        return value if value is None or dialect.name == "sqlite" else datetime.fromtimestamp(value, UTC)


Kind = type[TypeEngine[Any]]

STATIONS: dict[str, Kind] = {
    "node": BigInteger,
    "kind": Text,
    "x": BigInteger,
    "y": BigInteger,
    "latitude": Double,
    "longitude": Double,
}
READINGS: dict[str, Kind] = {"time": Time, "node": BigInteger, "ts": BigInteger}
RESULTS: dict[str, Kind] = {
    "time": Time,
    "window_start": BigInteger,
    "window_end": BigInteger,
    "window_status": Text,
}
_WINDOW: dict[str, Kind] = {"time": Time, "query": Text, "window_start": BigInteger, "window_end": BigInteger}
WINDOWS: dict[str, Kind] = _WINDOW | {
    "status": Text,
    "final": Boolean,
    "total_rows": BigInteger,
    "provisional_rows": BigInteger,
    "missing": BigInteger,
    "no_reading": BigInteger,
    "report": BigInteger,
    "revision": BigInteger,
    "reported_at": Time,
}
MISSING_NODES: dict[str, Kind] = _WINDOW | {"node": BigInteger, "cause": Text}
PROGRESS: dict[str, Kind] = {
    "run_id": Text,
    "caught_up": Time,
    "report": BigInteger,
    "readings_cursor": Text,
    "listings": Text,
}
KEYS = {
    "stations": ("node",),
    "readings": ("node", "ts"),
    "windows": ("query", "window_start", "window_end"),
    "missing": ("query", "window_start", "window_end", "node"),
    "progress": ("run_id",),
}


def table_behind(db: Connection, view: str, kinds: Mapping[str, Kind]) -> Table:
    """Makes the view and its table, or adds the columns that they lack."""
    name, keys = name_of(f"mirror_{view}"), KEYS.get(view.partition("_")[0], ())
    columns = (
        Column(column, kind, primary_key=column in keys, autoincrement=False)
        for column, kind in kinds.items()
    )
    table, quoted = Table(name, MetaData(), *columns), db.dialect.identifier_preparer.quote_identifier
    if is_new := not inspect(db).has_table(name):
        table.create(db)
    present = {column["name"] for column in inspect(db).get_columns(name)}
    statements = [
        f"ALTER TABLE {quoted(name)} ADD COLUMN {quoted(column.name)} {column.type.compile(db.dialect)}"
        for column in table.c
        if column.name not in present
    ]
    if is_new and "time" in kinds:
        statements.append(f'CREATE INDEX {quoted(name_of(f"time_of_{view}"))} ON {quoted(name)} ("time")')
    # SQLite reads the star afresh each time, and PostgreSQL only when the view is defined.
    if is_new or (statements and db.dialect.name != "sqlite"):
        create = "CREATE" if is_new else "CREATE OR REPLACE"
        statements.append(f"{create} VIEW {quoted(name_of(view))} AS SELECT * FROM {quoted(name)}")
    for statement in statements:
        db.exec_driver_sql(statement)
    return table


def name_of(wanted: str) -> str:
    """In lower case, so that it needs no quotes. One that is too long ends in its checksum."""
    whole = wanted.lower().encode()
    if len(whole) <= LONGEST_NAME_BYTES:
        return whole.decode()
    return f"{whole[: LONGEST_NAME_BYTES - 9].decode(errors='ignore')}_{crc32(whole):08x}"


def column_names(db: Connection, view: str, fixed: Mapping[str, Kind], own: Mapping[str, Kind]) -> list[str]:
    """For the `own` columns. One gets underscores while its name is taken, or was once of another type."""
    table, names = name_of(f"mirror_{view}"), list(fixed)
    present = inspect(db).get_columns(table) if inspect(db).has_table(table) else []
    types = {column["name"]: column["type"].compile(db.dialect) for column in present}
    for wanted, kind in own.items():
        its_type = kind().compile(db.dialect)
        tries = (name_of(wanted + "_" * underscores) for underscores in count())
        names.append(next(n for n in tries if n not in names and types.get(n, its_type) == its_type))
    return names[len(fixed) :]
