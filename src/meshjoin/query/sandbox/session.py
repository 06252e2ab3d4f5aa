"""One deployment's tables in the sandbox: checks a SELECT once, and then answers it for any window.

Only a `Prepared` can be run, and only `prepare` makes one, so nothing reaches DuckDB unscreened.
"""

import json
import re
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import cached_property
from itertools import count
from typing import Any
from weakref import WeakValueDictionary

import numpy as np
import pyarrow as pa

from meshjoin.deployment import Deployment
from meshjoin.query.boxes import Readings
from meshjoin.query.marks import as_queried, queried_tables
from meshjoin.query.model import QueryError, fold_case, suggestion
from meshjoin.query.sandbox.advice import advise
from meshjoin.query.sandbox.casts import check_possible
from meshjoin.query.sandbox.codes import check_casts, pointed_codes
from meshjoin.query.sandbox.draft import Draft
from meshjoin.query.sandbox.outer_joins import fenced
from meshjoin.query.sandbox.process import TIME_LIMIT_S, QueryFailed, ask
from meshjoin.query.sandbox.screening import check_new, screen
from meshjoin.query.sandbox.spellings import check_types, collation_in_doubt
from meshjoin.query.sandbox.tables import (
    NODES_TABLE,
    deciding_columns,
    lookup_table,
    nodes_table,
    sensor_table,
)
from meshjoin.query.sandbox.ties import Stored, TieBreaker, goes_by_order
from meshjoin.query.sandbox.tree import Node, Refusal, with_receiver
from meshjoin.query.sandbox.trials import (
    casts_of_values,
    casts_text,
    is_failed_cast,
    past_windows,
    trial_windows,
)

RESERVED_COLUMNS = ("report", "provisional", "window_status")  # files carry these around the select list
LONGEST_PROBLEM = 300
MOST_COLUMNS = 1_000
LARGEST_TREE_BYTES = 1 << 20  # DuckDB copies the x of CASE x for each WHEN, so nesting multiplies its tree


@dataclass(frozen=True)
class Prepared:
    """A SELECT that has passed, the lower-case names of the tables that it reads, its columns, and
    DuckDB's tree of it."""

    select: str
    tables: frozenset[str]
    schema: pa.Schema
    tree: Node = field(compare=False, repr=False)
    untied: str | None = field(
        compare=False, repr=False
    )  # which is run in its place: see `ties`, `outer_joins`
    objection: Refusal | None = field(compare=False, repr=False)  # to admitting it, from `ties`


