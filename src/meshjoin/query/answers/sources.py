"""The sources behind each place of one query's answer, worked out once from its stations."""

from collections import defaultdict
from collections.abc import Collection, Sequence
from contextlib import suppress
from typing import NamedTuple

from sqlglot import exp

from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.naming import Untraceable
from meshjoin.query.answers.ranges import Range, conjuncts_in, ranges_in, stretched
from meshjoin.query.answers.tracing import TS_BITS, Cover, Role, Tracer
from meshjoin.query.boxes import Readings
from meshjoin.query.model import QueryError, fold_case
from meshjoin.query.sandbox.process import QueryFailed

MOST_PAIRS = 1_000_000  # of a place and a source. With more, nearly all lie behind each


class Sources(NamedTuple):
    traced: Sequence[int]  # the positions, among the columns asked for, of those that are keys
    nodes: dict[tuple[object, ...], set[int]]  # by their values


def sources_of(
    answerer: Answerer, columns: Sequence[str | None], role: Role, at_ms: int | None = None
) -> Sources:
    """If the text cannot be traced, all the sources of its blocks lie behind every row."""
    with suppress(Untraceable, QueryError, QueryFailed, RecursionError):
        traced, names = _tracer(answerer, role, at_ms).query(answerer.tree), answerer.schema.names
        keys = {
            names[at]: f"c{at}" for at, (_, cell) in enumerate(traced.columns) if cell and not cell.is_timed
        }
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
    return Sources((), {(): {stations[at].node for join in answerer.joins for at in join.stations.tolist()}})


def goes_by_time(answerer: Answerer) -> bool:
    """Whether it looks for a row of a lookup table by the time of a reading."""
    with suppress(Untraceable, RecursionError):
        (tracer := _tracer(answerer, Role.WATCHES, 0)).query(answerer.tree)
        return tracer.goes_by_time
    return False


def ranges_of(answerer: Answerer) -> list[Range]:
    """Of measured values. Times are told apart, as they have no safe side."""
    with suppress(Untraceable, RecursionError):
        (tracer := _tracer(answerer, Role.WATCHES, 0)).query(answerer.tree)
        return [*ranges_in(tracer.scopes)]
    return []


def has_series(answerer: Answerer) -> bool:
    """Whether a table may have several rows for one source, as a rating has and one of thresholds has not."""
    lookups = {fold_case(name): each for name, each in answerer.deployment.lookups.items()}
    try:
        (tracer := _tracer(answerer, Role.WATCHES)).query(answerer.tree)
    except (Untraceable, RecursionError):
        return not answerer.tables.isdisjoint(lookups)
    for select, names in tracer.scopes:
        for table in names.tables:
            if lookup := lookups.get(fold_case(table.join.this.name)):
                keys = names.keys_of(table, conjuncts_in(select, names))
                kept = [at for at, name in enumerate(lookup.columns) if fold_case(name) in keys]
                if len({tuple(row[at] for at in kept) for row in lookup.rows}) < len(lookup.rows):
                    return True
    return bool(answerer.tree.find(exp.Values))


def stretched_texts(answerer: Answerer) -> dict[bool, str]:
    """By whether it is upward: see `ranges`."""
    ranges = ranges_of(answerer)
    return {side: text for side in (True, False) if (text := stretched(answerer.tree, ranges, side))}


def uncovered(answerer: Answerer, tables: Collection[str], readings: Readings) -> set[tuple[int, int]]:
    """The node and time of each reading for which one of these lookup tables has no row. Raises Untraceable,
    QueryError or QueryFailed."""
    ranges = {id(bound.test) for each in ranges_of(answerer) for bound in each.edges.values()}
    covers = Cover(), Cover({*map(fold_case, tables)}, ranges)
    read, covered = (
        _tracer(answerer, Role.IS_COVERED, None, each).query(answerer.tree).sql for each in covers
    )
    select = f"SELECT n FROM ({read}) EXCEPT SELECT n FROM ({covered})"
    rows = answerer.sandbox.run(answerer.sandbox.prepare(select, is_admitted=True), readings)
    return {divmod(each, 1 << TS_BITS) for each in rows[0].drop_null().to_pylist()}


def _tracer(answerer: Answerer, role: Role, at_ms: int | None = None, cover: Cover | None = None) -> Tracer:
    tables = {
        name: [c for c, _ in each] for name, each in answerer.sandbox.columns_of(answerer.tables).items()
    }
    sensors = answerer.deployment.settings.tables.values()
    measured = {fold_case(t.name): (t.name, {fold_case(each.name) for each in t.columns}) for t in sensors}
    return Tracer(tables, measured, role, at_ms, cover)
