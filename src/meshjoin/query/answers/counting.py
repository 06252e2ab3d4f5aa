"""How many combinations of readings a query's joins try in one window, and how many rows its answer has.

Readings that can meet in a row are the stations that can, times the readings of each. Filters are not
counted here. Everything is counted at the usual rate, with one cluster in its table's burst, and with every
sensor in its own. A cluster is one table's sensors within radio range of one of them: the worst is taken.

DuckDB's time goes on the combinations that it tries, not those that it keeps. For a distance it tries all
that are near enough from west to east, which on a large map is fifteen times as many. For a comparison
with ST_Distance it tries them all.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from math import ceil, inf, prod
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from scipy.spatial import KDTree
from sqlglot import exp, parse_one

from meshjoin.deployment import Deployment, Table
from meshjoin.query.answers.keys import keys_left_open, keys_of, power_of, rows_per_key, shown_columns
from meshjoin.query.answers.station_joins import StationJoin, Use
from meshjoin.query.answers.unnesting import (
    columns_of,
    conditions_in,
    is_split,
    kept_power,
    kept_rows,
    kept_times,
    limit_of,
    pinned_by,
    query_behind,
)
from meshjoin.query.model import QueryError, fold_case
from meshjoin.query.pushdown.filters import conjuncts_in, qualified, required_of
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.query.sandbox.session import Sandbox
from meshjoin.query.sql.dialect import DIALECT, call_name, printed
from meshjoin.query.sql.scalars import is_scalar
from meshjoin.query.sql.scope import Reference, Scope, Scopes, Source

MOST_TRIED_TIMES = 250_000  # combinations of them, on which a condition on times is tried


class Count(NamedTuple):
    usual: float = 0.0
    in_cluster: float = 0.0  # the part of that in which the cluster has a reading
    bursting: float = 0.0  # what that part becomes in a burst
    all_bursting: float = 0.0  # what the whole becomes if every sensor bursts

    def passing(self, share: float) -> float:
        """If this share passes the filters. Sensors burst in a storm, so the cluster is the first to pass."""
        if not share or not self.in_cluster:
            return share and share * self.usual
        in_storm = min(share * self.usual, self.in_cluster)
        return share * self.usual + in_storm * (self.bursting / self.in_cluster - 1)

    def times(self, factor: float) -> "Count":
        return Count(*(each and factor * each for each in self))

    def at_most(self, rows: float) -> "Count":
        limited = self if self.passing(1) <= rows else Count(rows)
        return limited._replace(all_bursting=min(self.all_bursting, rows))


class Counter:
    def __init__(
        self, scopes: Scopes, sandbox: Sandbox, deployment: Deployment, size_ms: int, hopeless: float = inf
    ) -> None:
        """Bursts are not counted where the usual count is already over `hopeless`."""
        self._hopeless = hopeless
        self._scopes, self._sandbox, self._deployment, self._size_ms = scopes, sandbox, deployment, size_ms
        self._answers: dict[str, pa.Table] = {}
        self._rows: dict[tuple[int, bool], set[Count]] = {}  # by the identity of a query, which many may name

    def combinations(self, are_tried: bool = False) -> Iterator[Count]:
        """For each join in the query: those that it keeps, or else those that DuckDB tries."""
        parts = []
        for scope in self._scopes:
            join, counts = StationJoin(scope, self._scopes), list[Count]()
            for use in (use for use in join.uses() if use.pairs_readings):
                each_has, growth = self._each_has(join, use), self._growth(join, use)
                for clauses in _with_one_strip(use.clauses) if are_tried else [use.clauses]:
                    counts += self._count(clauses, each_has, growth)
            counts = self._with_subqueries(scope, counts)
            yield from counts
            if is_split(scope.select):
                parts.append(counts)
        yield _total(parts)

    def rows(self, query: exp.Expr | None, is_summary: bool, is_set: bool = False) -> set[Count]:
        """For each SELECT whose rows are the answer's. Nothing comes of one that is not understood.
        Where they go into a set, as of a UNION, rows that are alike count once."""
        key = id(query), is_set
        if query and key not in self._rows:
            most, inner = limit_of(query), query.unnest()
            counts = (
                self._unlimited_rows(inner, is_summary, is_set)
                if inner is query
                else self.rows(inner, True, is_set)
            )
            self._rows[key] = {count.at_most(most) for count in counts}
        return self._rows.get(key, set())

    def readings(self, table: Table | None) -> int:
        assert table
        return ceil(self._size_ms / table.period_ms)

    def cluster(self, table: Table, weights: Mapping[int, float]) -> list[int]:
        """The nodes of the one that weighs most."""
        stations = [
            each for each in self._deployment.stations if each.kind == table.name and not each.is_absent
        ]
        if not stations:
            return []
        points = KDTree([(each.x, each.y) for each in stations])
        near = points.query_ball_point(
            points.data, self._deployment.settings.radio.range_m, return_sorted=True
        )
        weight = np.array([weights.get(each.node, 0) for each in stations])
        return [stations[at].node for at in max(near, key=lambda around: weight[around].sum())]

    def _unlimited_rows(self, query: exp.Expr, is_summary: bool, is_set: bool) -> list[Count]:
        counts: list[Count] = []
        if isinstance(query, exp.SetOperation):
            is_set = is_set or bool(query.args.get("distinct"))
            sides = [query.this] if isinstance(query, exp.Except) else [query.this, query.expression]
            parts = [self.rows(side, True, is_set) for side in sides]
            counts = [count for part in parts for count in part]
            if isinstance(query, exp.Union):
                counts.append(_total(parts))
        elif scope := next((scope for scope in self._scopes if scope.select is query), None):
            keys = keys_of(scope, is_summary, is_set)
            counts = list(self._own_rows(scope, keys))
            counts = self._with_subqueries(scope, counts, is_grouped=keys is not None)
            if keys is not None and (per_key := rows_per_key(scope.select)) > 1:
                uncut = _total([self._with_subqueries(scope, list(self._own_rows(scope, None)))])
                counts = [min(count.times(per_key), uncut) for count in counts]
            if keys is None and not scope.conjuncts:
                counts += [c for each in scope.sources for c in self.rows(query_behind(each.node), True)]
        return counts

    def _own_rows(self, scope: Scope, keys: list[Reference] | None) -> Iterator[Count]:
        join = StationJoin(scope, self._scopes)
        for use in join.uses():
            if (
                use.source not in scope.sources
                or use.source.filters_only
                or _must_be_absent(scope, use.source)
            ):
                continue
            each_has, growth = self._each_has(join, use), self._growth(join, use)
            if keys is None:
                yield from self._count(use.clauses, self._tied(scope, each_has), growth)
                continue
            timed = [source for source in each_has if power_of(source, keys) == 1]
            statics = [key for key in keys if key.is_static and key.source in (*join.firm, use.source)]
            shown = [_column(key.source, key.name) for key in statics]
            times = prod(each_has[s] ** power_of(s, keys) for s in each_has if s not in timed)
            each_has = self._tied(scope, {s: each_has[s] for s in timed})
            for count in self._count(use.clauses, each_has, growth, shown):
                yield count.times(times)

    def _with_subqueries(self, scope: Scope, counts: list[Count], is_grouped: bool = False) -> list[Count]:
        """A join may read subqueries that could not be merged. Each combination meets all of their rows that
        no equality rules out."""
        factor, all_bursting, has_rows = 1.0, 1.0, any(source.sensor for source in scope.sources)
        for source in scope.sources if len(scope.sources) > 1 else ():
            is_shown = not is_grouped or any(columns_of(source.node, c) for c in shown_columns(scope.select))
            if is_shown and not source.filters_only and (query := query_behind(source.node)):
                rows, *_, in_burst = _total([self.rows(query, True)])
                inner = next((each for each in self._scopes if each.select is query), None)
                if has_rows and inner and rows > 1 and (equated := _equated(scope, source)):
                    alike = _total([self._own_rows(inner, keys_left_open(inner, equated))])
                    rows = min(rows, alike.usual * rows_per_key(inner.select))
                    in_burst = min(in_burst, alike.all_bursting * rows_per_key(inner.select))
                factor, has_rows = factor * max(rows, 1), has_rows or rows > 1
                all_bursting *= max(in_burst, 1)
        if factor == all_bursting == 1:
            return counts
        return [
            count.times(factor)._replace(all_bursting=count.times(all_bursting).all_bursting)
            for count in counts or [Count(1, all_bursting=1)]
        ]

    def _each_has(self, join: StationJoin, use: Use, is_bursting: bool = False) -> dict[Source, float]:
        sensors = {source: source.sensor for source in (*join.firm, use.source) if source.sensor}
        taken = {
            s: self.readings(table) * (table.burst if is_bursting else 1) for s, table in sensors.items()
        }
        each_has = {s: min(n ** kept_power(s.node) * kept_times(s.node), n) for s, n in taken.items()}
        for source in (source for source in each_has if kept_rows(source.node) < inf):
            with suppress(QueryError, QueryFailed):
                [indexes] = self._run(f"SELECT count(DISTINCT {_column(source, 'node')}) {use.clauses}")[0]
                each_has[source] = min(each_has[source], kept_rows(source.node) / max(indexes.as_py(), 1))
        return each_has

    def _growth(self, join: StationJoin, use: Use) -> dict[Source, float]:
        """How many times as many rows each source has in its burst."""
        usual, in_burst = self._each_has(join, use), self._each_has(join, use, is_bursting=True)
        return {source: rows and in_burst[source] / rows for source, rows in usual.items()}

    def _tied(self, scope: Scope, each_has: dict[Source, float]) -> dict[Source, float]:
        """Less the combinations that fail the conditions on their times alone, as tried on a grid."""
        conditions, tied = [], dict[Source, None]()
        for each in [*required_of(scope), *(on for s in each_has for on in conjuncts_in(scope, s.on))]:
            times = [r for r in each.references() if r and r.name == "ts" and r.source in each_has]
            sources = dict.fromkeys(time.source for time in times)
            if len(sources) > 1 and len(times) == len(each.references()) and is_scalar(each.node):
                conditions.append(qualified(each))
                tied |= sources
        if not tied:
            return each_has
        steps = int(MOST_TRIED_TIMES ** (1 / len(tied)))
        grid = f"(SELECT range * {self._size_ms} // {steps} AS ts FROM range({steps}))"
        grids = ", ".join(f"{grid} AS {printed(exp.to_identifier(s.alias, quoted=True))}" for s in tied)
        try:
            passing = self._run(f"SELECT count(*) FROM {grids} WHERE {' AND '.join(conditions)}")[0][
                0
            ].as_py()
        except (QueryError, QueryFailed):
            return each_has
        slowest = min(tied, key=each_has.__getitem__)  # of whose readings each of the others has one at least
        return each_has | {slowest: max(each_has[slowest] * passing / steps ** len(tied), 1)}

    def _count(
        self,
        clauses: str,
        each_has: Mapping[Source, float],
        growth: Mapping[Source, float],
        distinct: Sequence[str] | None = None,
    ) -> Iterator[Count]:
        """Once for each table that can burst. With `distinct`, rows alike in those and the nodes are one."""
        nodes = [f"{_column(source, 'node')} AS n{at}" for at, source in enumerate(each_has)]
        items = [*nodes, *(f"{each} AS k{at}" for at, each in enumerate(distinct or ())), "1 AS one"]
        rows = f"(SELECT {'DISTINCT' * (distinct is not None)} {', '.join(items)} {clauses})"
        readings = prod(each_has.values())
        try:
            usual = readings * self._run(f"SELECT count(*) FROM {rows}")[0][0].as_py()
            yield Count(usual, all_bursting=usual * prod(growth[source] for source in each_has))
            bursts = {s: s.sensor.burst ** kept_power(s.node) for s in each_has if s.sensor}
            tables = {each.sensor: None for each in each_has if each.sensor and bursts[each] > 1}
            for table in tables if 0 < usual <= self._hopeless else ():
                sides = {f"n{at}": bursts[s] for at, s in enumerate(each_has) if s.sensor == table}
                by_node = self._run(
                    f"SELECT {max(sides, key=sides.__getitem__)}, count(*) FROM {rows} GROUP BY 1"
                )
                weights = dict(zip(by_node[0].to_pylist(), by_node[1].to_pylist(), strict=True))
                cluster = ", ".join(map(str, self.cluster(table, weights)))
                times = " * ".join(
                    f"if({side} IN ({cluster}), {burst}::DOUBLE, 1)" for side, burst in sides.items()
                )
                part = self._run(f"SELECT count(*), sum({times}) FROM {rows} WHERE {times} > 1")
                yield Count(usual, readings * part[0][0].as_py(), readings * part[1][0].as_py())
        except (QueryError, QueryFailed) as failure:
            yield Count(inf if "processor time" in str(failure) else 0.0)

    def _run(self, select: str) -> pa.Table:
        if select not in self._answers:
            sandbox = self._sandbox
            prepared = sandbox.prepare(f"FROM ({select}) WHERE false")  # or that would count it all too
            self._answers[select] = sandbox.run(
                replace(prepared, select=select, untied=None), sandbox.no_readings
            )
        return self._answers[select]


def _total(parts: Iterable[Iterable[Count]]) -> Count:
    """Of the worst count of each part."""
    return Count(*map(sum, zip(*(_worst([Count(), *part]) for part in parts), strict=True)))


def _worst(counts: Sequence[Count]) -> Count:
    worst = max(counts, key=lambda count: (count.passing(1), count))
    return worst._replace(all_bursting=max(count.all_bursting for count in counts))


def _equated(scope: Scope, source: Source) -> set[str]:
    """The columns of a subquery that must equal something."""
    tests = [each for each in conditions_in(scope.select) if isinstance(each, exp.EQ | exp.NullSafeEQ)]
    joins = scope.select.args.get("joins") or ()
    columns = [column for test in tests for column in columns_of(source.node, test) if column.parent is test]
    columns += [pinned for test in tests if (pinned := pinned_by(test, source.node))]
    return {
        fold_case(each.name) for each in (*columns, *(n for j in joins for n in j.args.get("using") or ()))
    }


def _column(source: Source, name: str) -> str:
    return printed(exp.column(name, source.alias, quoted=True))


def _must_be_absent(scope: Scope, source: Source) -> bool:
    """Whether only rows with no partner in that source are kept, as in `LEFT JOIN soil s ... WHERE s.node IS
    NULL`."""
    tests = (
        each for each in scope.conjuncts if isinstance(each, exp.Is) and isinstance(each.expression, exp.Null)
    )
    columns = (
        each.this for each in tests if isinstance(each.this, exp.Column) and not each.args.get("negate")
    )
    measured = source.sensor.columns if source.sensor else ()
    never_null = {"node", "ts", *(fold_case(column.name) for column in measured if not column.nullable)}
    return any(r and r.source is source and r.name in never_null for r in map(scope.resolve, columns))


def _with_one_strip(clauses: str) -> Iterator[str]:
    """For each distance that they require, the clauses with only the part that DuckDB can join on."""
    tree = parse_one(f"SELECT 1 {clauses}", DIALECT)
    for call in list(tree.find_all(exp.Anonymous)):
        if call_name(call) == "st_dwithin" and len(call.expressions) == 3:
            a, b, metres = (f"({printed(argument)})" for argument in call.expressions)
            strip = parse_one(f"({b}.x BETWEEN {a}.x - {metres} AND {a}.x + {metres})", DIALECT)
            call.replace(strip)
            yield printed(tree).removeprefix("SELECT 1")
            strip.replace(call)
        elif call_name(call) == "st_distance" and (test := call.find_ancestor(exp.Predicate)):
            test.replace(always := exp.true())
            yield printed(tree).removeprefix("SELECT 1")
            always.replace(test)
