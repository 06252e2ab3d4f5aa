"""Reads what the base has published, from any thread or process.

Most answers are stored with their reports. The rows of a plain listing of pairs are the join of the
readings that the base held when the report was published, less the join of those that it held at the
revision before. Chunks never change, so neither do the rows.
"""

from collections import defaultdict
from collections.abc import Iterator
from functools import cache, lru_cache, partial
from itertools import chain
from pathlib import Path
from random import Random

import numpy as np
import pyarrow as pa

from meshjoin.base.catalog.fleet import Retirement, is_in_service, leavers_among, retirements
from meshjoin.base.catalog.inputs import Inputs
from meshjoin.base.catalog.planning import answerer_with
from meshjoin.base.catalog.tables import with_tables
from meshjoin.base.results.answers import ADDED, PROVISIONAL, listing, unpacked
from meshjoin.base.results.batches import PassingReadings, count_pairs, unpack_batches
from meshjoin.base.results.chunks import OF_A_REPORT, readings_in
from meshjoin.base.results.run_files import write_reports, write_results
from meshjoin.base.results.stored import StoredReports, unless_removed
from meshjoin.deployment import FOR_EVER_MS, Deployment
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.derived import answerer_of, plan_derived
from meshjoin.query.answers.pair_listing import PairListing
from meshjoin.query.boxes import Readings
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.store.borrowed import Borrowed
from meshjoin.store.doubts import Doubt, DoubtReader
from meshjoin.store.file import damage_explained
from meshjoin.store.tables import (
    FIRST_WIDTH,
    Report,
    state_of,
    unpack_readings,
)

RECALLED = 2**63 - 1  # in the place of a chunk's number, for a reading that only a question has saved
SAMPLED_WINDOWS, SAMPLED_MATCHES = 10_000, 20_000_000  # `joined_in_mesh` stops at whichever comes first