class Sandbox:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self.nodes = nodes = nodes_table(deployment)
        self._start_unix_ms = deployment.settings.start_unix_ms
        self._sensors = {fold_case(name): table for name, table in queried_tables(deployment).items()}
        self._static = {fold_case(name): lookup_table(lookup) for name, lookup in deployment.lookups.items()}
        self._static[NODES_TABLE] = nodes = nodes.filter([not s.is_absent for s in deployment.stations])
        nothing = np.empty(0, np.int64)
        self.no_readings = Readings(nothing, nothing, np.empty((0, deployment.width), np.int64))
        static = {fold_case(name) for table in self._static.values() for name in table.column_names}
        measured = {name: {fold_case(c.name) for c in table.columns} for name, table in self._sensors.items()}
        self._column_names = static.union(*measured.values(), {"ts"})

    def prepare(
        self,
        select: str,
        statement: str | None = None,
        more: Mapping[str, pa.Table] | None = None,
        is_admitted: bool = False,
    ) -> Prepared:
        """Raises QueryError, whatever is wrong with the text. Its place is within `statement`, of which
        the SELECT is a part. The query may also read tables like those in `more`.

        One that `is_admitted` need only be safe to run."""
        query, safe = Node(), select
        try:
            query = parse(select, is_admitted)
            tables = screen(query, [*self._sensors, *self._static, *(more or {})], self._column_names)
            if not is_admitted:
                check_new(query)
            safe, given = fenced(select, query), self._tables(tables, self.no_readings, more)
            empty = self._ask("run", safe, given)
            if empty.num_columns > MOST_COLUMNS and not is_admitted:
                raise Refusal({}, f"an answer may have at most {MOST_COLUMNS:,} columns")
            untied, objection = self._untied(select, query, given, empty.schema)
            untied = fenced(untied or select, query) if safe != select else untied
        except Refusal as refusal:
            raise _placed(select, statement, refusal.offset_bytes, refusal.problem) from None
        except QueryFailed as failure:
            if advice := advise(query, failure.reason):
                raise _placed(select, statement, advice.offset_bytes, advice.problem) from None
            offset_bytes = int(failure.details.get("position", 0)) * (safe == select)
            raise _placed(
                select, statement, offset_bytes, _mistake(failure, sorted(self._column_names))
            ) from failure
        except RecursionError:
            raise _placed(select, statement, 0, "the query is nested too deeply") from None
        named = empty.rename_columns(list(_distinct_names(empty.column_names)))
        return Prepared(select, frozenset(tables), named.schema, query, untied, objection)

    def binds(self, select: str, more: Mapping[str, pa.Table] | None = None) -> bool:
        """Raises QueryError if the sandbox could not tell: what a text means must not hang on that."""
        try:
            return bool(self.prepare(select, more=more))
        except QueryError as error:
            if isinstance(error.__cause__, QueryFailed) and error.__cause__.is_overrun:
                raise
            return False

    def run(
        self,
        prepared: Prepared,
        readings: Readings,
        more: Mapping[str, pa.Table] | None = None,
        limit_s: float = TIME_LIMIT_S,
        is_dated: bool = True,
    ) -> pa.Table:
        """The answer over one window's readings, perhaps without the mesh's calendar. Raises QueryFailed."""
        select = prepared.untied or prepared.select
        tables = self._tables(prepared.tables, as_queried(readings, self._deployment)[0], more)
        answer = ask("run", select, tables, self._start_unix_ms if is_dated else None, limit_s=limit_s)
        return answer.rename_columns(prepared.schema.names)

    def columns_of(self, tables: Iterable[str]) -> dict[str, list[tuple[str, str | None]]]:
        """In their order, each with what it is, if it is a `node` or a reading's `ts`."""
        found = {}
        for name, table in self._tables(tables, self.no_readings, None).items():
            known = ("node", "ts") if name in self._sensors else ("node",)
            found[name] = [(c, c if c in known else None) for c in map(fold_case, table.column_names)]
        return found

    def check_spellings(self, listing: Prepared, statement: str) -> None:
        """Of a DISTINCT listing. Raises QueryError."""
        try:
            if doubt := collation_in_doubt(listing.tree):
                raise doubt
            if pa.string() in listing.schema.types:
                select = f"SELECT typeof(any_value(COLUMNS(*))) FROM (\n{listing.select}\n)"
                types = self._ask("run", select, self._tables(listing.tables, self.no_readings, None))
                check_types(listing.schema, [column[0].as_py() for column in types.columns])
        except Refusal as refusal:
            raise _placed(listing.select, statement, refusal.offset_bytes, refusal.problem) from None
        except QueryFailed as failure:
            raise _placed(listing.select, statement, 0, failure.reason) from None

    def tie_in(self, prepared: Prepared, statement: str) -> QueryError | None:
        """One that cannot be broken as its writer would expect. It stops no query that is running."""
        if (objection := prepared.objection or collation_in_doubt(prepared.tree)) is None:
            return None
        return _placed(prepared.select, statement, objection.offset_bytes, objection.problem)

    def bad_cast_in(self, prepared: Prepared, statement: str) -> QueryError | None:
        """Earlier versions admitted those too. A plan that is too large to read is let through."""
        try:
            plan = self._ask("bind", prepared.select, self._tables(prepared.tables, self.no_readings, None))
            if len(plan) <= LARGEST_TREE_BYTES:
                check_possible(_read_plan(plan))
            self._try_the_past(prepared)
        except Refusal as refusal:
            return _placed(prepared.select, statement, refusal.offset_bytes, refusal.problem)
        except (QueryFailed, RecursionError) as failure:
            if isinstance(failure, QueryFailed) and is_failed_cast(failure):
                offset_bytes = int(failure.details.get("position", 0))
                return _placed(prepared.select, statement, offset_bytes, cast_problem(failure))
        return None

    def _try_the_past(self, prepared: Prepared) -> None:
        """Raises QueryFailed, unless the cause may be a cast of something that is made up."""
        casts = casts_of_values(prepared.tree, self._column_names)
        for readings in past_windows(self._deployment) if any(casts.values()) else ():
            try:
                self._try(prepared, readings)
            except QueryFailed as failure:
                if casts.get(int(failure.details.get("position", -2)), all(casts.values())):
                    raise

    def check_codes(self, prepared: Prepared, statement: str) -> None:
        """Raises QueryError."""
        tables = self._tables(prepared.tables, self.no_readings, None)
        codes = pointed_codes(self._static.get(name, self.nodes) for name in sorted(tables))
        try:
            if any(codes.values()):
                check_casts(prepared.tree, _read_plan(self._ask("bind", prepared.select, tables)), codes)
        except Refusal as refusal:
            raise _placed(prepared.select, statement, refusal.offset_bytes, refusal.problem) from None
        except QueryFailed as failure:
            raise _placed(prepared.select, statement, 0, failure.reason) from None

    def check_text_casts(self, prepared: Prepared, statement: str) -> None:
        """Raises QueryError if a cast of text fails in a made-up window."""
        with suppress(QueryFailed, RecursionError):
            plan = ask("bind", prepared.select, self._tables(prepared.tables, self.no_readings, None))
            if len(plan) <= LARGEST_TREE_BYTES and not casts_text(_read_plan(plan)):
                return
        for readings in trial_windows(prepared.tree, self._deployment):
            try:
                self._try(prepared, readings)
            except QueryFailed as failure:
                if failure.is_overrun:
                    return  # which is for its price to show
                if is_failed_cast(failure) and re.search("""['"]""", failure.reason):  # it quotes the text
                    offset_bytes = int(failure.details.get("position", 0))
                    raise _placed(prepared.select, statement, offset_bytes, cast_problem(failure)) from None

    def _try(self, prepared: Prepared, readings: Readings) -> None:
        """Runs the query as it was written, so that a failure can be located in its SQL."""
        self.run(replace(prepared, untied=None), readings)

    def _untied(
        self, select: str, query: Node, tables: dict[str, pa.Table], schema: pa.Schema
    ) -> tuple[str | None, Refusal | None]:
        if not goes_by_order(query):
            return None, None
        try:
            breaker = TieBreaker(Draft(select, tables, self._start_unix_ms), self._stored)
            if (
                self._ask("run", fenced(untied := breaker.select(), query), tables).schema.types
                == schema.types
            ):
                return untied, breaker.objection
        except QueryFailed as failure:
            if failure.is_overrun:
                raise
        return None, Refusal(
            {}, "its ties cannot be broken; give each order and each aggregate plain columns"
        )

    @cached_property
    def _stored(self) -> dict[str, Stored]:
        readings = self._tables(self._sensors, self.no_readings, None)
        return {name: Stored(table.num_columns, 2, True) for name, table in readings.items()} | {
            name: Stored(table.num_columns, deciding_columns(table), False)
            for name, table in self._static.items()
        }

    def _ask(self, verb: str, select: str, tables: dict[str, pa.Table], limit_s: float = TIME_LIMIT_S) -> Any:
        return ask(verb, select, tables, self._start_unix_ms, limit_s=limit_s)

    def _tables(
        self, names: Iterable[str], readings: Readings, more: Mapping[str, pa.Table] | None
    ) -> dict[str, pa.Table]:
        given = {**self._static, **(more or {})}
        return {
            name: given[name] if name in given else sensor_table(self._sensors[name], self.nodes, readings)
            for name in names
        }


