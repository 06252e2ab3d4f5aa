"""Published reports and their rows, in the shapes that leave the base.

Everything here is read from the base's store and never from its memory. So reading holds up no
round, and gives the same answer after a restart. A report never changes, so it is safe to cache.
"""

from collections.abc import Sequence
from functools import lru_cache
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshjoin.base import store
from meshjoin.base.catalog.fleet import Fleet
from meshjoin.base.errors import Expired
from meshjoin.base.results.archive import Archive
from meshjoin.deployment import Station
from meshjoin.query.model import TS_LIMIT_MS
from meshjoin.scenario.model import Origin
from meshjoin.serve import schemas

CACHED_TABLES = 4  # enough for a few people paging at once
CACHED_QUERIES = 512
CACHED_REPORTS = 2_000


class Results:
    def __init__(self, archive: Archive, origin: Origin | None, run_id: str) -> None:
        self.archive, self.origin, self.run_id = archive, origin, run_id
        self.has_place = bool(origin and origin.has_place)
        self._encoded: dict[int, str] = {}
        self.matches = lru_cache(CACHED_QUERIES)(self._find_matches)
        self.table = lru_cache(CACHED_TABLES)(self._build_table)

    def describe(self, report: store.Report) -> schemas.Report:
        times = {
            "window_start": report.window_start,
            "window_end": report.window_end,
            "reported_at": report.reported_at,
        }
        return schemas.Report.model_validate(
            report._asdict()
            | {f"{name}_ms": time_ms for name, time_ms in times.items()}
            | {name: self.origin and self.origin.time_of(time_ms) for name, time_ms in times.items()}
            | {
                "id": f"{self.run_id}-{report.report}",
                "status": report.status,
                "kind": "summary" if report.is_summary else "listing",
                "provisional_rows": report.provisional_rows or 0,
                "missing": [
                    {"node": n, "cause": c} for n, c in zip(report.missing, report.causes, strict=True)
                ],
            }
        )

    def as_json(self, report: store.Report) -> str:
        """Encoded once, however many are following the news."""
        if (text := self._encoded.get(report.report)) is None:
            if len(self._encoded) >= CACHED_REPORTS:
                self._encoded.clear()
            text = self._encoded[report.report] = self.describe(report).model_dump_json()
        return text

    def windows_until(self, name: str, end_ms: int, limit: int) -> list[store.Report]:
        """Of all the queries that have had this name, oldest first."""
        ids = [record.id for record in self.archive.queries() if record.name.lower() == name.lower()]
        found = [report for id_ in ids for report in self.archive.windows_until(id_, end_ms, limit)]
        return sorted(found, key=lambda report: (report.window_end, report.report))[-limit:]

    def matches_at(self, time_ms: int) -> list[schemas.Matches]:
        """For each query that was running then, the last window that had ended."""
        newest = {
            record.name.lower(): report
            for record in self.archive.queries()
            for report in self.archive.windows_until(record.id, time_ms, 1)
        }
        return [
            self.matches(report.report)
            for report in newest.values()
            if time_ms < report.window_end + self.archive.answerer(report.query_id).query.advance_ms
        ]

    def node_columns(self, query_id: int) -> list[str]:
        """The items of the select list that say which node a reading came from."""
        return self.archive.answerer(query_id).columns_showing("node")

    def place(self, fleet: Fleet, node: Any) -> tuple[float, float] | None:
        """A column of nodes may also hold NULL, or whatever a subquery has given that name."""
        return self.position(fleet.stations[node]) if node in fleet.stations else None

    def position(self, station: Station) -> tuple[float, float]:
        """East, then north: in degrees if the scenario has an origin, and otherwise in metres."""
        if not (self.origin and self.has_place):
            return station.x, station.y
        latitude, longitude = self.origin.lat_lon_of(station.x, station.y)
        return round(longitude, 6), round(latitude, 6)

    def schema(self, query_id: int) -> pa.Schema:
        """Of the `table` of each of its reports."""
        return self._of_query(query_id, self.archive.no_rows(query_id)).schema

    def with_real_columns(
        self, table: pa.Table, times: Sequence[str], nodes: Sequence[str] = (), query_id: int | None = None
    ) -> pa.Table:
        """Adds a real time for each of these columns of times, and coordinates for each of nodes.

        A node stands where it did for the query, or with no query, at the first of the row's times."""
        for name, column in self._real_columns(table, times, nodes, query_id).items():
            if name not in table.column_names:
                table = table.append_column(name, column)
        return table

    def _stored(self, number: int) -> store.Report:
        """Callers name only reports that they have seen."""
        if report := self.archive.report(number):
            return report
        raise Expired(f"the store no longer holds report {number}")

    def _find_matches(self, number: int) -> schemas.Matches:
        report = self._stored(number)
        nodes = self.archive.matched_nodes(report) if report.total_rows else []
        return schemas.Matches(report=self.describe(report), nodes=nodes)

    def _build_table(self, number: int, scope: schemas.Scope) -> pa.Table:
        report = self._stored(number)
        return self._of_query(report.query_id, self.archive.rows(report, whole_window=scope == "window"))

    def _of_query(self, query_id: int, rows: pa.Table) -> pa.Table:
        times = self.archive.answerer(query_id).columns_showing("ts")
        return self.with_real_columns(rows, times, self.node_columns(query_id), query_id)

    def _real_columns(
        self, table: pa.Table, times: Sequence[str], nodes: Sequence[str], query_id: int | None
    ) -> dict[str, pa.Array]:
        if self.origin is None:
            return {}
        columns, start_ms = {}, round(self.origin.start.timestamp() * 1000)
        for name in times:
            is_time = pc.less(pc.abs(table[name]), TS_LIMIT_MS)
            times_ms = pc.if_else(is_time, pc.add(table[name], start_ms), None)
            columns[f"{name}_utc"] = times_ms.cast(pa.timestamp("ms", "UTC"))
        for name in nodes if self.has_place else ():
            fleets, fleet_of_row = self._fleets_of(table, times, query_id)
            named = table[name].combine_chunks().dictionary_encode()
            distinct = named.dictionary.to_pylist()
            places = [self.place(fleet, node) for fleet in fleets for node in distinct]
            place_of_row = pc.add(named.indices, pa.array(fleet_of_row * len(distinct)))
            for suffix, axis in (("latitude", 1), ("longitude", 0)):
                degrees = pa.array([place and place[axis] for place in places], pa.float64())
                columns[f"{name}_{suffix}"] = degrees.take(place_of_row)
        return columns

    def _fleets_of(
        self, table: pa.Table, times: Sequence[str], query_id: int | None
    ) -> tuple[list[Fleet], np.ndarray]:
        """The versions of the fleet that the rows have, and which of them each has."""
        newest = self.archive.fleet()
        if query_id is not None:
            return [newest.of_query(query_id)], np.zeros(len(table), int)
        fleets = list(newest.versions())[::-1]
        starts_ms = [fleet.change.from_ms for fleet in fleets if fleet.change]
        numbers = np.searchsorted(starts_ms, table[times[0]].to_numpy(), side="right")
        used, fleet_of_row = np.unique(numbers, return_inverse=True)
        return [fleets[number] for number in used], fleet_of_row
