"""What one window of a query would cost the base, in the worst weather of the past season.

The cost is counted and not timed, so admission decides alike on any machine. Readings that can meet in a
row are the stations that can, times the readings of each. Of those, the base pairs up only the ones that
pass their own table's filters. With no history, all are taken to. A table that `thinning` has reduced counts
as one reading of each station.

DuckDB's time goes on the combinations that it tries, not those that it keeps. For a distance it tries all
that are near enough from west to east, which on a large map is fifteen times as many. For a comparison
with ST_Distance it tries them all.

It is an estimate: it knows nothing of bursts, or of joins between subqueries. The limits that hold
regardless are the sandbox's, `Join`'s and `pair_listing`'s.
"""

import weakref
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from math import ceil, inf, prod

import numpy as np
from sqlglot import exp, parse_one

from meshjoin.deployment import VALUE_MAX, VALUE_MIN, Deployment, Table
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.station_joins import StationJoin
from meshjoin.query.boxes import Boxes
from meshjoin.query.join import Join
from meshjoin.query.model import QueryError
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.query.sql.dialect import DIALECT, call_name, printed

# Measured on one core: see journal/answers.md.
KERNEL_PAIRS_PER_S = 30_000_000
SANDBOX_PAIRS_PER_S = 20_000_000
SANDBOX_READINGS_PER_S = 1_500_000
SANDBOX_CALL_S = 0.015
VALUE_BYTES = 16
SANDBOX_COPIES = 4  # of an answer: DuckDB's, Arrow's, and one at each end of the pipe

# These hold a value for each combination, where a sum or a count holds one for each group.
_HOLISTIC = {
    *("median", "percentile_cont", "percentile_disc", "quantile", "quantile_cont", "quantile_disc"),
    *("list", "array_agg", "string_agg", "group_concat", "listagg"),
}

_snapshots_by_deployment: dict[int, list[Boxes]] = {}


@dataclass(frozen=True)
class Cost:
    combinations: float  # of readings, that the joins try
    time_s: float
    memory_bytes: float  # of the readings that go to the sandbox, and of the answer


def cost_of(answerer: Answerer, deployment: Deployment) -> Cost:
    query, tables = answerer.query, deployment.settings.tables
    share = max((_peak_share(join, deployment) for join in answerer.joins), default=1.0)
    kept = _combinations(answerer, lambda select: [select]) * share if share else 0.0
    has_row_each = not query.is_summary and not answerer.is_distinct
    answer_bytes = kept * len(answerer.schema) * VALUE_BYTES if has_row_each else 0.0
    if answerer.pair_listing or query.over_partials:
        call_s = SANDBOX_CALL_S if query.over_partials else 0.0
        return Cost(kept, kept / KERNEL_PAIRS_PER_S + call_s, answer_bytes)
    tried = max(kept, _combinations(answerer, _with_one_strip) * share) if share else 0.0
    read = {name for block in query.blocks for name in block.tables}
    readings = sum(_readings(tables[s.kind], query.size_ms) for s in deployment.stations if s.kind in read)
    time_s = SANDBOX_CALL_S + readings / SANDBOX_READINGS_PER_S + tried / SANDBOX_PAIRS_PER_S
    reading_bytes = answerer.sandbox.nodes.nbytes / len(deployment.stations) + VALUE_BYTES * (
        1 + deployment.width
    )
    calls = {call_name(node) for scope in answerer.scopes for node in scope.select.walk()}
    held_bytes = kept * VALUE_BYTES if calls & _HOLISTIC else 0.0
    return Cost(tried, time_s, SANDBOX_COPIES * answer_bytes + held_bytes + readings * reading_bytes)


def _combinations(answerer: Answerer, variants: Callable[[str], Iterable[str]]) -> float:
    """The most of any variant of any join in the query, if every reading passed its filters."""
    most, size_ms = 0.0, answerer.query.size_ms
    for scope in answerer.scopes:
        join = StationJoin(scope, answerer.scopes)
        for clauses, source in {use.clauses: use.source for use in join.uses() if use.pairs_readings}.items():
            whole = {*join.firm, source} - answerer.thinned_sources
            each_has = prod(_readings(each.sensor, size_ms) for each in whole if each.sensor)
            for select in variants(f"SELECT count(*) {clauses}"):
                most = max(most, _count(answerer, select) * each_has)
    return most


def _count(answerer: Answerer, select: str) -> float:
    sandbox = answerer.sandbox
    try:
        return float(sandbox.run(sandbox.prepare(select), sandbox.no_readings)[0][0].as_py())
    except (QueryError, QueryFailed) as failure:
        return inf if "processor time" in str(failure) else 0.0


def _with_one_strip(select: str) -> Iterator[str]:
    """For each distance that it requires, the SELECT with only the part that DuckDB can join on."""
    tree = parse_one(select, DIALECT)
    for call in list(tree.find_all(exp.Anonymous)):
        if call_name(call) == "st_dwithin" and len(call.expressions) == 3:
            a, b, metres = (f"({printed(argument)})" for argument in call.expressions)
            strip = parse_one(f"({b}.x BETWEEN {a}.x - {metres} AND {a}.x + {metres})", DIALECT)
            call.replace(strip)
            yield printed(tree)
            strip.replace(call)
        elif call_name(call) == "st_distance" and (test := call.find_ancestor(exp.Predicate)):
            test.replace(always := exp.true())
            yield printed(tree)
            always.replace(test)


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
    by_id = nodes.argsort()
    tables = [np.column_stack([each.ts, each.node, *each.columns]) for each in deployment.history.values()]
    tables = [rows[rows[:, 0].argsort()] for rows in tables if len(rows)]
    for ts in sorted({ts for rows in tables for ts in np.unique(rows[:, 0]).tolist()}):
        lo, hi = (np.full((len(nodes), deployment.width), end) for end in (VALUE_MIN, VALUE_MAX))
        for rows in tables:
            taken = rows[slice(*rows[:, 0].searchsorted([ts, ts + 1]))]
            where, values = by_id[nodes.searchsorted(taken[:, 1], sorter=by_id)], taken[:, 2:]
            lo[where, : values.shape[1]] = hi[where, : values.shape[1]] = values
        yield Boxes(lo, hi)


def _readings(table: Table, size_ms: int) -> int:
    return ceil(size_ms / table.period_ms)
