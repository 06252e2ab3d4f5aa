"""A query's windows that end in a span, each as its latest report has it, under all the query's versions.

Every window is accounted for: one with no rows has a row that says so, and so has each run of windows with
no report. Damage to the index by which reports are found could hide one. Its window is then unreported, or
has an earlier revision, which is incomplete. So nothing passes for complete that is not.
"""

import heapq
import sqlite3
from collections.abc import Collection, Iterable, Iterator, Sequence
from functools import partial
from itertools import groupby, pairwise
from operator import attrgetter
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshjoin.base.results.answers import PROVISIONAL
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.sources import sources_of
from meshjoin.query.answers.tracing import Role
from meshjoin.query.marks import differing, marks_of
from meshjoin.query.sql.lineage import STATIC, TOTAL, origins_of
from meshjoin.query.sql.statement import read_windows
from meshjoin.query.windowing import Windowing
from meshjoin.serve.exports.marked import CALIBRATED, MARKED_SINCE
from meshjoin.serve.exports.model import TIME, CannotExport, Layout, Series, described, free_name, real_times
from meshjoin.serve.exports.texts import as_type, common_type, fits_a_double, is_number, terms_of
from meshjoin.serve.results import Results
from meshjoin.store.tables import QueryRecord, Report

PAGE_WINDOWS = 2_000
TABLE_ROWS = 20_000
DOUBTED = "doubtful_time_nodes"  # a column only where clocks drift


class _Window(NamedTuple):
    """Or a run of windows that have no report. The fields are an export's first columns."""

    window_start_ms: int
    window_end_ms: int
    window_status: str
    window_rows: int | None = None
    missing_nodes: int | None = None
    no_reading_nodes: int | None = None
    report: int | None = None
    revision: int | None = None
    query_id: int | None = None

    @classmethod
    def of(cls, report: Report) -> "_Window":
        status = "failed" if report.failure else report.status
        counts = report.total_rows, len(report.missing), len(report.no_reading)
        numbers = report.report, report.revision, report.query_id
        return cls(report.window_start, report.window_end, status, *counts, *numbers)


