"""One table's readings over a span, in order of time, with a row for each span that has none to show.

The mesh sends only what queries need, so the store has some of a node's readings, and proof of the spans in
which those are all. The proof is read before the readings are listed, and was committed with them. So where
no row says otherwise, no reading is lacking.
"""

import sqlite3
from collections.abc import Collection, Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from meshjoin.base.catalog.fleet import FLEET, with_changes
from meshjoin.base.evidence.records import whole_spans
from meshjoin.base.results.windows import KEPT_MS
from meshjoin.deployment import DAY_MS, Station, Table
from meshjoin.query.model import TS_LIMIT_MS
from meshjoin.query.sandbox.tables import decimal_column
from meshjoin.serve.exports.marked import MARK, Marked
from meshjoin.serve.exports.model import CannotExport, Series, described, free_name, real_times
from meshjoin.serve.results import Results
from meshjoin.store.errors import Removed
from meshjoin.store.file import require_whole
from meshjoin.store.tables import FIRST_WIDTH, floor_of, state_of, unpack_readings

STATUSES = pa.array(["measured", "unknown", "no reading", "removed", "marked bad"])
MEASURED, UNKNOWN, NO_READING, REMOVED, BAD = range(5)
SILENT_PERIODS = 2  # a longer wait for a reading is more than jitter
SLICE_BYTES = 2 << 20  # of chunks as they are stored, which is some 400,000 readings
STATION, START, END, STATUS, VALUES = range(5)  # the columns of rows while they are integers
OVERLAPS = "last_ms >= ?1 AND first_ms < ?2"
CHUNKS = {"readings": "data", "recalled": "readings"}  # the tables that hold them, and in which column


class _Chunk(NamedTuple):
    first_ms: int
    last_ms: int
    table: str
    number: int
    size_bytes: int


