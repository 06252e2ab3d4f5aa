"""Reads what the base has published, from any thread or process, and writes out the rows.

Most answers are stored with their reports. The rows of a plain listing of pairs are the join of the
readings that the base held when the report was published, less the join of those that it held at the
revision before. Chunks never change, so neither do the rows.
"""

import json
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import lru_cache
from pathlib import Path
from random import Random
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from sqlalchemy import ColumnElement, Select, func, select, text, true

from meshjoin.base.catalog.fleet import Fleet
from meshjoin.base.catalog.tables import with_tables
from meshjoin.base.errors import Expired
from meshjoin.base.results.answers import ADDED, PROVISIONAL, unpacked
from meshjoin.base.results.batches import count_pairs, unpack_batches
from meshjoin.base.store import (
    Database,
    FleetChange,
    Notice,
    QueryRecord,
    Report,
    TableVersion,
    Total,
    unpack_readings,
)
from meshjoin.base.store.schema import core as tables
from meshjoin.base.store.schema.core import batches, reports
from meshjoin.base.store.schema.fleet import fleet_changes
from meshjoin.base.store.store import (
    KEPT_FROM,
    changes_of_fleet,
    query_records,
    recent_notices,
    state_of,
    table_versions,
)
from meshjoin.deployment import ENDLESS_MS, Deployment
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.pair_listing import PairListing
from meshjoin.query.boxes import Readings
from meshjoin.query.pushdown.driver import plan_query

PAGE_REPORTS = 1_000
GROUP_ROWS = 250_000
SAMPLED_WINDOWS, SAMPLED_MATCHES = 10_000, 20_000_000  # `joined_in_mesh` stops at whichever comes first

REPORT_COLUMNS = pa.schema(
    [
        ("report", pa.int64()),
        ("query", pa.string()),
        ("window_start", pa.int64()),
        ("window_end", pa.int64()),
        ("reported_at", pa.int64()),
        ("revision", pa.int32()),
        ("status", pa.string()),
        ("missing", pa.list_(pa.int32())),
        ("excluded", pa.list_(pa.int32())),
        ("no_reading", pa.list_(pa.int32())),
        ("causes", pa.list_(pa.string())),
        ("rows", pa.int64()),
        ("query_id", pa.int64()),
    ]
)


