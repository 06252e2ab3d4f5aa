"""Follows the API, and writes what is new into the mirror.

Each page is committed together with the place that it leads up to. So the mirror may be killed at any moment,
and neither skips nor repeats anything. A report replaces whatever the mirror held of its window, status and
rows together, so no reader sees the rows of one revision with the status of another.
"""

import io
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import islice
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from sqlalchemy import (
    BigInteger,
    Boolean,
    Column,
    Connection,
    Double,
    Engine,
    MetaData,
    Table,
    Text,
    create_engine,
    event,
    exc,
    inspect,
    select,
)
from sqlalchemy.dialects import postgresql, sqlite

from meshjoin.base.errors import StoreError
from meshjoin.base.store.engines import url_of
from meshjoin.base.store.schema.core import lease
from meshjoin.client import Mesh
from meshjoin.mirror import tables
from meshjoin.mirror.tables import Kind, Time, name_of
from meshjoin.serve.downloads import as_text
from meshjoin.serve.errors import ApiError
from meshjoin.serve.schemas import Report, Station

REPORTS_AT_ONCE = 200
DAY_MS = 86_400_000
MIRROR_LOCK = int.from_bytes(b"mjmirror")  # the key of an advisory lock in PostgreSQL

Rows = list[dict[str, Any]]


class Mirror:
    def __init__(
        self, mesh: Mesh, location: str, listings: Collection[str] = (), keep_days: float = 30
    ) -> None:
        """It copies the rows of all summaries, and of these listings. Raises ApiError or StoreError."""
        self._mesh, self._keep_ms = mesh, round(keep_days * DAY_MS)
        self._listings = ",".join(sorted({name.lower() for name in listings}))
        self._engine, self._stations = _engine(location), list[Station]()
        self._tables: dict[tuple[str, tuple[tuple[str, Kind], ...]], tuple[Table, list[str]]] = {}

    def close(self) -> None:
        self._engine.dispose()

    def catch_up(self) -> None:
        """With all that the base had when this began. After ApiError or StoreError, call it again."""
        deployment, now_ms = self._mesh.deployment(), self._mesh.status().now_ms
        self._run_id, self._from_ms = deployment.run_id, now_ms - self._keep_ms
        self._start_s = deployment.start.timestamp() if deployment.start else 0.0
        with self._step() as (db, _):
            if deployment.stations != self._stations:
                self._put_stations(db, [station.model_dump() for station in deployment.stations])
            for view, kinds in (("windows", tables.WINDOWS), ("missing_nodes", tables.MISSING_NODES)):
                self._table(db, view, kinds)
        self._stations = deployment.stations
        while self._copy_reports(now_ms) | self._copy_readings(now_ms):
            pass
        with self._step() as (db, progress):
            progress["caught_up"] = self._time(now_ms)
            for name in inspect(db).get_table_names():
                if name.startswith(
                    tuple(f"mirror_{of}" for of in ("readings", "results", "windows", "missing"))
                ):
                    dated = Table(name, MetaData(), Column("time", Time))
                    db.execute(dated.delete().where(dated.c.time < self._time(self._from_ms)))

    @contextmanager
    def _step(self) -> Iterator[tuple[Connection, dict[str, Any]]]:
        """One transaction, and the progress that it is to update. Two mirrors of one database take turns."""
        try:
            with self._engine.begin() as db:
                is_sqlite = db.dialect.name == "sqlite"
                db.exec_driver_sql(
                    "BEGIN IMMEDIATE" if is_sqlite else f"SELECT pg_advisory_xact_lock({MIRROR_LOCK})"
                )
                table, _ = self._table(db, "progress", tables.PROGRESS)
                progress = self._progress(db, table)
                yield db, progress
                db.execute(table.update().values(progress))
        except BaseException as error:
            self._tables.clear()  # some may have been made in this transaction
            if isinstance(error, exc.DBAPIError):
                raise StoreError(f"the mirror cannot be written: {str(error.orig).strip()}") from error
            raise

    def _progress(self, db: Connection, table: Table) -> dict[str, Any]:
        first = {"run_id": self._run_id, "report": 0, "readings_cursor": "0-0", "listings": self._listings}
        if not (found := db.execute(select(*table.c[tuple(first)])).mappings().first()):
            if inspect(db).has_table(lease.name):
                raise ForeignMirror("this database is a base's own store: give the mirror another")
            db.execute(table.insert(), first)
            return first
        if found["run_id"] != self._run_id:
            raise ForeignMirror("this database is the mirror of another mesh: give each mesh its own")
        # The rows of a listing that has been added are lacking from the start.
        is_wider = not set(filter(None, self._listings.split(","))) <= set(found["listings"].split(","))
        return dict(found) | {"listings": self._listings} | ({"report": 0} if is_wider else {})

    def _copy_reports(self, until_ms: int) -> bool:
        """Returns whether there may be more from before that time. So does `_copy_readings`."""
        with self._step() as (db, progress):
            page = list(islice(self._mesh.reports(after=progress["report"]), REPORTS_AT_ONCE))
            for report in (report for report in page if report.window_end_ms >= self._from_ms):
                self._put_window(db, report)
                if report.kind == "summary" or report.query.lower() in self._listings.split(","):
                    self._put_rows(db, report)
            progress["report"] = page[-1].report if page else progress["report"]
        return bool(page) and page[-1].reported_at_ms <= until_ms

    def _copy_readings(self, until_ms: int) -> bool:
        with self._step() as (db, progress):
            new = self._mesh.new_readings(progress["readings_cursor"])
            for name, own in new.tables.items():
                table, columns = self._table(
                    db, f"readings_{name}", tables.READINGS, dict.fromkeys(own.values, Double)
                )
                rows = [
                    {
                        "time": self._time(ts),
                        "node": node,
                        "ts": ts,
                        **dict(zip(columns, values, strict=True)),
                    }
                    for node, ts, *values in zip(own.node, own.ts_ms, *own.values.values(), strict=True)
                    if ts >= self._from_ms
                ]
                insert = sqlite.insert(table) if db.dialect.name == "sqlite" else postgresql.insert(table)
                if rows:
                    db.execute(insert.on_conflict_do_nothing(), rows)
            has_moved, progress["readings_cursor"] = new.cursor != progress["readings_cursor"], new.cursor
        return has_moved and all(ts <= until_ms for own in new.tables.values() for ts in own.ts_ms[-1:])

    def _put_stations(self, db: Connection, stations: Rows) -> None:
        names = dict.fromkeys(name for station in stations for name in station["static"])
        static = pa.table({name: [each["static"].get(name) for each in stations] for name in names})
        fixed = [{name: station[name] for name in tables.STATIONS} for station in stations]
        table, own = self._rows_of(db, "stations", tables.STATIONS, static)
        _replace(db, table, {}, [a | b for a, b in zip(fixed, own or [{}] * len(fixed), strict=True)])

    def _put_window(self, db: Connection, report: Report) -> None:
        window = self._window(report) | {"query": report.query}
        counts = {"missing": len(report.missing), "no_reading": len(report.no_reading)}
        facts = report.model_dump(
            include={"status", "final", "total_rows", "provisional_rows", "report", "revision"}
        )
        row = facts | counts | {"reported_at": self._time(report.reported_at_ms)}
        _replace(db, self._table(db, "windows", tables.WINDOWS)[0], window, [row])
        causes = dict.fromkeys(report.no_reading, "no reading") | {
            each.node: each.cause for each in report.missing
        }
        rows = [{"node": node, "cause": cause} for node, cause in causes.items()]
        _replace(db, self._table(db, "missing_nodes", tables.MISSING_NODES)[0], window, rows)

    def _put_rows(self, db: Connection, report: Report) -> None:
        found = pq.read_table(io.BytesIO(self._mesh.download(report.report, "parquet")))
        table, rows = self._rows_of(db, f"results_{report.query}", tables.RESULTS, found)
        _replace(db, table, self._window(report), [row | {"window_status": report.status} for row in rows])

    def _rows_of(
        self, db: Connection, view: str, fixed: Mapping[str, Kind], own: pa.Table
    ) -> tuple[Table, Rows]:
        typed = [_typed(column) for column in own.columns]
        kinds = {name: kind for name, (kind, _) in zip(own.column_names, typed, strict=True)}
        table, names = self._table(db, view, fixed, kinds)
        return table, [dict(zip(names, row, strict=True)) for row in zip(*(v for _, v in typed), strict=True)]

    def _table(
        self, db: Connection, view: str, fixed: Mapping[str, Kind], own: Mapping[str, Kind] | None = None
    ) -> tuple[Table, list[str]]:
        """And the names that it has for the `own` columns."""
        own = own or {}
        if (key := (name_of(view), tuple(own.items()))) not in self._tables:
            names = tables.column_names(db, view, fixed, own)
            kinds = {**fixed, **dict(zip(names, own.values(), strict=True))}
            self._tables[key] = tables.table_behind(db, view, kinds), names
        return self._tables[key]

    def _window(self, report: Report) -> dict[str, Any]:
        start_ms, end_ms = report.window_start_ms, report.window_end_ms
        return {"time": self._time(end_ms), "window_start": start_ms, "window_end": end_ms}

    def _time(self, time_ms: int) -> float:
        return self._start_s + time_ms / 1000