class ReadingsExport:
    node_columns: Sequence[str] = ("node",)

    def __init__(
        self,
        results: Results,
        table: Table,
        nodes: Collection[int],
        start_ms: int,
        end_ms: int,
        names: Collection[str] = (),
    ) -> None:
        """Of these nodes, and of whichever had one of those names at the time. With neither, of all."""
        self._names = set(names)
        self.name, self._results, self._table, self._nodes = table.name, results, table, set(nodes)
        self._changes = [each for each in results.archive.table_versions() if each.name == FLEET]
        self._deployment = with_changes(results.present(), self._changes)
        self._marks = [m for m in results.marks() if m.table == table.name and m.touches(start_ms, end_ms)]
        floor_ms = results.archive.floor().readings_ms
        self._kept_ms = floor_ms and floor_ms + KEPT_MS  # the margin would go while it was being read
        days_ms = range(start_ms - start_ms % DAY_MS, end_ms, DAY_MS)
        edges_ms = {start_ms, end_ms, self._kept_ms, *days_ms, *(each.loaded_ms for each in self._changes)}
        self._days = list(pairwise(sorted(ms for ms in edges_ms if start_ms <= ms <= end_ms)))
        self._found: dict[int, tuple[np.ndarray, dict[str, int]]] = {}  # by the start of a day
        stations = described(results, self._deployment.stations[:1])
        self._doubt_column = "time_doubt_ms" if results.archive.settings.drift_ppm else None
        self.schema = self._as_table(self._spans(MEASURED, np.empty((0, 3), np.int64)), stations).schema
        self.positions: Sequence[tuple[str, str]] = [(stations.column_names[2], stations.column_names[3])]

    def series(self, place: Sequence[str]) -> Series:
        if place:
            raise CannotExport("the place of a reading is its node")
        values = self.schema.names[4 : 4 + len(self._table.columns)]
        return Series("time", values, corrected=MARK if self._marks else None, mistimed=self._doubt_column)

    def tables(self) -> Iterator[pa.Table]:
        self._results.archive.read(_require_indexes)
        heard_ms, fleet = np.full(len(self._deployment.stations), TS_LIMIT_MS), None
        for start_ms, end_ms in self._days:
            version = max((each.version for each in self._changes if each.loaded_ms <= start_ms), default=0)
            if version != fleet:
                fleet, stations = version, self._deployment.as_of(version).stations
                columns = described(self._results, stations)
                is_asked = np.array([self._is_asked(each) for each in stations])
                present = np.flatnonzero(is_asked & [not each.is_absent for each in stations])
            if end_ms <= self._kept_ms:
                yield self._as_table(self._spans(REMOVED, _throughout(present, start_ms, end_ms)), columns)
                continue
            unknown, chunks = self._survey(present, start_ms, end_ms)
            for span in _slices(chunks, start_ms, end_ms):
                rows = np.concatenate(
                    [self._readings(chunks, is_asked, *span), self._spans(UNKNOWN, _within(unknown, *span))]
                )
                rows = np.concatenate([rows, self._silences(rows, present, heard_ms, *span)])
                order = np.argsort(rows[:, START] * len(stations) + rows[:, STATION], kind="stable")
                yield self._as_table(rows[order], columns)
        self._results.archive.read(_require_indexes)

    def _is_asked(self, station: Station) -> bool:
        is_named = not station.is_absent and not self._names.isdisjoint(station.names)
        is_chosen = is_named or station.node in self._nodes or not (self._nodes or self._names)
        return station.kind == self.name and is_chosen

    def _survey(self, stations: np.ndarray, start_ms: int, end_ms: int) -> tuple[np.ndarray, list[_Chunk]]:
        """The unknown spans of a day, and its chunks, as they were when that was first asked."""
        archive, span = self._results.archive, (start_ms, end_ms)

        def proved(db: sqlite3.Connection) -> list[np.ndarray]:
            # In one statement, since proof moves from the one table to the other.
            sql = f"SELECT data FROM evidence WHERE {OVERLAPS} UNION ALL SELECT evidence FROM recalled"
            records = db.execute(f"{sql} WHERE {OVERLAPS}", span).fetchall()
            each = (whole_spans(record) for (record,) in records)
            return [spans[np.isin(spans[:, STATION], stations)] for spans in each]

        def listed(db: sqlite3.Connection) -> list[_Chunk]:
            each = (
                f"SELECT first_ms, last_ms, '{table}', rowid, length({column}) FROM {table} WHERE {OVERLAPS}"
                for table, column in CHUNKS.items()
            )
            return list(map(_Chunk._make, db.execute(" UNION ALL ".join(each), span)))

        if found := self._found.get(start_ms):
            return found[0], [each for each in archive.read(listed) if each.number <= found[1][each.table]]
        known = np.concatenate([np.empty((0, 3), np.int64), *archive.read(proved)])
        unknown, chunks = _between(_within(known, *span), stations, *span), archive.read(listed)
        last = {table: max((c.number for c in chunks if c.table == table), default=0) for table in CHUNKS}
        self._found[start_ms] = unknown, last
        return unknown, chunks

    def _readings(self, chunks: list[_Chunk], is_asked: np.ndarray, start_ms: int, end_ms: int) -> np.ndarray:
        width, own = self._deployment.width, 2 + len(self._table.columns)

        def read(db: sqlite3.Connection) -> list[np.ndarray]:
            first_width, parts = state_of(db, FIRST_WIDTH), []
            for chunk in (each for each in chunks if each.last_ms >= start_ms and each.first_ms < end_ms):
                sql = f"SELECT {CHUNKS[chunk.table]} FROM {chunk.table} WHERE rowid = ?"
                [(data,)] = db.execute(sql, [chunk.number]).fetchall() or [(b"",)]
                if data or floor_of(db).readings_ms <= start_ms:
                    rows = unpack_readings(data, width, first_width)
                    is_wanted = is_asked.take(rows[:, 0], mode="clip") & (rows[:, 0] < len(is_asked))
                    rows = rows[is_wanted, :own]
                    parts.append(rows[(start_ms <= rows[:, 1]) & (rows[:, 1] < end_ms)])
            if start_ms < floor_of(db).readings_ms:
                raise Removed("the oldest of these readings were removed while they were being read")
            return parts

        found = np.concatenate([np.empty((0, own), np.int64), *self._results.archive.read(read)])
        # A reading may have been saved twice.
        found = found[np.unique(found[:, 1] * len(is_asked) + found[:, 0], return_index=True)[1]]
        return np.column_stack([found[:, :2], found[:, 1] + 1, np.full(len(found), MEASURED), found[:, 2:]])

    def _silences(
        self, rows: np.ndarray, stations: np.ndarray, heard_ms: np.ndarray, start_ms: int, end_ms: int
    ) -> np.ndarray:
        """`heard_ms` says, by station, since when it was silent as this slice began. It is moved on."""
        spans = _between(rows[np.isin(rows[:, STATION], stations), :STATUS], stations, start_ms, end_ms)
        since_ms = spans[:, START].copy()
        is_first, is_last = since_ms == start_ms, spans[:, END] == end_ms
        since_ms[is_first] = np.minimum(start_ms, heard_ms[spans[is_first, STATION]])
        heard_ms[:] = TS_LIMIT_MS
        heard_ms[spans[is_last, STATION]] = since_ms[is_last]
        is_long = spans[:, END] - since_ms >= SILENT_PERIODS * self._table.period_ms
        return self._spans(NO_READING, spans[is_long])

    def _spans(self, status: int, spans: np.ndarray) -> np.ndarray:
        rows = np.zeros((len(spans), VALUES + len(self._table.columns)), np.int64)
        rows[:, :STATUS], rows[:, STATUS] = spans, status
        return rows

    def _as_table(self, rows: np.ndarray, stations: pa.Table) -> pa.Table:
        is_measured, own = rows[:, STATUS] == MEASURED, stations.take(rows[:, STATION])
        ts, until_ts = pa.array(rows[:, START]), pa.array(rows[:, END], mask=is_measured)
        first = {"node": own["node"], "name": own["name"], "ts": ts, "time": real_times(self._results, ts)}
        table, values, statuses = self._table, rows[:, VALUES:], rows[:, STATUS]
        if self._marks:
            nodes = np.where(is_measured, own["node"].to_numpy(), -1)
            table, values, is_bad, ids = Marked.of(self._marks, self._table, nodes, rows[:, START], values)
            statuses = np.where(is_bad, BAD, statuses)
        last = {
            "status": STATUSES.take(statuses),
            "until_ts": until_ts,
            "until": real_times(self._results, until_ts),
            **{name: own[name] for name in own.column_names[2:]},
        }
        if self._doubt_column:
            bounds_ms = self._results.archive.doubts.bounds_ms(own["node"].to_numpy(), rows[:, START])
            last[self._doubt_column] = pa.array(bounds_ms, mask=~is_measured | (bounds_ms == 0))
        measured, sound = (
            pa.array(np.arange(len(rows)), mask=m) for m in (~is_measured, statuses != MEASURED)
        )
        if self._marks:
            last[MARK] = ids
        for at, column in enumerate(table.columns):
            first[free_name(column.name, first | last)] = decimal_column(values[:, at], column).take(sound)
        for at, column in enumerate(self._table.columns, VALUES) if self._marks else ():
            raw = decimal_column(rows[:, at], column).take(measured)
            last[free_name(f"{column.name}_raw", first | last)] = raw
        return pa.table(first | last)


