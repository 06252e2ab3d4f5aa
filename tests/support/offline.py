"""The base's evidence and windows with no radio: a test hands in the batches that a mesh would make."""

from functools import cache
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from meshjoin.base.catalog import Catalog, CatalogEdits
from meshjoin.base.early_evidence import give_evidence_its_digests
from meshjoin.base.evidence.intake import Edition, Intake
from meshjoin.base.evidence.subscriptions import Subscriptions
from meshjoin.base.results.completeness import Standing
from meshjoin.base.results.published import Published
from meshjoin.base.results.publisher import Publisher
from meshjoin.base.results.windows import Windows
from meshjoin.base.turn import Turn
from meshjoin.net.pools import Memory
from meshjoin.net.timing import usual_shape
from meshjoin.node import fragments
from meshjoin.node.digests import Digests
from meshjoin.node.join import add_digests, merge, start_batch
from meshjoin.node.log import Stretch
from meshjoin.planner.compiler import compile_plan
from meshjoin.planner.placement import BlockKey, keyed_blocks, peaks, place
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.query.boxes import Readings
from meshjoin.store.store import Store
from meshjoin.wire import series
from meshjoin.wire.batch import read_batch, write_batch
from meshjoin.wire.bits import BitReader, BitWriter
from meshjoin.wire.messages import Logged
from tests.support.mesh import deployment_of

START_MS, MIDDLE_MS, END_MS = 240_000, 270_000, 300_000
"""The first round that is owed, and its two windows."""
WET = {"rain": 90, "soil": 970}


@cache
def workload_of(*columns: str) -> Workload:
    return Workload(deployment_of("base", *columns))


