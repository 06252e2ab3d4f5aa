"""A derived query: one that reads other queries' reports as tables, and no readings.

A table named after a query holds the rows of that query's windows which end within this one, each with its
`window_start` and `window_end`. It has no blocks, so the mesh never hears of it. The sources behind its rows
are traced through its inputs' own texts. See journal/decisions/derived-queries.md.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from sqlglot import exp

from meshjoin.deployment import DAY_MS, Deployment
from meshjoin.query.answers.answerer import ANSWER_LIMIT_S, THIS_WINDOW, WINDOW_COLUMNS, Answerer
from meshjoin.query.answers.cost import SANDBOX_CALL_S, SANDBOX_READINGS_PER_S, VALUE_BYTES, Cost
from meshjoin.query.answers.reading import names_read, only_picks
from meshjoin.query.answers.sources import Sources, sources_of
from meshjoin.query.answers.tracing import Role
from meshjoin.query.logical import Fidelity, Query
from meshjoin.query.model import QueryError, fold_case
from meshjoin.query.pushdown.driver import as_refusals, plan_query
from meshjoin.query.pushdown.fidelity import fidelity_of
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.query.sandbox.session import sandbox_of
from meshjoin.query.sql.deciding import deciding_names
from meshjoin.query.sql.lineage import origins_of
from meshjoin.query.sql.statement import read_select, read_statement

LEAST_ADVANCE_MS = 30_000  # twice what an answer may take, so that no backlog can grow
MOST_INPUT_WINDOWS = 20_000  # in one window: a season of quarter hours
INPUT_WINDOW_S = 20e-6  # to find one and add its rows


class Input(NamedTuple):
    """The text of a query that another reads, with those that it reads in turn."""

    name: str  # in lower case
    sql: str
    inputs: tuple["Input", ...] = ()


class InputRows(NamedTuple):
    start_ms: int
    end_ms: int
    rows: pa.Table


@dataclass(frozen=True)
class DerivedQuery(Query):
    inputs: tuple[Query, ...] = ()


def plan_derived(
    sql: str, inputs: Sequence[Input], deployment: Deployment, is_admitted: bool = False
) -> Query:
    """As `plan_query`, for a text that has inputs."""
    with as_refusals(sql):
        queries = tuple(
            plan_derived(each.sql, each.inputs, deployment, is_admitted=True)
            if each.inputs
            else plan_query(each.sql, deployment, is_admitted=True)
            for each in inputs
        )
        return _plan(sql, queries, deployment, is_admitted)


def inputs_of(query: Query) -> tuple[Input, ...]:
    queries = query.inputs if isinstance(query, DerivedQuery) else ()
    return tuple(Input(fold_case(each.name), each.sql, inputs_of(each)) for each in queries)


def answerer_of(query: Query, deployment: Deployment) -> Answerer:
    """Raises QueryError."""
    if isinstance(query, DerivedQuery):
        return DerivedAnswerer(query, deployment)
    return Answerer(query, deployment)


def windows_read(query: Query, start_ms: int, end_ms: int) -> Iterator[tuple[int, int]]:
    """The start and end of each of an input's windows that ends within that span of its reader."""
    windows = query.windows
    at_ms = windows.first_ending_from(start_ms + 1)
    while (until_ms := windows.end_of(at_ms)) <= end_ms:
        yield at_ms, until_ms
        at_ms = windows.after(at_ms)