class Archive:
    """Another file may take the store's place. No number is used twice, so the caches stay true."""

    def __init__(self, location: Path | Database, deployment: Deployment) -> None:
        self.database = location if isinstance(location, Database) else Database(location)
        self._select = self.database.rows
        self._deployment, self._fleet = deployment, Fleet.of(deployment)
        self.answerer = lru_cache(maxsize=512)(self._load_answerer)
        self._chunk = lru_cache(maxsize=64)(self._load_chunk)
        self._window = lru_cache(maxsize=16)(self._load_window)

    def answer_to(self, question_id: int) -> pa.Table:
        """Of a question about the past that has been answered."""
        return unpacked(self._kept(select(tables.questions.c.answer).filter_by(id=question_id)))

    def state(self, key: str) -> Any:
        return state_of(self._select, key)

    def kept_from_ms(self) -> int:
        """Retention may have removed readings from before this."""
        return self.state(KEPT_FROM) or 0

    def windows_kept_from_ms(self, query_ids: Sequence[int]) -> int:
        """Retention may have removed windows of these queries that start before this."""
        removed = select(tables.expired.c.window_start).where(tables.expired.c.query_id.in_(query_ids))
        return max((start_ms + 1 for (start_ms,) in self._select(removed)), default=0)

    def last_expired(self) -> int:
        """The highest number of a report that retention has removed."""
        return sum(number or 0 for (number,) in self._select(select(func.max(tables.expired.c.report))))

    def queries(self) -> list[QueryRecord]:
        """Every submission, oldest first."""
        return query_records(self._select)

    def query(self, query_id: int) -> QueryRecord:
        return next(record for record in self.queries() if record.id == query_id)

    def table_versions(self) -> list[TableVersion]:
        """Every lookup table that an operator has loaded, oldest first."""
        return table_versions(self._select)

    def fleet_changes(self) -> list[FleetChange]:
        """Oldest first."""
        return changes_of_fleet(self._select)

    def fleet(self) -> Fleet:
        """Its newest version, which knows the earlier ones."""
        newest, fleet = self._select(select(func.max(fleet_changes.c.version))), self._fleet
        if fleet.version != next((version or 0 for (version,) in newest), 0):
            self._fleet = fleet = Fleet.of(self._deployment, self.fleet_changes())
        return fleet

    def notices(self) -> list[Notice]:
        return recent_notices(self._select)

    def reports(self, after: int = 0, query: str | None = None, limit: int = PAGE_REPORTS) -> list[Report]:
        """In order of publication, from the one after number `after`."""
        following = select(reports).where(reports.c.report > after, _of(query))
        return self._reports(following.order_by(reports.c.report).limit(limit))

    def latest_reports(self, query: str | None = None, limit: int = PAGE_REPORTS) -> list[Report]:
        """The most recent ones, oldest first."""
        latest = select(reports).where(_of(query)).order_by(reports.c.report.desc())
        return self._reports(latest.limit(limit))[::-1]

    def windows_until(self, query_id: int, end_ms: int, limit: int) -> list[Report]:
        """The last word on each of the query's latest windows that had ended by then, oldest first."""
        window = reports.c.window_start
        ended = reports.c.query_id == query_id, window < end_ms, reports.c.window_end <= end_ms
        last = select(func.max(reports.c.report)).where(*ended).group_by(window).order_by(window.desc())
        return self._reports(select(reports).where(reports.c.report.in_(last.limit(limit))).order_by(window))

    def count_after(self, number: int) -> int:
        return sum(n for (n,) in self._select(select(func.count()).where(reports.c.report > number)))

    def report(self, number: int) -> Report | None:
        return next(iter(self._reports(select(reports).filter_by(report=number))), None)

    def newest(self, query_id: int) -> Report | None:
        """The last word on the query's newest window."""
        order = reports.c.window_start.desc(), reports.c.revision.desc()
        found = self._reports(select(reports).filter_by(query_id=query_id).order_by(*order).limit(1))
        return next(iter(found), None)

    def last_words(self, query_ids: Sequence[int], start_ms: int, end_ms: int) -> Iterator[list[Report]]:
        """In pages, query by query: the latest report on each window that starts in [start_ms, end_ms)."""
        for query_id in query_ids:
            from_ms = start_ms
            while page := self._last_words(query_id, from_ms, end_ms):
                yield page
                from_ms = page[-1].window_start + 1

    def totals(self) -> list[Total]:
        return [Total._make(row) for row in self._select(select(tables.totals))]

    def joining_in_mesh(self) -> set[int]:
        """The ids of the queries that the mesh joined in the latest round in which it joined any."""
        newest = self._select(select(batches.c.data).order_by(batches.c.id.desc()).limit(1))
        return {id_ for (data,) in newest for batch in unpack_batches(data) for id_, *_ in batch.fragments}

    def joined_in_mesh(self, saved: Readings, found: np.ndarray) -> float | None:
        """Of the pairs of sources that matched in a window, the share whose match a battery node found.

        `found` is the emulator's record of those matches: see `emulator.found`. The share is over all the
        windows reported, or a fixed random sample of them if there are many."""
        found = found[found["window_ms"].argsort()]
        found_ms, fragments = found["window_ms"].copy(), defaultdict(set)
        for (data,) in self._select(select(batches.c.data)):
            for batch in unpack_batches(data):
                for query_id, at, number in batch.fragments:
                    fragments[query_id, at].add(batch.checksum << 16 | number)
        nodes = np.array([station.node for station in self._deployment.stations])
        firsts = select(*reports.c["query_id", "window_start", "window_end"]).filter_by(revision=0)
        windows, counts = self._select(firsts.order_by(reports.c.report)), np.zeros(3, int)
        by_time = np.argsort(saved.ts, kind="stable")
        times_ms = saved.ts[by_time]
        for query_id, start_ms, end_ms in Random(0).sample(windows, min(len(windows), SAMPLED_WINDOWS)):
            inside = np.sort(by_time[slice(*times_ms.searchsorted([start_ms, end_ms]))])
            readings = Readings(*(column[inside] for column in saved))
            then = found[slice(*found_ms.searchsorted([start_ms, start_ms + 1]))]
            by_fragment = then["plan"].astype(np.int64) << 16 | then["fragment"]
            for at, join in enumerate(self.answerer(query_id).joins):
                if len(join.block.tables) == 2:
                    own = then[np.isin(by_fragment, list(fragments[query_id, at]))]
                    stations = nodes.searchsorted(own["left"]), nodes.searchsorted(own["right"])
                    counts += count_pairs(join, readings, stations)
            if counts[2] > SAMPLED_MATCHES:
                break
        return round(float(counts[1] / counts[0]), 4) if counts[0] else None

    def size_bytes(self) -> int:
        in_file = "page_count * page_size FROM pragma_page_count, pragma_page_size"
        size = in_file if self.database.path else "pg_database_size(current_database())"
        return sum(size_bytes for (size_bytes,) in self._select(text(f"SELECT {size}")))

    def revisions(self, report: Report) -> list[Report]:
        """Every report on the same window."""
        window = select(reports).filter_by(query_id=report.query_id, window_start=report.window_start)
        return self._reports(window.order_by(reports.c.revision))

    def rows(self, report: Report, whole_window: bool = False) -> pa.Table:
        """A summary's whole answer, with its column `provisional`. Of a listing, the rows that this report
        adds to its window, or else all that the window had by then."""
        answerer = self.answerer(report.query_id)
        if answerer.pair_listing:
            report = report._replace(after_chunk=0) if whole_window else report
            return answerer.pair_listing.to_arrow(self._pair_rows(answerer.pair_listing, report))
        if not report.total_rows:
            return self.no_rows(report.query_id)
        rows = unpacked(self._kept(select(tables.answers.c.data).filter_by(report=report.report)))
        if answerer.query.is_summary:
            return rows
        return (rows if whole_window else rows.filter(rows[ADDED])).drop_columns(ADDED)

    def no_rows(self, query_id: int) -> pa.Table:
        answerer = self.answerer(query_id)
        flags = [pa.field(PROVISIONAL, pa.bool_())] if answerer.query.is_summary else []
        return pa.schema([*answerer.schema, *flags]).empty_table()

    def matched_nodes(self, report: Report) -> list[int]:
        """The sources of the rows that its window had as of this report, as far as those rows tell."""
        answerer = self.answerer(report.query_id)
        if answerer.pair_listing:
            readings, _ = self._readings_of(report)
            stations = answerer.pair_listing.matched_stations(readings)
            return sorted(answerer.sandbox.nodes["node"].take(stations).to_pylist())
        rows = self.rows(report, whole_window=True)
        named = {node for name in answerer.columns_showing("node") for node in rows[name].to_pylist()}
        return sorted(named & self.fleet().stations.keys())

    def export(self, run_folder: Path, until_ms: int = ENDLESS_MS) -> None:
        """Writes queries.json, tables.json, admission.json, reports.parquet, rows/ and any fleet.json.

        Windows that end after `until_ms` are left out."""
        history = [record._asdict() for record in self.queries()]
        (run_folder / "queries.json").write_text(json.dumps(history, indent=1) + "\n")
        loaded = [each._asdict() | {"lookup": each.lookup.as_json()} for each in self.table_versions()]
        (run_folder / "tables.json").write_text(json.dumps(loaded) + "\n")
        if changes := [c._asdict() | {"edits": [e.as_json() for e in c.edits]} for c in self.fleet_changes()]:
            (run_folder / "fleet.json").write_text(json.dumps(changes, indent=1) + "\n")
        latest = {
            record.name: record for record in sorted(self.queries(), key=lambda record: record.admitted)
        }
        decisions = [
            {"query": r.name, "admitted": r.admitted, "reason": r.reason, "warning": r.warning}
            | {"overridden": r.overridden, "suspended": r.suspended}
            for r in sorted(latest.values())
        ]
        (run_folder / "admission.json").write_text(json.dumps(decisions, indent=1) + "\n")
        rows = _RowFiles(run_folder / "rows")
        with pq.ParquetWriter(run_folder / "reports.parquet", REPORT_COLUMNS) as writer:
            for page in ([r for r in page if r.window_end <= until_ms] for page in self._pages()):
                fields = [report._asdict() | {"status": report.status} for report in page]
                writer.write_table(pa.Table.from_pylist(fields, REPORT_COLUMNS))
                for report in (report for report in page if report.rows):
                    rows.add(report, self.rows(report))
        rows.close()

    def _last_words(self, query_id: int, start_ms: int, end_ms: int) -> list[Report]:
        window = reports.c.window_start
        inside = reports.c.query_id == query_id, start_ms <= window, window < end_ms
        last = select(func.max(reports.c.report)).where(*inside).group_by(window).order_by(window)
        return self._reports(
            select(reports).where(reports.c.report.in_(last.limit(PAGE_REPORTS))).order_by(window)
        )

    def _pages(self) -> Iterator[list[Report]]:
        page = self.reports()
        while page:
            yield page
            page = self.reports(after=page[-1].report)

    def _pair_rows(self, listing: PairListing, report: Report) -> np.ndarray:
        readings, chunks = self._readings_of(report)
        return listing.rows(readings, is_new=chunks > report.after_chunk)

    def _readings_of(self, report: Report) -> tuple[Readings, np.ndarray]:
        """Less those of stations that were added after its query, for which they do not exist."""
        stations = self.answerer(report.query_id).sandbox.nodes.num_rows
        return self._window(report.window_start, report.window_end, report.upto_chunk, stations)

    def _load_window(
        self, start_ms: int, end_ms: int, upto_chunk: int, stations: int
    ) -> tuple[Readings, np.ndarray]:
        chunk = tables.readings.c
        is_inside = chunk.last_ms >= start_ms, chunk.first_ms < end_ms, chunk.chunk <= upto_chunk
        parts = [np.empty((0, 3 + self._deployment.width), np.int64)]
        for (number,) in self._select(select(chunk.chunk).where(*is_inside)):
            rows = self._chunk(number)
            rows = rows[(rows[:, 1] >= start_ms) & (rows[:, 1] < end_ms) & (rows[:, 0] < stations)]
            parts.append(np.column_stack([rows, np.full(len(rows), number)]))
        if start_ms < self.kept_from_ms():  # asked last, as chunks may go while they are being listed
            raise Expired("retention has removed this window's readings")
        rows = np.concatenate(parts)
        rows = rows[np.lexsort((rows[:, -1], rows[:, 1], rows[:, 0]))]
        # A reading that was saved twice counts once, from the first chunk that has it.
        rows = rows[np.diff(rows[:, :2], axis=0, prepend=-1).any(axis=1)]
        return Readings(rows[:, 0], rows[:, 1], rows[:, 2:-1]), rows[:, -1]

    def _load_chunk(self, number: int) -> np.ndarray:
        data = self._kept(select(tables.readings.c.data).filter_by(chunk=number))
        return unpack_readings(data, self._deployment.width)

    def _load_answerer(self, query_id: int) -> Answerer:
        [(sql, version)] = self._select(
            select(*tables.queries.c["sql", "tables_version"]).filter_by(id=query_id)
        )
        fleet = self.fleet().of_query(query_id)
        deployment = with_tables(fleet.as_it_was(fleet), self.table_versions(), version)
        return Answerer(plan_query(sql, deployment), deployment)

    def _kept(self, statement: Select[bytes]) -> bytes:
        for (data,) in self._select(statement):
            return data
        raise Expired("the store no longer holds this: retention has removed it")

    def _reports(self, statement: Select[Any]) -> list[Report]:
        return [Report.of_row(row) for row in self._select(statement)]