class Published(StoredReports):
    def __init__(self, store_path: Path, deployment: Deployment, borrowed: Borrowed | None = None) -> None:
        super().__init__(store_path, self._forget_readings, borrowed)
        self._deployment, self.settings = deployment, deployment.settings
        self.answerer = lru_cache(maxsize=512)(self._load_answerer)
        self._retired = lru_cache(maxsize=512)(self._load_retired)
        self._with_leavers = lru_cache(maxsize=64)(answerer_with)
        self.doubts = DoubtReader(self.read)
        self._forget_readings()

    def doubts_of(self, report: Report) -> list[Doubt]:
        if not (self.settings.drift_ppm and len(self.doubts.all())):
            return []
        answerer = self.answerer(report.query_id)
        tables = {table for join in answerer.joins for table in join.block.tables}
        sources = {station.node for station in answerer.deployment.stations if station.kind in tables}
        return self.doubts.before(
            report.report, answerer.reach_ms(report.window_start), report.window_end, sources
        )

    def _forget_readings(self) -> None:
        self._chunk = lru_cache(maxsize=64)(self._load_chunk)
        self._window = lru_cache(maxsize=16)(self._load_window)

    def joining_in_mesh(self) -> set[int]:
        """The ids of the queries that the mesh joined in the latest round in which it joined any."""
        newest = self._select("SELECT data FROM batches ORDER BY rowid DESC LIMIT 1", [])
        return {id_ for (data,) in newest for batch in unpack_batches(data) for id_, *_ in batch.fragments}

    def joined_in_mesh(self, saved: Readings, found: np.ndarray) -> float | None:
        """Of the pairs of sources that matched in a window, the share whose match a battery node found.

        `found` is the emulator's record of those matches: see `emulator.found`. The share is over all the
        windows reported, or a fixed random sample of them if there are many."""
        found = found[found["window_ms"].argsort()]
        found_ms, fragments = found["window_ms"].copy(), defaultdict(set)
        for (data,) in self._select("SELECT data FROM batches", []):
            for batch in unpack_batches(data):
                for query_id, at, number in batch.fragments:
                    fragments[query_id, at].add(batch.checksum << 16 | number)
        indexes_of = self._deployment.registry.indexes_of
        sql = "SELECT query_id, window_start, window_end FROM reports WHERE revision = 0 ORDER BY report"
        windows, counts = self._select(sql, []), np.zeros(3, int)
        plan_ids = {record.id: record.plan_id or record.id for record in self.queries()}
        passing = cache(partial(PassingReadings, saved))
        for query_id, start_ms, end_ms in Random(0).sample(windows, min(len(windows), SAMPLED_WINDOWS)):
            for at, join in enumerate(() if (version := self.answerer(query_id)).inputs else version.joins):
                if len(join.block.tables) == 2 and (readings := passing(join).during(start_ms, end_ms)):
                    then = found[slice(*found_ms.searchsorted([start_ms, start_ms + 1]))]
                    by_fragment = then["plan"].astype(np.int64) << 16 | then["fragment"]
                    own = then[np.isin(by_fragment, list(fragments[plan_ids[query_id], at]))]
                    left, right = (np.array(indexes_of(own[end].tolist()), int) for end in ("left", "right"))
                    counts += count_pairs(join, readings, (left, right))
            if counts[2] > SAMPLED_MATCHES:
                break
        return round(float(counts[1] / counts[0]), 4) if counts[0] else None

    @unless_removed
    def rows(self, report: Report, whole_window: bool = False) -> pa.Table:
        """A summary's whole answer, with its column `provisional`. Of a listing, the rows that this report
        adds to its window, or else all that the window had by then."""
        rows = self._rows(report, whole_window)
        self._require(len(rows) >= (report.total_rows if whole_window else report.rows), "a row of a report")
        return rows

    def _rows(self, report: Report, whole_window: bool) -> pa.Table:
        answerer = self._answerer_of(report)
        if not (report.total_rows if whole_window else report.rows):
            flags = [pa.field(PROVISIONAL, pa.bool_())] if report.is_summary else []
            return pa.schema([*answerer.schema, *flags]).empty_table()
        [(stored,)] = self._select("SELECT data FROM answers WHERE report = ?", [report.report]) or [(None,)]
        if stored is None and not report.is_summary:
            if pairs := answerer.pair_listing:
                report = report._replace(after_chunk=0, rows=report.total_rows) if whole_window else report
                return pairs.to_arrow(self._pair_rows(pairs, report))
            stored = self._made_again(answerer, report)
        with damage_explained(self._path):
            rows = unpacked(stored)
        if report.is_summary:
            return rows
        return (rows if whole_window else rows.filter(rows[ADDED])).drop_columns(ADDED)

    @unless_removed
    def matched_nodes(self, report: Report) -> list[int]:
        """The sources of the rows that its window had as of this report, as far as those rows tell."""
        answerer = self._answerer_of(report)
        if answerer.pair_listing:
            readings, _ = self._readings_of(report)
            indexes = answerer.pair_listing.matched_indexes(readings)
            return answerer.deployment.registry.nodes_at(indexes)
        rows = self.rows(report, whole_window=True)
        named = {node for name in answerer.columns_showing("node") for node in rows[name].to_pylist()}
        return sorted(named & answerer.deployment.index_of.keys())

    def export(self, run_folder: Path) -> None:
        """What an earlier release made again after a wipe is kept apart, as that release did."""
        wipe, records, afresh = self.wipe(), self.queries(), list[Report]()
        up_to_ms = wipe.reported_ms | {each.id: FOR_EVER_MS for each in records if wipe.took(each, records)}

        def new_in(page: list[Report]) -> list[Report]:
            afresh.extend(each for each in page if each.window_start <= up_to_ms.get(each.query_id, -1))
            return [each for each in page if each.window_start > up_to_ms.get(each.query_id, -1)]

        write_results(
            run_folder,
            records,
            self.every_table_version(),
            map(new_in, self._pages()),
            self.rows,
            self.doubts_of,
        )
        if afresh:
            write_reports(run_folder / "afresh", [afresh], self.rows)
        if remade := self.stand_ins():
            write_reports(run_folder / "stand-ins", [remade], self.rows)

    def _pages(self) -> Iterator[list[Report]]:
        page = self.reports()
        while page:
            yield page
            page = self.reports(after=page[-1].report)

    def _pair_rows(self, pairs: PairListing, report: Report) -> np.ndarray:
        readings, chunks = self._readings_of(report)
        rows = pairs.rows(readings, is_new=chunks > report.after_chunk)
        if len(rows) >= report.rows:
            return rows
        # The release a52fd728 could count readings that only a question had saved, at any of the revisions.
        sql = "SELECT number FROM recalled WHERE last_ms >= ? AND first_ms < ? ORDER BY +number"
        for (number,) in self._select(sql, [report.window_start, report.window_end]):
            readings, chunks = self._readings_of(report, number)
            for are_new in True, False:
                more = pairs.rows(
                    readings, np.where(chunks == RECALLED, are_new, chunks > report.after_chunk)
                )
                if len(more) == report.rows:
                    return more
        return rows

    def _made_again(self, answerer: Answerer, report: Report) -> bytes | None:
        """Its version was a plain listing of pairs when it was reported, and is planned otherwise now."""
        readings, chunks = self._readings_of(report)
        earlier = Readings(*(column[chunks <= report.after_chunk] for column in readings))
        return listing(answerer, readings, None, listing(answerer, earlier, None, None).stored).stored

    def _readings_of(self, report: Report, upto_recalled: int = 0) -> tuple[Readings, np.ndarray]:
        """Of the stations that its answerer knows. Any that has been added since is nothing to its text."""
        deployment = self.answerer(report.query_id).deployment
        span = report.window_start, report.window_end, report.upto_chunk, upto_recalled
        readings, chunks = self._window(*span, len(deployment.stations), deployment.width)
        if left_ms := self._leavers_of(report):
            is_kept = is_in_service(readings, left_ms)
            return Readings(*(column[is_kept] for column in readings)), chunks[is_kept]
        return readings, chunks

    def _answerer_of(self, report: Report) -> Answerer:
        answerer, left_ms = self.answerer(report.query_id), self._leavers_of(report)
        return self._with_leavers(answerer, tuple(left_ms)) if left_ms else answerer

    def _leavers_of(self, report: Report) -> dict[int, int]:
        answerer, retired = self.answerer(report.query_id), self._retired(report.query_id)
        return leavers_among(retired, report.window_start, answerer.deployment, answerer.tables)

    def _load_retired(self, query_id: int) -> list[Retirement]:
        deployment = self.answerer(query_id).deployment
        return retirements(deployment, self.table_versions()) if deployment.changed_fleet else []

    def _load_window(
        self, start_ms: int, end_ms: int, upto_chunk: int, upto_recalled: int, stations: int, width: int
    ) -> tuple[Readings, np.ndarray]:
        sql = f"SELECT chunk FROM readings WHERE {OF_A_REPORT}"
        numbers = self._select(sql, [start_ms, end_ms, upto_chunk])
        chunks = ((number, self._chunk(number, width)) for (number,) in numbers)
        sql = "SELECT readings FROM recalled WHERE last_ms >= ? AND first_ms < ? AND number <= ?"
        found = self._select(sql, [start_ms, end_ms, upto_recalled]) if upto_recalled else []
        recalled = ((RECALLED, self._unpacked(data, width)) for (data,) in found)
        return readings_in(chain(chunks, recalled), start_ms, end_ms, stations, width)

    def _load_chunk(self, number: int, width: int) -> np.ndarray:
        [(data,)] = self._select("SELECT data FROM readings WHERE chunk = ?", [number]) or [(b"",)]
        return self._unpacked(data, width)

    def _unpacked(self, data: bytes, width: int) -> np.ndarray:
        [first_width] = self._read(lambda db: [state_of(db, FIRST_WIDTH)]) or [None]
        with damage_explained(self._path):
            return unpack_readings(data, width, first_width)

    def _deployment_at(self, tables_version: int) -> Deployment:
        return with_tables(self._deployment, self.table_versions(tables_version), tables_version)

    def _load_answerer(self, query_id: int) -> Answerer:
        record = self.query(query_id)
        deployment = self._deployment_at(record.tables_version)
        inputs = Inputs(self.queries(), self._deployment_at).of(record)
        if inputs:
            return answerer_of(plan_derived(record.sql, inputs, deployment, is_admitted=True), deployment)
        return Answerer(plan_query(record.sql, deployment, is_admitted=True), deployment)
