"""Published reports and their rows, in the shapes that leave the base.

Everything here is read from the base's store and never from its memory. So reading holds up no
round, and gives the same answer after a restart. A report never changes, so it is safe to cache.
"""

from collections.abc import Callable, Iterable
from functools import lru_cache

import pyarrow as pa
import pyarrow.compute as pc

from meshjoin.base.results.epochs import Announcement, Epochs, epoch_at
from meshjoin.base.results.published import Published
from meshjoin.deployment import Deployment
from meshjoin.query.marks import Mark, marks_in
from meshjoin.query.model import TS_LIMIT_MS
from meshjoin.query.statements import version_of
from meshjoin.scenario.model import Origin
from meshjoin.serve import schemas
from meshjoin.serve.kept import KeptTables
from meshjoin.store import store
from meshjoin.store.doubts import Doubt
from meshjoin.store.tables import Gap

CACHED_QUERIES = 512
CACHED_REPORTS = 2_000


class Results:
    def __init__(
        self, archive: Published, deployment: Deployment, origin: Origin | None, run_id: str
    ) -> None:
        self.archive, self.origin, self.run_id = archive, origin, run_id
        self.epochs = Epochs(archive)
        self.time_of = origin.time_of if origin else deployment.settings.time_of
        self.present: Callable[[], Deployment] = lambda: deployment
        self._encoded: dict[int, str] = {}
        self.matches = lru_cache(CACHED_QUERIES)(self._find_matches)
        self._version = lru_cache(CACHED_REPORTS)(lambda query_id: version_of(self._sql_of(query_id)))
        self._sql: dict[int, str] = {}  # by query id
        self._tables = KeptTables()

    def table(self, number: int, scope: schemas.Scope) -> pa.Table:
        return self._tables.get((number, scope), lambda: self._build_table(number, scope))

    def marks(self) -> list[Mark]:
        """As they stand now, with those that have been undone."""
        return marks_in({each.name: each.lookup for each in self.archive.table_versions()})

    def describe(self, report: store.Report) -> schemas.Report:
        times = {
            "window_start": report.window_start,
            "window_end": report.window_end,
            "reported_at": report.reported_at,
        }
        return schemas.Report.model_validate(
            report._asdict()
            | {f"{name}_ms": time_ms for name, time_ms in times.items()}
            | {name: self.time_of(time_ms) for name, time_ms in times.items()}
            | {
                "id": f"{self.run_id}-{report.report}",
                "version": self._version(report.query_id),
                "epoch": self.epoch_of(report.report),
                "status": report.status,
                "stand_in": self.archive.is_stand_in(report),
                "kind": "summary" if report.is_summary else "listing",
                "provisional_rows": report.provisional_rows or 0,
                "missing": [
                    {"node": n, "cause": c} for n, c in zip(report.missing, report.causes, strict=True)
                ],
                "gaps": self.describe_gaps(report.gaps),
                "doubtful_time": self.describe_doubts(self.archive.doubts_of(report)),
            }
        )

    def epoch_of(self, number: int) -> int:
        return epoch_at(self.archive.epochs(), number).number

    def epoch_by(self, time_ms: int) -> int:
        return max((epoch.number for epoch in self.archive.epochs() if epoch.began_ms <= time_ms), default=0)

    def describe_epoch(self, news: Announcement) -> schemas.Epoch:
        return schemas.Epoch(**news._asdict(), resumes=self.time_of(news.resumes_ms))

    def describe_gaps(self, gaps: Iterable[Gap]) -> list[schemas.Gap]:
        time_of = self.time_of
        return [
            schemas.Gap(**gap._asdict(), start=time_of(gap.start_ms), end=time_of(gap.end_ms)) for gap in gaps
        ]

    def describe_doubts(self, doubts: Iterable[Doubt]) -> list[schemas.Doubt]:
        time_of = self.time_of
        return [
            schemas.Doubt(**d._asdict(), start=time_of(d.start_ms), end=time_of(d.end_ms)) for d in doubts
        ]

    def as_json(self, report: store.Report) -> str:
        """Encoded once, however many are following the news."""
        if (text := self._encoded.get(report.report)) is None:
            if len(self._encoded) >= CACHED_REPORTS:
                self._encoded.clear()
            text = self._encoded[report.report] = self.describe(report).model_dump_json()
        return text

    def node_columns(self, query_id: int) -> list[str]:
        """The items of the select list that say which node a reading came from."""
        return self.archive.answerer(query_id).columns_showing("node")

    def is_node(self, value: object, query_id: int) -> bool:
        """A column of nodes may also hold NULL, or whatever a subquery has given that name."""
        return value in self.archive.answerer(query_id).deployment.index_of

    def position(self, node: int, query_id: int | None = None) -> tuple[float, float]:
        """East, then north: in degrees if the scenario has an origin, and otherwise in metres.

        It is where the node stood in that text's fleet, or else where it stands now."""
        fleet = self.present() if query_id is None else self.archive.answerer(query_id).deployment
        station = fleet.stations[fleet.index_of[node]]
        return self.position_at(station.x, station.y)

    def position_at(self, x: int, y: int) -> tuple[float, float]:
        if self.origin is None:
            return x, y
        latitude, longitude = self.origin.lat_lon_of(x, y)
        return round(longitude, 6), round(latitude, 6)

    def _sql_of(self, query_id: int) -> str:
        """To read one record checks them all, so all are kept."""
        if (sql := self._sql).get(query_id) is None:
            sql = self._sql = {record.id: record.sql for record in self.archive.queries()}
        return sql[query_id]

    def _stored(self, number: int) -> store.Report:
        report = self.archive.report(number)
        self.archive.require_kept(number)
        assert report, "callers name only reports that they have seen"
        return report

    def _find_matches(self, number: int) -> schemas.Matches:
        report = self._stored(number)
        nodes = self.archive.matched_nodes(report) if report.total_rows else []
        return schemas.Matches(report=self.describe(report), nodes=nodes)

    def _build_table(self, number: int, scope: schemas.Scope) -> pa.Table:
        report = self._stored(number)
        table = self.archive.rows(report, whole_window=scope == "window")
        for name, column in self._real_columns(report.query_id, table).items():
            if name not in table.column_names:
                table = table.append_column(name, column)
        return table

    def real_times(self, query_id: int, table: pa.Table) -> dict[str, pa.Array]:
        """For each `ts` in the select list."""
        if (start := self.time_of(0)) is None:
            return {}
        columns, start_ms = {}, round(start.timestamp() * 1000)
        for name in self.archive.answerer(query_id).columns_showing("ts"):
            is_time = pc.and_(pc.greater(table[name], -TS_LIMIT_MS), pc.less(table[name], TS_LIMIT_MS))
            times_ms = pc.if_else(is_time, pc.add(table[name], start_ms), None)
            columns[f"{name}_utc"] = times_ms.cast(pa.timestamp("ms", "UTC"))
        return columns

    def _real_columns(self, query_id: int, table: pa.Table) -> dict[str, pa.Array]:
        """Those, and coordinates for each `node`."""
        columns = self.real_times(query_id, table)
        for name in self.node_columns(query_id) if self.origin else ():
            nodes = table[name].combine_chunks().dictionary_encode()
            places = [
                self.position(node, query_id) if self.is_node(node, query_id) else None
                for node in nodes.dictionary.to_pylist()
            ]
            for suffix, axis in (("latitude", 1), ("longitude", 0)):
                degrees = pa.array([place and place[axis] for place in places], pa.float64())
                columns[f"{name}_{suffix}"] = degrees.take(nodes.indices)
        return columns
