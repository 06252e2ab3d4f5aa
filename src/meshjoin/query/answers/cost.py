"""What one window of a query would cost the base, in the worst weather of the past season.

The cost is counted and not timed, so admission decides alike on any machine. Of the combinations of readings
that `counting` finds, the base pairs up only those that pass their own table's filters, and only those that
match become rows. With no history, all are taken to.

The cost is for one cluster in a burst. But any number can burst, so the window is also counted with
every sensor in one, against the limits at which it would fail: the sandbox's, `Join`'s and `pair_listing`'s.
"""

import math
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from sqlglot import exp

from meshjoin.deployment import Deployment
from meshjoin.memo import kept_with_first
from meshjoin.query.answers.answerer import ANSWER_LIMIT_S, Answerer
from meshjoin.query.answers.counting import Count, Counter
from meshjoin.query.answers.pair_listing import MOST_ROWS
from meshjoin.query.answers.unnesting import unnested
from meshjoin.query.boxes import Boxes
from meshjoin.query.join import LEAST_DIGESTED, MOST_PAIRS, Join
from meshjoin.query.model import QueryError
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.query.sandbox.worker import ANSWER_BYTES, ENGINE_BYTES
from meshjoin.query.sql.dialect import call_name, printed
from meshjoin.query.sql.scope import Scopes

# Measured on one core: see journal/decisions/answers.md.
KERNEL_PAIRS_PER_S = 30_000_000
PAIRS_PER_DIGESTED_READING = 8  # that take as long to try as one reading does to add to a digest
SANDBOX_PAIRS_PER_S = 20_000_000
SANDBOX_READINGS_PER_S = 1_500_000
PANES_PER_S = 400_000  # of one source each: see journal/decisions/week-totals.md
SANDBOX_CALL_S = 0.015
HOPELESS_COMBINATIONS = 3_600 * KERNEL_PAIRS_PER_S  # so far past any budget that nothing more need be counted
VALUE_BYTES, ANSWERED_VALUE_BYTES = 16, 8  # the second is as the sandbox counts it
LEAST_COLUMNS = 4  # that a row is priced at, because rows are limited in number too
SANDBOX_COPIES = 4  # of an answer: DuckDB's, Arrow's, and one at each end of the pipe

# These hold a value for each combination, where a sum or a count holds one for each group.
_HOLISTIC = {
    *("median", "percentile_cont", "percentile_disc", "quantile", "quantile_cont", "quantile_disc"),
    *("list", "array_agg", "string_agg", "group_concat", "listagg"),
}


class Need(NamedTuple):
    """Of one window, beside the limit at which it fails."""

    budget: str  # "memory" or "time"
    needed: float
    limit: float
    unit: str


@dataclass(frozen=True)
class Cost:
    combinations: float  # of readings, that the joins try
    time_s: float
    memory_bytes: float  # of the readings that go to the sandbox, and of the answer
    overflow: Need | None = None  # if every sensor bursts

    def is_within(self, other: "Cost") -> bool:
        mine, its = (
            each.overflow.needed / each.overflow.limit if each.overflow else 1 for each in (self, other)
        )
        return mine <= its and self.time_s <= other.time_s and self.memory_bytes <= other.memory_bytes


def cost_of(answerer: Answerer, deployment: Deployment) -> Cost:
    query, tree = answerer.query, unnested(answerer.tree, deployment)
    read_ms, panes = query.size_ms, 0
    if query.windows.outlasts_logs:
        read_ms = math.gcd(query.size_ms, query.advance_ms)
        panes = len(answerer.joins[0].left) * query.size_ms // read_ms
    joins = answerer.joins if tree == answerer.tree else _joins_of(tree, deployment) or answerer.joins
    passing, matching = np.max(
        [_peak_shares(join, deployment) for join in joins] or [(1, 1)], axis=0
    ).tolist()
    hopeless = HOPELESS_COMBINATIONS / passing if passing else math.inf
    counter = Counter(Scopes(tree, deployment), answerer.sandbox, deployment, read_ms, hopeless)
    combinations = list(counter.combinations())
    kept, all_kept = _most(combinations, passing), _all_bursting(combinations, passing)
    rows = () if query.over_partials else counter.rows(tree, query.is_summary)
    answer_bytes = _most(rows, matching) * max(len(answerer.schema), LEAST_COLUMNS) * VALUE_BYTES
    tables = {name for block in query.blocks for name in block.tables}
    readings, all_readings = _readings(tables, counter, deployment)
    needs = [Need("memory", all_rows := _all_bursting(rows, matching), MOST_ROWS, "rows")]
    if query.over_partials and len(query.blocks[0].tables) == 2 and not (join := answerer.joins[0]).has_bags:
        kept = min(kept, LEAST_DIGESTED * len(join.left) + PAIRS_PER_DIGESTED_READING * readings)
        all_kept = min(all_kept, LEAST_DIGESTED * len(join.left) + PAIRS_PER_DIGESTED_READING * all_readings)
    if answerer.pair_listing or query.over_partials:
        call_s = SANDBOX_CALL_S + panes / PANES_PER_S if query.over_partials else 0.0
        needs.append(Need("time", all_kept, MOST_PAIRS, "pairs of readings"))
        return Cost(kept, kept / KERNEL_PAIRS_PER_S + call_s, answer_bytes, _overflow(needs))
    combinations += counter.combinations(are_tried=True)
    tried, all_tried = _most(combinations, passing), _all_bursting(combinations, passing)
    reading_bytes = answerer.sandbox.nodes.nbytes / len(deployment.stations) + VALUE_BYTES * (
        1 + deployment.width
    )
    calls = {call_name(node) for scope in answerer.scopes for node in scope.select.walk()}
    held_bytes = VALUE_BYTES if calls & _HOLISTIC else 0  # of each combination
    needs += [
        Need(
            "memory", all_rows * len(answerer.schema) * ANSWERED_VALUE_BYTES, ANSWER_BYTES, "bytes of answer"
        ),
        Need("memory", all_kept * held_bytes + all_readings * reading_bytes, ENGINE_BYTES, "bytes"),
        Need("time", _sandbox_s(all_readings, all_tried), ANSWER_LIMIT_S, "s"),
    ]
    memory_bytes = SANDBOX_COPIES * answer_bytes + kept * held_bytes + readings * reading_bytes
    return Cost(tried, _sandbox_s(readings, tried), memory_bytes, _overflow(needs))


