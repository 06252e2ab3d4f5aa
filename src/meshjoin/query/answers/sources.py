"""The sources behind each place of one query's answer, worked out once from its stations."""

from collections import defaultdict
from collections.abc import Collection, Sequence
from contextlib import suppress
from typing import NamedTuple

from sqlglot import exp

from meshjoin.query.answers.answerer import THIS_WINDOW, WINDOW_COLUMNS, Answerer
from meshjoin.query.answers.naming import Untraceable
from meshjoin.query.answers.tracing import Role, Traced, Tracer
from meshjoin.query.model import QueryError, fold_case
from meshjoin.query.sandbox.process import QueryFailed

MOST_PAIRS = 1_000_000  # of a place and a source. With more, nearly all lie behind each
_TIMES = [(name, None) for name in WINDOW_COLUMNS]


class Sources(NamedTuple):
    traced: Sequence[int]  # the positions, among the columns asked for, of those that are keys
    nodes: dict[tuple[object, ...], set[int]]  # by their values


def sources_of(
    answerer: Answerer, columns: Sequence[str | None], role: Role, lookups: Collection[str] = (),
    needed: str | None = None,
) -> Sources:  # fmt: skip
    """Traces which sources lie behind the rows, by these columns. If the SQL cannot be traced, all the
    sources of its blocks lie behind every row. A row counts only if it may have a value in the `needed`
    column."""
    with suppress(Untraceable, QueryError, QueryFailed, RecursionError):
        tree = _with_a_value(answerer.tree, needed) if needed else answerer.tree
        traced, names = _tracer(answerer, role, lookups).query(tree), answerer.schema.names
        keys = {names[at]: f"c{at}" for at, (_, cell) in enumerate(traced.columns) if cell}
        positions = [at for at, name in enumerate(columns) if name in keys]
        items = ", ".join(["n", *(keys[str(columns[at])] for at in positions)])
        select = f"SELECT DISTINCT {items} FROM ({traced.sql}) WHERE n IS NOT NULL LIMIT {MOST_PAIRS}"
        sandbox = answerer.sandbox
        rows = sandbox.run(sandbox.prepare(select, is_admitted=True), sandbox.no_readings)
        if len(rows) < MOST_PAIRS:
            nodes = defaultdict[tuple[object, ...], set[int]](set)
            for node, *key in zip(*(each.to_pylist() for each in rows.columns), strict=True):
                nodes[tuple(key)].add(node)
            return Sources(positions, dict(nodes))
    stations = answerer.deployment.stations
    return Sources((), {(): {stations[at].node for join in answerer.joins for at in join.indexes.tolist()}})


def _with_a_value(tree: exp.Expr, name: str) -> exp.Expr:
    """Only to be traced."""
    if isinstance(tree, exp.Select):
        for item in (e.unalias() for e in tree.expressions if fold_case(e.alias_or_name) == fold_case(name)):
            return tree.having(item.eq(item))
    return tree


def _tracer(answerer: Answerer, role: Role, lookups: Collection[str]) -> Tracer:
    tables = {
        name: [c for c, _ in each] for name, each in answerer.sandbox.columns_of(answerer.tables).items()
    }
    sensors = answerer.deployment.settings.tables.values()
    measured = {fold_case(t.name): (t.name, {fold_case(each.name) for each in t.columns}) for t in sensors}
    given = {name: _as_input(each, role, lookups) for name, each in answerer.inputs.items()}
    given |= {THIS_WINDOW: Traced("SELECT NULL AS n", [*_TIMES], has_sources=False)} if given else {}
    return Tracer(tables, measured, role, {*map(fold_case, lookups)}, given)


def _as_input(answerer: Answerer, role: Role, lookups: Collection[str]) -> Traced:
    traced = _tracer(answerer, role, lookups).query(answerer.tree)
    if not traced.is_listed or len(traced.columns) != len(answerer.schema):
        raise Untraceable
    columns = zip(map(fold_case, answerer.schema.names), (cell for _, cell in traced.columns), strict=True)
    return traced._replace(columns=[*columns, *_TIMES])