class Offline:
    def __init__(self, folder: Path, columns: tuple[str, ...], *queries: str) -> None:
        self.workload = workload_of(*columns)
        self.deployment, self._path = self.workload.deployment, folder / "base.sqlite"
        self.sources = [s.node for s in self.deployment.stations if s.kind in WET]
        self.logs = {}
        self.measure(lambda kind, node, ts: WET[kind])
        self.now_ms, self.turn = END_MS + 1_000, Turn()
        self.store = Store(self._path, durable=False, now_ms=0)
        catalog_api = CatalogEdits(Catalog(self.deployment, self.store), lambda query, others: [], False)
        for sql in queries:
            assert catalog_api.submit(0, sql).admitted
        self.archive = Published(self._path, self.deployment)
        self.restart(is_first_life=True)

    def measure(self, value_of) -> None:
        for node in self.sources:
            kind = self.deployment.stations[node].kind
            self.logs[node] = [(ts, (value_of(kind, node, ts),)) for ts in range(node, 600_000, 10_000)]

    def restart(self, is_first_life=False) -> None:
        """Only what is in the store survives."""
        self.catalog = catalog = Catalog(self.deployment, self.store)
        give_evidence_its_digests(self.store, catalog)
        self.windows = Windows(
            self.workload, self.store, catalog, Publisher(self.store, catalog), self.now_ms, turn=self.turn
        )
        self.evidence = self.windows.evidence
        self.subscriptions = Subscriptions(self.evidence.ledger.anything, is_first_life)
        self.intake = Intake(self.deployment, self.evidence, self.subscriptions)

    def key(self, query_id=1) -> BlockKey:
        """Of that query's first block."""
        return next(iter(keyed_blocks(query_id, self.catalog.entry(query_id).query)))

    def save(self) -> None:
        Publisher(self.store, self.catalog).submit(self.now_ms, [], self.evidence.unsaved())
        self.evidence.mark_saved()

    def edition(self, strategy="path", round_ms=60_000) -> Edition:
        queries = {entry.record.id: entry.query for entry in self.catalog.owing}
        placed = place(self.workload, queries, Strategy(strategy), round_ms)
        thinned = peaks(self.workload, queries, placed, round_ms)
        log, serves = compile_plan(self.workload, placed, round_ms, thinned, b"")
        return Edition(fragments.load(log, self.deployment.settings), serves)

    def log(self, node: int, start_ms: int, end_ms: int) -> tuple:
        return tuple(reading for reading in self.logs[node] if start_ms <= reading[0] < end_ms)

    def joined(self, nodes, edition: Edition, end_ms=END_MS, bands=None):
        """The batch of these sources, as their common ancestor would hold it."""
        plan, bands = edition.plan, bands or {}
        first, *others = (
            start_batch(plan, plan.number_of[n], end_ms, self.log(n, end_ms - 120_000, end_ms), bands.get(n))
            for n in nodes
        )
        for n, batch in zip(nodes, (first, *others), strict=True):
            whole = SimpleNamespace(
                vouch=lambda *span, n=n: [Stretch(*span[:2], self.log(n, *span[:2]))],
                read=lambda *span, n=n: [Stretch(*span[:2], self.log(n, *span[:2]))],
                nulls={},
                table=self.deployment.settings.tables[
                    self.deployment.stations[self.deployment.index_of[n]].kind
                ],
            )
            own = Digests(whole, Memory(32_768).contexts).due(plan, plan.number_of[n], end_ms, end_ms)
            add_digests(plan, batch, *own)
        for other in others:
            merge(plan, first, other)
        return first

    def take_batch(self, nodes, edition=None, end_ms=END_MS, bands=None, before=None):
        edition, out = edition or self.edition(), BitWriter()
        state = before and write_batch(BitWriter(), before, edition.plan)
        write_batch(out, self.joined(nodes, edition, end_ms, bands), edition.plan, state)
        batch = read_batch(BitReader.of(out.to_bytes()), end_ms, edition.plan, state)
        return self.intake.take_batch(self.now_ms, batch, edition)

    def take_log(self, node: int, start_ms=START_MS, end_ms=END_MS):
        shape = usual_shape(self.deployment.settings)
        coded = series.encode(list(self.log(node, start_ms, end_ms)), start_ms, end_ms, shape)
        return self.intake.take_fact(node, Logged(node, start_ms, end_ms, coded))

    def standing(self, cut_off=()) -> Standing:
        is_cut_off = np.isin(np.arange(len(self.deployment.stations)), list(cut_off))
        since_ms = np.where(is_cut_off, self.now_ms, -1)
        return Standing(~is_cut_off, is_cut_off, since_ms, since_ms, since_ms, is_cut_off, ~is_cut_off)

    def step(self, cut_off=(), after_ms=200, end_ms=END_MS) -> dict:
        """Publishes and revises what it can. Returns what it lacks, for first reports and revisions alike."""
        self.now_ms += after_ms
        standing = self.standing(cut_off)
        self.windows.open_ended(self.now_ms, end_ms, standing)
        lacking = self.windows.settle(self.now_ms, standing)
        return lacking.excused | lacking.urgent | self.windows.catch_up(self.now_ms, standing)

    def reports(self) -> list:
        return self.archive.reports(limit=1 << 30)

    def truth(self, report, without=(), gaps=()) -> list[tuple]:
        """The query's own SQL over the logs."""
        span = report.window_start, report.window_end
        rows = [
            (n, ts, *values) for n in self.sources if n not in without for ts, values in self.log(n, *span)
        ]
        rows = [
            row for row in rows if not any(row[0] == n and start <= row[1] < end for n, start, end in gaps)
        ]
        table = np.array(rows, np.int64).reshape(-1, 3)
        answerer = self.catalog.entry(report.query_id).answerer
        return as_tuples(answerer.answer(Readings(table[:, 0], table[:, 1], table[:, 2:])))

    def rows(self, report) -> list[tuple]:
        """All that the window has by this report."""
        table = self.archive.rows(report, whole_window=True)
        return as_tuples(table.drop_columns([name for name in table.column_names if name == "provisional"]))


def as_tuples(table) -> list[tuple]:
    return sorted((tuple(row.values()) for row in table.to_pylist()), key=repr)