_in_use: "WeakValueDictionary[int, Sandbox]" = WeakValueDictionary()


def sandbox_of(deployment: Deployment) -> Sandbox:
    """All its queries share one. That holds the deployment, whose id is thus no other's meanwhile."""
    return _in_use.get(id(deployment)) or _in_use.setdefault(id(deployment), Sandbox(deployment))


def parse(select: str, is_admitted: bool = False) -> Node:
    """DuckDB's own tree. Raises Refusal or QueryFailed."""
    if odd := re.search("[\0\ud800-\udfff]", select):
        raise Refusal({"query_location": len(select[: odd.start()].encode())}, "this character is not text")
    if len(text := ask("parse", select)) > LARGEST_TREE_BYTES and not is_admitted:
        raise Refusal({}, "the query is too large once its CASEs and windows are written out")
    tree = json.loads(text, object_hook=with_receiver)
    if tree.get("error_type") == "parser":
        raise Refusal({"query_location": int(tree.get("position", 0))}, tree["error_message"])
    statements = tree.get("statements", [])
    if len(statements) != 1:
        raise Refusal(
            statements[1] if statements else {}, "a query must be a single SELECT, and change nothing"
        )
    return statements[0]["node"]


def cast_problem(failure: QueryFailed) -> str:
    cause = failure.reason.partition("\n")[0].partition(" when casting")[0][:160]
    return f"a cast would fail in its windows: {cause}. Compare columns of one type, or write TRY_CAST"