def _require_indexes(db: sqlite3.Connection) -> list[None]:
    """Damage to one could hide a chunk, and leave its proof. So no file ends before this holds again."""
    require_whole(db, "readings_by_time", "recalled_by_time")
    return []


def _slices(chunks: list[_Chunk], start_ms: int, end_ms: int) -> Iterator[tuple[int, int]]:
    """Of about SLICE_BYTES each, if a chunk's readings are spread evenly over its span."""
    marks_ms, size_bytes = np.linspace(start_ms, end_ms, 289).astype(np.int64), np.zeros(289)
    if sum(each.size_bytes for each in chunks) > SLICE_BYTES:
        first_ms, last_ms, sizes = np.array([(*each[:2], each.size_bytes) for each in chunks]).T
        shares = np.clip((marks_ms[:, None] - first_ms) / (last_ms + 1 - first_ms), 0, 1)
        size_bytes = (shares * sizes).sum(axis=1)
    cuts_ms = marks_ms[1:][np.diff(size_bytes // SLICE_BYTES) > 0].tolist()
    return pairwise(sorted({start_ms, *cuts_ms, end_ms}))


def _throughout(stations: np.ndarray, start_ms: int, end_ms: int) -> np.ndarray:
    return np.column_stack(np.broadcast_arrays(stations, start_ms, end_ms))


def _within(spans: np.ndarray, start_ms: int, end_ms: int) -> np.ndarray:
    spans = np.column_stack([spans[:, STATION], spans[:, START:].clip(start_ms, end_ms)])
    return spans[spans[:, START] < spans[:, END]]


def _between(spans: np.ndarray, stations: np.ndarray, start_ms: int, end_ms: int) -> np.ndarray:
    """The parts of that time which each station's spans leave. They lie within it, and may overlap."""
    edges = (_throughout(stations, ms, ms) for ms in (start_ms, end_ms))
    spans = np.concatenate([spans, *edges])
    # On one line, with each station's time after that of the one before.
    starts, ends = (np.sort(spans[:, STATION] * TS_LIMIT_MS + spans[:, side]) for side in (START, END))
    (station, from_ms), (same, until_ms) = divmod(ends[:-1], TS_LIMIT_MS), divmod(starts[1:], TS_LIMIT_MS)
    return np.column_stack([station, from_ms, until_ms])[(station == same) & (from_ms < until_ms)]