class ResultsExport:
    def __init__(self, results: Results, records: Sequence[QueryRecord], start_ms: int, end_ms: int) -> None:
        """`records` are all that were admitted under one name, oldest first."""
        self.name, self._results, self._span = records[-1].name, results, (start_ms, end_ms)
        self._last_report = max((r.report for r in results.archive.latest_reports(self.name, 1)), default=0)
        settings = results.present().settings
        by_text = {sql: read_windows(sql, settings.start_unix_ms) for sql in {each.sql for each in records}}
        self._windows = {record.id: by_text[record.sql] for record in records}
        self._dropped_ms = {record.id: record.dropped_ms for record in records}
        self._terms = terms_of(records, self._windows, settings, end_ms)
        self._lost_ms = results.epochs.lost_ms(records[0])
        self._stand_ins = results.archive.stand_ins()
        self._ids = [id_ for id_ in self._windows if any(self._reports(id_, 1))] or [records[-1].id]
        self._schemas = {id_: self._own_schema(id_) for id_ in self._ids}
        self._stations: dict[int, pa.Table] = {}  # by the version of the fleet
        fields = {"window_start": TIME, "window_end": TIME}
        fields |= {name: pa.string() if name == "window_status" else pa.int64() for name in _Window._fields}
        fields |= {DOUBTED: pa.int64()} if settings.drift_ppm else {}
        tables = set[str]().union(*(results.archive.answerer(id_).tables for id_ in self._ids))
        self._marks = [each for each in results.marks() if each.table.lower() in tables]
        fields |= {MARKED_SINCE: pa.bool_()} if self._marks else {}
        self._is_calibrated = not all(each.is_bad for each in self._marks)
        fields |= {CALIBRATED: pa.bool_()} if self._is_calibrated else {}
        empty = {id_: schema.empty_table() for id_, schema in self._schemas.items()}
        self._names = _free_names([name for each in self._schemas.values() for name in each.names], fields)
        derived = [name for id_, rows in empty.items() for name in self._derived(id_, rows)]
        self._derived_names = _free_names(derived, [*fields, *self._names.values()])
        places = {}
        for id_, rows in empty.items():
            for name, column in self._columns(id_, rows).items():
                fields[name] = common_type(fields.get(name, column.type), column.type)
            for node in results.node_columns(id_):
                axes = self._stations_of(id_).column_names[-2:]
                east, north = (self._derived_names[f"{node}_{axis}".lower()] for axis in axes)
                places[self._names[node.lower()]] = east, north
        doubles = {name for name, kind in fields.items() if kind == pa.float64()}
        self.schema = pa.schema(fields | dict.fromkeys(self._too_long(doubles), pa.string()))
        self.node_columns: Sequence[str] = list(places)
        self.positions: Sequence[tuple[str, str]] = list(places.values())

    def series(self, place: Sequence[str]) -> Series:
        """By default a place is told by nodes, or else by what follows from static columns alone."""
        answerers = {id_: self._results.archive.answerer(id_) for id_ in self._ids}
        names = {id_: [self._names[n.lower()] for n in each.schema.names] for id_, each in answerers.items()}
        known = dict.fromkeys(name for own in names.values() for name in own)
        if wrong := [name for name in place if name not in known]:
            raise CannotExport(f"{self.name} has no column {wrong[0]}: it has {', '.join(known)}")
        values, layouts = dict[str, None](), {}
        for id_, answerer in answerers.items():
            columns = list(zip(names[id_], answerer.schema.types, _origins(answerer), strict=True))
            nodes = [self._names[name.lower()] for name in answerer.columns_showing("node")]
            keys = [name for name, _, origin in columns if origin == STATIC]
            if computed := [
                name for name, kind, origin in columns if origin != STATIC and not is_number(kind)
            ]:
                traced = sources_of(answerer, answerer.schema.names, Role.WATCHES).traced
                keys = [n for at, n in enumerate(names[id_]) if n in keys or (n in computed and at in traced)]
            own = [name for name in dict.fromkeys(place) if name in names[id_]] or nodes or keys
            do_overlap = self._windows[id_].size_ms > self._windows[id_].advance_ms
            totals = [name for name, _, origin in columns if origin == TOTAL and not do_overlap]
            numbers = {name: kind for name, kind, _ in columns if is_number(kind)}
            layouts[id_] = Layout(own, nodes, totals, answerer.deployment.fleet.version, numbers)
            values |= dict.fromkeys(
                name for name in names[id_] if name not in (*own, *nodes, *keys, *computed)
            )
        if not values:
            raise CannotExport(f"{self.name} has no column of numbers to make a time series of")
        corrected = CALIBRATED if self._is_calibrated else None
        doubted, mistimed = (
            [MARKED_SINCE] * bool(self._marks),
            DOUBTED if self._results.archive.settings.drift_ppm else None,
        )
        return Series("window_end", list(values), layouts, corrected, doubted, mistimed)

    def tables(self) -> Iterator[pa.Table]:
        waiting, count = [], 0
        for window, report in self._in_order():
            doubted = report and len({doubt.node for doubt in self._results.archive.doubts_of(report)})
            waiting.append((window, self._rows(report) if report and report.total_rows else None, doubted))
            if (count := count + (window.window_rows or 1)) >= TABLE_ROWS or len(waiting) >= PAGE_WINDOWS:
                yield from self._as_tables(waiting)
                waiting, count = [], 0
        yield from self._as_tables(waiting)

    def _too_long(self, doubles: Collection[str]) -> Iterator[str]:
        """Those in which some version has an exact number that a double would change. Its type cannot
        tell."""
        for id_, schema in self._schemas.items():
            names = {f.name: self._names[f.name.lower()] for f in schema if not pa.types.is_floating(f.type)}
            if exact := [own for own, name in names.items() if name in doubles]:
                for rows in (self._rows(report) for report in self._reports(id_) if report.total_rows):
                    yield from (names[own] for own in exact if not fits_a_double(rows[own]))

    def _own_schema(self, query_id: int) -> pa.Schema:
        answerer = self._results.archive.answerer(query_id)
        return pa.schema([*answerer.schema, *[pa.field(PROVISIONAL, pa.bool_())] * answerer.query.is_summary])

    def _rows(self, report: Report) -> pa.Table:
        """An earlier release may have given the version's columns other names or types, or it another
        kind."""
        rows, schema = self._results.archive.rows(report, True), self._schemas[report.query_id]
        if rows.schema == schema:
            return rows
        columns = *rows.columns, pa.repeat(False, len(rows))
        return pa.table(list(map(as_type, columns, schema.types)), schema=schema)

    def _in_order(self) -> Iterator[tuple[_Window, Report | None]]:
        windows = heapq.merge(*map(self._of_version, self._windows), key=lambda each: each[0].window_end_ms)
        for status, group in groupby(windows, lambda each: None if each[1] else each[0].window_status):
            if status:
                starts_ms, ends_ms = zip(*(run[:2] for run, _ in group), strict=True)
                yield _Window(min(starts_ms), max(ends_ms), status), None
            else:
                yield from group

    def _of_version(self, query_id: int) -> Iterator[tuple[_Window, Report | None]]:
        windows, (after_ms, until_ms) = self._windows[query_id], self._terms[query_id]
        after_ms = max(after_ms, self._span[0])
        for report in self._reports(query_id) if query_id in self._schemas else ():
            for window in self._lacking(windows, after_ms, min(report.window_end - 1, until_ms)):
                yield window, None
            yield _Window.of(report), report
            after_ms = max(after_ms, windows.end_of(report.window_start))
        for window in self._lacking(windows, after_ms, until_ms):
            yield window, None

    def _lacking(self, windows: Windowing, after_ms: int, until_ms: int) -> Iterator[_Window]:
        """For those that end in this span."""
        if _starts_ms(windows, after_ms, until_ms):
            kept_ms = min(max(self._results.archive.floor().windows_ms, after_ms), until_ms)
            lost_ms = (min(max(ms, kept_ms), until_ms) for ms in self._lost_ms)
            spans = pairwise([after_ms, kept_ms, *lost_ms, until_ms])
            for status, span in zip(("removed", "unreported", "lost", "unreported"), spans, strict=True):
                if starts_ms := _starts_ms(windows, *span):
                    yield _Window(starts_ms[0], windows.end_of(starts_ms[1]), status)

    def _reports(self, query_id: int, at_once: int = PAGE_WINDOWS) -> Iterator[Report]:
        """The last word on each window, as it was when the export began. It may be an old stand-in."""
        first_ms, last_ms = _starts_ms(self._windows[query_id], *self._span) or (0, -1)
        remade = (
            r for r in self._stand_ins if r.query_id == query_id and first_ms <= r.window_start <= last_ms
        )
        start_of = attrgetter("window_start")
        both = heapq.merge(sorted(remade, key=start_of), self._chained(query_id, at_once), key=start_of)
        if (dropped_ms := self._dropped_ms[query_id]) is not None:  # see `Catalog.has_given_up`
            both = (each for each in both if each.window_end <= dropped_ms)
        return ([*reports][-1] for _, reports in groupby(both, start_of))

    def _chained(self, query_id: int, at_once: int) -> Iterator[Report]:
        def read(first_ms: int, db: sqlite3.Connection) -> list[Report]:
            sql = """SELECT * FROM reports WHERE report IN (
                SELECT max(report) FROM reports WHERE query_id = ? AND window_start BETWEEN ? AND ?
                AND +report <= ? GROUP BY window_start ORDER BY window_start LIMIT ?)"""
            rows = db.execute(sql, [query_id, first_ms, last_ms, self._last_report, at_once]).fetchall()
            page = {report.window_start: report for report in map(Report.of_row, rows)}
            if not all(r.query_id == query_id and first_ms <= ms <= last_ms for ms, r in page.items()):
                raise sqlite3.DatabaseError("an index leads to the wrong report")
            return [page[start_ms] for start_ms in sorted(page)]

        first_ms, last_ms = _starts_ms(self._windows[query_id], *self._span) or (0, -1)
        while page := self._results.archive.read(partial(read, first_ms)):
            yield from page
            first_ms = page[-1].window_start + 1

    def _as_tables(self, waiting: list[tuple[_Window, pa.Table | None, int | None]]) -> Iterator[pa.Table]:
        for query_id, group in groupby(waiting, lambda each: each[0].query_id):
            windows, answers, doubted = zip(*group, strict=True)
            counts = np.array([len(rows) if rows else 0 for rows in answers])
            owners = np.repeat(np.arange(len(windows)), np.maximum(counts, 1))
            columns = {
                name: pa.array(cells, self.schema.field(name).type).take(owners)
                for name, cells in zip(_Window._fields, zip(*windows, strict=True), strict=True)
            }
            if self._results.archive.settings.drift_ppm:
                columns[DOUBTED] = pa.array(doubted, pa.int64()).take(owners)
            for name, wanted in (MARKED_SINCE, self._marks), (CALIBRATED, self._is_calibrated):
                if wanted and query_id:
                    flags = (
                        self._marked(name, query_id, *each) for each in zip(windows, answers, strict=True)
                    )
                    columns[name] = pa.array([flag for own in flags for flag in own], pa.bool_())
            for name in "window_start", "window_end":
                columns[name] = real_times(self._results, columns[f"{name}_ms"])
            if query_id and counts.any():
                rows, has_row = pa.concat_tables(filter(None, answers)).combine_chunks(), counts[owners] > 0
                rows = pa.table(self._columns(query_id, rows))
                rows = rows.take(pa.array(has_row.cumsum() - 1, mask=~has_row))
                for name in rows.column_names:
                    columns[name] = as_type(rows[name], self.schema.field(name).type)
            cells = [columns.get(field.name, pa.nulls(len(owners), field.type)) for field in self.schema]
            yield pa.table(cells, schema=self.schema)

    def _marked(self, column: str, query_id: int, window: _Window, rows: pa.Table | None) -> list[bool]:
        """For each row, or for a window that has none: whether a later change of marks could change it, or
        whether a correction that it honours could have."""
        version = self._results.archive.answerer(query_id)
        span, index_of = (
            (version.reach_ms(window.window_start_ms), window.window_end_ms),
            version.deployment.index_of,
        )
        marks = marks_of(version.deployment)
        sides = (marks, self._marks) if column == MARKED_SINCE else ([m for m in marks if not m.is_bad], [])
        nodes = differing(*sides, *span) & index_of.keys()
        stations = version.deployment.stations
        nodes = {
            node
            for node, at in zip(nodes, map(index_of.__getitem__, nodes), strict=True)
            if any(join.sources[at] or stations[at].is_absent for join in version.joins)
        }
        if not rows or not nodes:
            return [bool(nodes)] * (len(rows) if rows else 1)
        return version.provisional(rows.select(range(len(version.schema))), nodes)

    def _columns(self, query_id: int, rows: pa.Table) -> dict[str, pa.ChunkedArray]:
        """A version's own, and those derived from them, by their names in the export."""
        own = {self._names[name.lower()]: rows[name] for name in rows.column_names}
        derived = self._derived(query_id, rows)
        return own | {self._derived_names[name.lower()]: column for name, column in derived.items()}

    def _derived(self, query_id: int, rows: pa.Table) -> dict[str, pa.ChunkedArray]:
        """Real times, and each node's name and position."""
        stations, columns = self._stations_of(query_id), self._results.real_times(query_id, rows)
        for node in self._results.node_columns(query_id):
            own = stations.take(pc.index_in(rows[node].cast(pa.int64()), stations["node"].combine_chunks()))
            columns |= {f"{node}_{name}": own[name] for name in own.column_names[1:]}
        return columns

    def _stations_of(self, query_id: int) -> pa.Table:
        deployment = self._results.archive.answerer(query_id).deployment
        if (fleet := deployment.fleet.version) not in self._stations:
            self._stations[fleet] = described(self._results, deployment.stations)
        return self._stations[fleet]