def _read_plan(text: str) -> Node:
    """DuckDB has its own spelling of NaN. A plan that cannot be read even so shows nothing to refuse."""
    with suppress(ValueError):
        return json.loads(text.replace('":NAN', '":NaN'))
    return {}


def _mistake(failure: QueryFailed, columns: list[str]) -> str:
    """DuckDB's complaint, as one sentence."""
    details = failure.details
    if lacking := re.match(r'Table "(.*)" does not have a column named "(.*)"', failure.reason):
        table, name = lacking.groups()
        others = [column for column in columns if column != fold_case(name)]
        return f"there is no column {name} in {table}{suggestion(name, others)}"
    if (name := details.get("name")) and details.get("error_subtype") == "COLUMN_NOT_FOUND":
        return f"there is no column {name}{suggestion(name, [c for c in columns if c != fold_case(name)])}"
    if name and details.get("error_subtype") == "MISSING_ENTRY":
        hint = suggestion(name, details["candidates"].split(",")) if details.get("candidates") else ""
        return f"there is no {details.get('type', 'name').split()[-1].lower()} {name}{hint}"
    return failure.reason.rstrip("!.")


def _placed(select: str, statement: str | None, offset_bytes: int, problem: str) -> QueryError:
    """DuckDB counts bytes within the SELECT. People count characters within the statement."""
    before = select.encode(errors="replace")[:offset_bytes].decode(errors="ignore")
    statement = select if statement is None else statement
    start = statement.find(select)
    problem = problem.partition("\n")[0][:LONGEST_PROBLEM]
    return QueryError.at(statement, start + len(before) if start >= 0 else 0, problem)


def _distinct_names(names: list[str]) -> Iterator[str]:
    """A name that is taken gets _1, _2, ... after it."""
    taken = set(RESERVED_COLUMNS)
    for position, wanted in enumerate(names, start=1):
        wanted = wanted if wanted.isprintable() else f"column_{position}"
        tries = (f"{wanted}_{n}" if n else wanted for n in count())
        name = next(name for name in tries if fold_case(name) not in taken)
        taken.add(fold_case(name))
        yield name