class DerivedAnswerer(Answerer):
    """`tables` and `joins` are those that it reads through its inputs, too."""

    def __init__(self, query: DerivedQuery, deployment: Deployment) -> None:
        self.query, self.deployment, self.sandbox = query, deployment, sandbox_of(deployment)
        self.inputs = {fold_case(each.name): answerer_of(each, deployment) for each in query.inputs}
        self.tree = read_select(query.select)
        self.prepared = self.sandbox.prepare(query.select, more=_as_tables(self.inputs), is_admitted=True)
        self.schema, self.pair_listing = self.prepared.schema, None
        own = self.prepared.tables - {THIS_WINDOW, *self.inputs}
        self.tables = own.union(*(each.tables for each in self.inputs.values()))
        self.joins = tuple(join for each in self.inputs.values() for join in each.joins)

    def combine(self, start_ms: int, end_ms: int, given: Mapping[str, Sequence[InputRows]]) -> pa.Table:
        """A window's answer, from its inputs' windows in their order. Raises QueryFailed."""
        try:
            tables = _as_tables(self.inputs, given, (start_ms, end_ms))
            answer = self.sandbox.run(self.prepared, self.sandbox.no_readings, tables, ANSWER_LIMIT_S)
            return answer.cast(self.schema)
        except (QueryError, pa.ArrowInvalid) as error:
            raise QueryFailed(str(error)) from None

    def reach_ms(self, start_ms: int) -> int:
        inputs = self.inputs.values()
        return min(each.reach_ms(each.query.windows.first_ending_from(start_ms + 1)) for each in inputs)

    def provisional(self, answer: pa.Table, left_out: Collection[int]) -> list[bool]:
        """A row that no present source can bring about is from before some change, and cannot be traced."""
        if not left_out or not self.is_traceable or not self.sources.issuperset(left_out):
            return [bool(left_out)] * len(answer)
        traced, nodes = self._behind_rows
        keys = zip(*(answer[at].to_pylist() for at in traced), strict=True) if traced else [()] * len(answer)
        return [key not in nodes or not nodes[key].isdisjoint(left_out) for key in keys]

    def station_columns(self) -> dict[str, tuple[str, str]]:
        return {}

    def misfit(self) -> QueryError | None:
        """Why it cannot be admitted, if an input's windows do not fit its own."""
        for name in self.uneven:
            problem = (
                f"the windows of {name} do not line up with these, and would straddle their ends: make this "
                "size, advance and offset multiples of their size, in the same time zone"
            )
            return _refusing(self.query.sql)(name, problem)
        return None

    @cached_property
    def uneven(self) -> list[str]:
        """The inputs whose tumbling windows do not fill its own, unless it has and picks just one."""
        own, inputs = self.query.windows, {name: each.query.windows for name, each in self.inputs.items()}
        return [
            name
            for name, its in inputs.items()
            if its.size_ms == its.advance_ms and not its.fills(own)
            if not (only_picks(self.tree, name) and own.size_ms - own.leap_ms >= its.size_ms + its.leap_ms)
        ]

    @cached_property
    def columns_read(self) -> dict[str, set[str]]:
        """By input, in lower case."""
        inputs = self.inputs.items()
        return {name: names_read(self.tree, [*map(fold_case, each.schema.names)]) for name, each in inputs}

    @cached_property
    def sources(self) -> frozenset[int]:
        return nodes_behind(self)

    @cached_property
    def is_traceable(self) -> bool:
        return self.query.fidelity == Fidelity.WHOLE and all(
            each.is_traceable if isinstance(each, DerivedAnswerer) else each.query.fidelity == Fidelity.WHOLE
            for each in self.inputs.values()
        )

    @cached_property
    def deciding_names(self) -> set[str]:
        """Whatever an input shows, its reader may test."""
        tables = self.deployment.settings.tables.items()
        measured = {fold_case(c.name) for n, t in tables if fold_case(n) in self.tables for c in t.columns}
        return set[str]().union(*(
            each.deciding_names | deciding_names(each.tree, measured, is_read=True)
            if not each.inputs else each.deciding_names
            for each in self.inputs.values()
        ))  # fmt: skip

    @cached_property
    def sensor_uses(self) -> Counter[str]:
        names = (fold_case(table.name) for table in self.tree.find_all(exp.Table))
        return sum((self.inputs[name].sensor_uses for name in names if name in self.inputs), Counter())

    def input_windows(self, query: Query) -> int:
        """The most that one window reads of that input."""
        return -(-(self.query.size_ms + self.query.windows.leap_ms) // query.windows.advance_ms)

    @cached_property
    def all_input_windows(self) -> int:
        """And through any depth."""
        return sum(
            self.input_windows(each.query)
            * (1 + (each.all_input_windows if isinstance(each, DerivedAnswerer) else 0))
            for each in self.inputs.values()
        )

    @cached_property
    def cost(self) -> Cost:
        """As if each input had a row for each of its sources. Its joins are not priced."""
        windows = [(self.input_windows(each.query), each) for each in self.inputs.values()]
        rows = [(count * len(nodes_behind(each)), len(each.schema)) for count, each in windows]
        total = sum(count for count, _ in rows)
        time_s = SANDBOX_CALL_S + total / SANDBOX_READINGS_PER_S + INPUT_WINDOW_S * sum(n for n, _ in windows)
        return Cost(total, time_s, VALUE_BYTES * sum(n * (width + len(WINDOW_COLUMNS)) for n, width in rows))

    @cached_property
    def _behind_rows(self) -> Sources:
        return sources_of(self, self.schema.names, Role.MATTERS)

    @cached_property
    def _origins(self) -> list[str | None]:
        times: list[tuple[str, str | None]] = [(name, "ts") for name in WINDOW_COLUMNS]
        tables = self.sandbox.columns_of(self.tables) | {THIS_WINDOW: times}
        for name, each in self.inputs.items():
            tables[name] = [*zip(map(fold_case, each.schema.names), each._origins, strict=True), *times]
        return origins_of(self.tree, tables, len(self.schema))


def nodes_behind(answerer: Answerer) -> frozenset[int]:
    stations = answerer.deployment.stations
    return frozenset(stations[at].node for join in answerer.joins for at in join.indexes.tolist())


def _plan(sql: str, inputs: tuple[Query, ...], deployment: Deployment, is_admitted: bool) -> DerivedQuery:
    sandbox, named = sandbox_of(deployment), {fold_case(e.name): answerer_of(e, deployment) for e in inputs}
    refuse = _refusing(sql)
    for name, each in named.items():
        if not (is_admitted or each.query.is_summary):
            raise refuse(name, f"{name} lists readings, and only a summary can be read: group its rows")
        if taken := {*map(fold_case, each.schema.names)}.intersection(WINDOW_COLUMNS):
            raise refuse(name, f"{name} has a column {min(taken)}, which its windows need: rename it there")
    tables = _as_tables(named)
    statement = read_statement(
        sql,
        lambda select: sandbox.binds(select, tables),
        deployment.settings.start_unix_ms,
        is_admitted,
        True,
    )
    prepared, windows = (
        sandbox.prepare(statement.select, statement.text, tables, is_admitted),
        statement.windows,
    )
    if sensors := (prepared.tables - named.keys()).intersection(map(fold_case, deployment.settings.tables)):
        problem = "a query reads either reports or readings, and not both"
        raise refuse(min(sensors), f"{problem}: give {min(sensors)} a query of its own, and read that")
    if not is_admitted and windows.advance_ms < LEAST_ADVANCE_MS:
        problem = f"a query over reports must advance by {LEAST_ADVANCE_MS // 1000} seconds or more"
        raise QueryError.at(sql, statement.size_at, problem)
    for name, query in () if is_admitted else zip(named, inputs, strict=True):
        if windows.size_ms < query.windows.advance_ms:
            problem = f"some of these windows would hold no report of {name}, whose own end less often"
            raise QueryError.at(sql, statement.size_at, problem)
        if windows.size_ms > MOST_INPUT_WINDOWS * query.windows.advance_ms:
            problem = f"a window may hold at most {MOST_INPUT_WINDOWS:,} windows of {name}"
            raise QueryError.at(sql, statement.size_at, f"{problem}: read a query with longer ones")
    note = f"It reads the reports of {', '.join(q.name for q in inputs)} at the base, at no cost in radio."
    grid = windows.grid
    return DerivedQuery(
        statement.name, sql, statement.select, grid.size_ms, grid.advance_ms, is_summary=True, blocks=(),
        over_partials=None, notes=(note,), fidelity=fidelity_of(statement), own_windows=windows,
        inputs=inputs,
    )  # fmt: skip


def _refusing(sql: str) -> Callable[[str, str], QueryError]:
    return lambda name, problem: QueryError.at(sql, max(fold_case(sql).rfind(name), 0), problem)


def _as_tables(
    inputs: Mapping[str, Answerer],
    given: Mapping[str, Sequence[InputRows]] = {},
    span: Iterable[int] = (0, 0),
) -> dict[str, pa.Table]:
    tables = {THIS_WINDOW: pa.table([pa.array([ms], pa.int64()) for ms in span], names=[*WINDOW_COLUMNS])}
    for name, each in inputs.items():
        windows, schema = given.get(name, ()), each.schema
        rows = pa.concat_tables([schema.empty_table(), *(window.rows for window in windows)])
        rows, counts = rows.combine_chunks(), [len(window.rows) for window in windows]
        for at, column in enumerate(WINDOW_COLUMNS):
            times = np.array([window[at] for window in windows], np.int64).repeat(counts)
            rows = rows.append_column(column, pa.array(times))
        tables[name] = rows
    return tables


def longest_reach_ms(answerer: Answerer) -> int:
    """Of the readings behind one window, among those of a day. Their pattern repeats at least that often."""
    windows = answerer.query.windows
    starts_ms = range(windows.first_from(0), windows.first_from(0) + DAY_MS, windows.advance_ms)
    return max(windows.size_ms + start_ms - answerer.reach_ms(start_ms) for start_ms in starts_ms)