class _RowFiles:
    """A Parquet file for each query. One that was replaced by another select list gets a second file."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir(exist_ok=True)
        self._folder = folder
        self._writers: dict[tuple[str, pa.Schema], pq.ParquetWriter] = {}
        self._waiting: dict[tuple[str, int], list[pa.Table]] = {}
        self._waiting_rows = 0

    def add(self, report: Report, rows: pa.Table) -> None:
        numbered = rows.add_column(0, "report", pa.array(np.full(len(rows), report.report)))
        self._waiting.setdefault((report.query, report.query_id), []).append(numbered)
        self._waiting_rows += len(rows)
        if self._waiting_rows > GROUP_ROWS:
            self._flush()

    def close(self) -> None:
        self._flush()
        for writer in self._writers.values():
            writer.close()

    def _flush(self) -> None:
        for (name, _), parts in self._waiting.items():
            table = pa.concat_tables(parts).combine_chunks()
            if (name, table.schema) not in self._writers:
                earlier = sum(other == name for other, _ in self._writers)
                path = self._folder / (f"{name}.{earlier + 1}.parquet" if earlier else f"{name}.parquet")
                self._writers[name, table.schema] = pq.ParquetWriter(path, table.schema)
            self._writers[name, table.schema].write_table(table)
        self._waiting, self._waiting_rows = {}, 0


def _of(query: str | None) -> ColumnElement[bool]:
    return true() if query is None else reports.c.query == query
