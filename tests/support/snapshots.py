"""A small basin, and what a base might know of it."""

from dataclasses import replace

import numpy as np

from meshjoin.planner.load import Observed
from meshjoin.planner.mesh import NO_PARENT, Mesh
from meshjoin.planner.outlook import Outlook
from meshjoin.planner.plan import Effort, Snapshot
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.query.pushdown.driver import plan_query
from tests.support.mesh import deployment_of

COLUMNS = "base", "relay " * 4, *["rain soil " * 3] * 4
RELAYS, SOURCES, SIZE = range(1, 5), range(5, 29), 29
GAUGES, PROBES = SOURCES[::2], SOURCES[1::2]
DEPLOYMENT = deployment_of(*COLUMNS)
WORKLOAD, MESH = Workload(DEPLOYMENT), Mesh.mapped(DEPLOYMENT)


def queries_of(*statements, deployment=DEPLOYMENT):
    return {number: plan_query(sql, deployment) for number, sql in enumerate(statements, 1)}


def storm() -> Observed:
    values = np.zeros((SIZE, 1), np.int64)
    values[GAUGES], values[PROBES] = 90, 970
    return replace(Observed.nothing(WORKLOAD), spoke=values[:, 0] > 0, values=values)


def snapshot_of(*statements, strategy="auto", effort=Effort.SKETCH, **changes) -> Snapshot:
    snapshot = Snapshot(
        now_ms=301_000,
        strategy=Strategy(strategy),
        queries=queries_of(*statements),
        effort=effort,
        quality=MESH.quality,
        shunned=frozenset(),
        spent_mj=np.zeros(SIZE),
        observed=storm(),
        outlook=Outlook(WORKLOAD.season.typical, WORKLOAD.season.has_typical, WORKLOAD.season.anything),
        end_ms=300_000,
        logs={},
        parent=None,
        bands=[None] * SIZE,
    )
    return replace(snapshot, **changes)


def assert_is_a_tree(mesh, parent, shunned=()):
    """Over real links, and with no shunned node as a relay for one that is not."""
    assert parent[0] == NO_PARENT
    for index in range(1, mesh.size):
        for _ in range(mesh.size):
            assert mesh.quality[index, parent[index]]
            assert index in shunned or parent[index] not in shunned
            if (index := parent[index]) == 0:
                break
        assert index == 0, "a loop"
