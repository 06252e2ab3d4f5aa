"""Puts a summary's reports into a served base's store, with the readings chosen by the test."""

from dataclasses import replace

import numpy as np

from meshjoin.base.results.publisher import Publisher, Statement, UnsavedEvidence
from meshjoin.query.boxes import Readings
from meshjoin.store.tables import Gap
from tests.support.publishing import published

PEAKS = """CREATE QUERY peaks AS
SELECT r.node, max(r.mm) AS peak, avg(r.mm) AS mean, max(r.mm) > 8 AS heavy, list(r.mm ORDER BY r.ts) AS each,
       count(r.mm) / 0 AS ratio, n.pos, n.node AS gauge
FROM nodes n LEFT JOIN rain r USING (node) WHERE n.node IN ({}, {}) GROUP BY ALL ORDER BY gauge
WINDOW TUMBLING (SIZE 30 SECONDS)"""


class Peaks:
    """Of two gauges, the second of which is late. The mesh itself knows nothing of this query."""

    def __init__(self, mesh):
        self._mesh, self._latest = mesh, None
        stations = mesh.deployment.stations
        self.gauges = [station.node for station in stations if station.kind == "rain"][:2]
        self._entry = mesh.call(self._admit)
        self._start_ms = mesh.now_ms // 30_000 * 30_000 - 30_000

    def publish(self, is_complete, has_gap=False):
        """With a gap, the first five seconds of the second gauge are lacking, and not all of it."""
        first, second = (self._mesh.deployment.index_of[node] for node in self.gauges)
        rows = np.array([(first, 1_000, 90), (first, 11_000, 65), (second, 2_000, 10)][: 2 + is_complete])
        held = Readings(rows[:, 0], rows[:, 1] + self._start_ms, rows[:, 2:])
        missing = {} if is_complete else {self.gauges[1]: "unreachable"}
        statement = Statement(
            self._entry, self._start_ms, self._latest, missing, tuple(missing), (), False, held
        )
        if has_gap:
            gap = Gap(self.gauges[1], self._start_ms, self._start_ms + 5_000)
            statement = replace(statement, excluded=(), gaps=(gap,))
        evidence = UnsavedEvidence(Readings(*(column[:0] for column in held)), (), 0)
        [self._latest] = self._mesh.call(
            lambda base, now_ms: published(
                Publisher(base.store, base.catalog_api.catalog), now_ms, [statement], evidence
            )
        )
        return self._latest.report

    def _admit(self, base, now_ms):
        record = base.catalog_api.record_of(PEAKS.format(*self.gauges), now_ms)._replace(admitted=True)
        base.store.put_query(record)
        return base.catalog_api.catalog.draft(record)