class ForeignMirror(ApiError):
    """Trying again will not help."""


def _engine(location: str) -> Engine:
    """In SQLite, readers must not wait for the mirror, and it begins its own transactions."""
    if (url := url_of(location)).drivername != "sqlite":
        return create_engine(url, hide_parameters=True, pool_pre_ping=True)
    engine = create_engine(url, hide_parameters=True, connect_args={"isolation_level": None, "timeout": 60})
    event.listen(engine, "connect", lambda connection, _: connection.execute("PRAGMA journal_mode = WAL"))
    return engine


def _replace(db: Connection, table: Table, key: Mapping[str, Any], rows: Sequence[Mapping[str, Any]]) -> None:
    db.execute(table.delete().filter_by(**key))
    if rows:
        db.execute(table.insert(), [{**key, **row} for row in rows])


def _typed(column: pa.ChunkedArray) -> tuple[Kind, list[Any]]:
    kind = column.type
    if pa.types.is_timestamp(kind):
        return Time, [time and time.timestamp() for time in column.to_pylist()]
    if pa.types.is_boolean(kind) or pa.types.is_signed_integer(kind):
        return Boolean if pa.types.is_boolean(kind) else BigInteger, column.to_pylist()
    if pa.types.is_integer(kind) or pa.types.is_floating(kind) or pa.types.is_decimal(kind):
        return Double, [None if value is None else float(value) for value in column.to_pylist()]
    return Text, [text and text.replace("\0", "") for text in as_text(column).to_pylist()]
