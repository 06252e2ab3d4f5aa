"""What one window of a query would cost the base, in the worst weather of the past season.

The cost is counted and not timed, so admission decides alike on any machine. Readings that can meet in a
row are the stations that can, times the readings of each. Of those, the base pairs up only the ones that
pass their own table's filters. With no history, all are taken to.

It is an estimate: it knows nothing of bursts, or of joins between subqueries. The limits that hold
regardless are the sandbox's and `pair_listing`'s.
"""

import weakref
from collections.abc import Iterator
from dataclasses import dataclass
from math import ceil, inf, prod

import numpy as np

from meshjoin.deployment import VALUE_MAX, VALUE_MIN, Deployment, Table
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.station_joins import StationJoin
from meshjoin.query.boxes import Boxes
from meshjoin.query.join import Join
from meshjoin.query.model import QueryError
from meshjoin.query.sandbox.process import QueryFailed

# Measured on one core: see journal/answers.md.
KERNEL_PAIRS_PER_S = 30_000_000
SANDBOX_PAIRS_PER_S = 2_000_000
SANDBOX_READINGS_PER_S = 1_500_000
SANDBOX_CALL_S = 0.015
VALUE_BYTES = 16
SANDBOX_COPIES = 4  # of an answer: DuckDB's, Arrow's, and one at each end of the pipe

_snapshots_by_deployment: dict[int, list[Boxes]] = {}


@dataclass(frozen=True)
class Cost:
    combinations: float  # of readings, that the joins form
    time_s: float
    memory_bytes: float  # of the readings that go to the sandbox, and of the answer


def cost_of(answerer: Answerer, deployment: Deployment) -> Cost:
    query, tables = answerer.query, deployment.settings.tables
    share = max((_peak_share(join, deployment) for join in answerer.joins), default=1.0)
    combinations = max(_combinations(answerer), default=0.0) * share if share else 0.0
    has_row_each = not query.is_summary and not answerer.is_distinct
    answer_bytes = combinations * len(answerer.schema) * VALUE_BYTES if has_row_each else 0.0
    if answerer.pair_listing or query.over_partials:
        call_s = SANDBOX_CALL_S if query.over_partials else 0.0
        return Cost(combinations, combinations / KERNEL_PAIRS_PER_S + call_s, answer_bytes)
    read = {name for block in query.blocks for name in block.tables}
    readings = sum(_readings(tables[s.kind], query.size_ms) for s in deployment.stations if s.kind in read)
    time_s = SANDBOX_CALL_S + readings / SANDBOX_READINGS_PER_S + combinations / SANDBOX_PAIRS_PER_S
    reading_bytes = answerer.sandbox.nodes.nbytes / len(deployment.stations) + VALUE_BYTES * (
        1 + deployment.width
    )
    return Cost(combinations, time_s, SANDBOX_COPIES * answer_bytes + readings * reading_bytes)


def _combinations(answerer: Answerer) -> Iterator[float]:
    """For each join in the query, if every reading passed its filters."""
    sandbox = answerer.sandbox
    for scope in answerer.scopes:
        join = StationJoin(scope, answerer.scopes)
        for clauses, source in {use.clauses: use.source for use in join.uses() if use.pairs_readings}.items():
            try:
                counted = sandbox.run(sandbox.prepare(f"SELECT count(*) {clauses}"), sandbox.no_readings)
            except (QueryError, QueryFailed) as failure:
                yield inf if "processor time" in str(failure) else 0.0
                continue
            sensors = (each.sensor for each in {*join.firm, source} if each.sensor)
            yield counted[0][0].as_py() * prod(_readings(table, answerer.query.size_ms) for table in sensors)


def _peak_share(join: Join, deployment: Deployment) -> float:
    """Of a block's pairs of stations, the most that passed their own filters at one time."""
    shares = []
    for snapshot in _snapshots(deployment):
        left, right = (join.may_pass(side, snapshot) for side in (0, 1))
        shares.append(np.count_nonzero(left[join.left] & right[join.right]) / max(len(join.left), 1))
    return float(max(shares, default=1.0))


def _snapshots(deployment: Deployment) -> list[Boxes]:
    """Read once for a deployment, and freed with it."""
    if (key := id(deployment)) not in _snapshots_by_deployment:
        _snapshots_by_deployment[key] = list(_read_snapshots(deployment))
        weakref.finalize(deployment, _snapshots_by_deployment.pop, key)
    return _snapshots_by_deployment[key]


def _read_snapshots(deployment: Deployment) -> Iterator[Boxes]:
    """A station of which the history says nothing may have measured anything."""
    nodes = np.array([station.node for station in deployment.stations])
    tables = [np.column_stack([each.ts, each.node, *each.columns]) for each in deployment.history.values()]
    tables = [rows[rows[:, 0].argsort()] for rows in tables if len(rows)]
    for ts in sorted({ts for rows in tables for ts in np.unique(rows[:, 0]).tolist()}):
        lo, hi = (np.full((len(nodes), deployment.width), end) for end in (VALUE_MIN, VALUE_MAX))
        for rows in tables:
            taken = rows[slice(*rows[:, 0].searchsorted([ts, ts + 1]))]
            where, values = nodes.searchsorted(taken[:, 1]), taken[:, 2:]
            lo[where, : values.shape[1]] = hi[where, : values.shape[1]] = values
        yield Boxes(lo, hi)


def _readings(table: Table, size_ms: int) -> int:
    return ceil(size_ms / table.period_ms)
