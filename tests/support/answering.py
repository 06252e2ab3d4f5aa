"""The half of a base that answers queries and publishes reports, with no mesh behind it."""

from concurrent.futures import Future
from dataclasses import replace
from functools import partial

from meshjoin.base.catalog import Catalog, CatalogEdits
from meshjoin.base.evidence.omissions import Omissions
from meshjoin.base.results.published import Published
from meshjoin.base.results.publisher import Publisher, Statement, UnsavedEvidence
from meshjoin.base.results.workers import AtOnce
from meshjoin.store.store import Store
from tests.support.catchments import BASIN, readings
from tests.support.publishing import published

START_MS = 120_000
WEST, WEST_AGAIN, EAST, LATE = (1, 121_000, 90), (1, 131_000, 90), (3, 123_000, 120), (5, 125_000, 90)
TOTALS = "SELECT catchment, sum(mm) AS mm FROM rain GROUP BY catchment ORDER BY mm"


class Base:
    """The durable half of a base, with no mesh. It is told what is known of each query's first window."""

    def __init__(self, path, deployment=BASIN):
        self.path, self.deployment = path, deployment
        self.archive = Published(path, deployment)
        self.restart()

    def restart(self):
        self.store = Store(self.path, durable=False, now_ms=0)
        self.catalog = Catalog(self.deployment, self.store)
        self.api = CatalogEdits(self.catalog, lambda query, others: [], enforces_season=True)
        self.publisher = Publisher(self.store, self.catalog)

    def submit(self, select, name="q", window="TUMBLING (SIZE 30 SECONDS)"):
        return self.api.submit(0, f"CREATE QUERY {name} AS {select} WINDOW {window}")

    def publish(self, *rows, missing=(), from_partials=False, **more):
        held, statements = readings(*rows), []
        for entry in self.catalog.running:
            causes, previous = dict.fromkeys(missing, "unreachable"), self.archive.newest(entry.record.id)
            statement = Statement(entry, START_MS, previous, causes, tuple(missing), (), False, held)
            if entry.query.is_summary:
                excluded = [entry.deployment.index_of[node] for node in more.get("excluded", missing)]
                statement = replace(statement, readings=Omissions(excluded).kept(held))
            if from_partials:
                statement = replace(
                    statement, readings=readings(), partials=partial(entry.joins[0].partials, held)
                )
            statements.append(replace(statement, **more))
        return published(
            self.publisher, 160_000, statements, UnsavedEvidence(readings() if from_partials else held, (), 0)
        )

    def rows(self, report, **how):
        return [tuple(row.values()) for row in self.archive.rows(report, **how).to_pylist()]


class ByHand(AtOnce):
    """Workers that finish only when the test says so."""

    is_instant = False

    def __init__(self):
        self.queued = []

    def start(self, lane, work, is_urgent=False):
        self.queued.append((lane, work, result := Future()))
        return result

    def finish(self, but_for_lane=None):
        for lane, work, result in self.queued:
            if lane != but_for_lane:
                result.set_result(work())
        self.queued = [each for each in self.queued if not each[2].done()]

    def close(self):
        pass