def _free_names(wanted: Iterable[str], taken: Collection[str]) -> dict[str, str]:
    """A name for each that is not taken, by the wanted one in lower case."""
    names: dict[str, str] = {}
    for name in wanted:
        names.setdefault(name.lower(), free_name(name, [*taken, *names.values()]))
    return names


def _starts_ms(windows: Windowing, after_ms: int, until_ms: int) -> tuple[int, int] | None:
    """Of the first and the last window that end after the one moment, and by the other."""
    first_ms = max(windows.first_ending_from(after_ms + 1), windows.first_from(0))
    last_ms = windows.last_before(windows.first_ending_from(until_ms + 1))
    return (first_ms, last_ms) if first_ms <= last_ms else None


def _origins(answerer: Answerer) -> list[str | None]:
    """STATIC for a column of nodes.csv or of a lookup table, and TOTAL for a sum or a count."""
    sensors, tables = answerer.deployment.settings.tables.items(), {}
    measured = {name.lower(): {"ts", *(c.name.lower() for c in table.columns)} for name, table in sensors}
    for table, columns in answerer.sandbox.columns_of(answerer.tables).items():
        tables[table] = [(name, None if name in measured.get(table, ()) else STATIC) for name, _ in columns]
    return origins_of(answerer.tree, tables, len(answerer.schema))