def _sandbox_s(readings: float, tried: float) -> float:
    return SANDBOX_CALL_S + readings / SANDBOX_READINGS_PER_S + tried / SANDBOX_PAIRS_PER_S


def _overflow(needs: Iterable[Need]) -> Need | None:
    return next((need for need in needs if need.needed > need.limit), None)


def _most(counts: Iterable[Count], share: float) -> float:
    return max((count.passing(share) for count in counts), default=0.0) if share else 0.0


def _all_bursting(counts: Iterable[Count], share: float) -> float:
    return share * max((count.all_bursting for count in counts), default=0.0) if share else 0.0


def _joins_of(tree: exp.Expr, deployment: Deployment) -> Sequence[Join]:
    try:
        sql = f"CREATE QUERY q AS {printed(tree)} WINDOW TUMBLING (SIZE 1 MINUTE)"
        query = plan_query(sql, deployment, is_admitted=True)
        return [Join(block, deployment) for block in query.blocks]
    except QueryError:
        return ()


def _readings(names: Collection[str], counter: Counter, deployment: Deployment) -> tuple[float, float]:
    """Of these tables in one window: with the largest cluster of one of them in a burst, and with all."""
    usual = in_burst = all_bursting = 0
    for table in map(deployment.settings.tables.__getitem__, names):
        nodes = {s.node: 1 for s in deployment.stations if s.kind == table.name and not s.is_absent}
        usual += len(nodes) * counter.readings(table)
        all_bursting += len(nodes) * counter.readings(table) * table.burst
        cluster = counter.cluster(table, nodes) if table.burst > 1 else ()
        in_burst = max(in_burst, len(cluster) * (table.burst - 1) * counter.readings(table))
    return usual + in_burst, all_bursting


def _peak_shares(join: Join, deployment: Deployment) -> tuple[float, float]:
    """Of a block's pairs of stations: the most that passed their own filters at once, and that matched."""
    pairs = []
    for snapshot in _snapshots(deployment):
        left, right = (join.may_pass(side, snapshot) for side in (0, 1))
        passing = np.flatnonzero(left[join.left] & right[join.right])
        pairs.append((len(passing), np.count_nonzero(join.may_match(snapshot, snapshot, passing))))
    passed, matched = np.array(pairs).max(axis=0) / max(len(join.left), 1) if pairs else (1, 1)
    return float(passed), float(matched)


@kept_with_first()
def _snapshots(deployment: Deployment) -> list[Boxes]:
    return list(_read_snapshots(deployment))


def _read_snapshots(deployment: Deployment) -> Iterator[Boxes]:
    """A station of which the history says nothing may have measured anything."""
    registry = deployment.registry
    tables = [np.column_stack([each.ts, each.node, *each.columns]) for each in deployment.history.values()]
    tables = [rows[rows[:, 0].argsort()] for rows in tables if len(rows)]
    limits = np.array([each + ((0, 0),) * (deployment.width - len(each)) for each in deployment.limits])
    for ts in sorted({ts for rows in tables for ts in np.unique(rows[:, 0]).tolist()}):
        lo, hi = limits[:, :, 0].copy(), limits[:, :, 1].copy()
        for rows in tables:
            taken = rows[slice(*rows[:, 0].searchsorted([ts, ts + 1]))]
            where, values = registry.indexes_of(taken[:, 1].tolist()), taken[:, 2:]
            lo[where, : values.shape[1]] = hi[where, : values.shape[1]] = values
        yield Boxes(lo, hi)
