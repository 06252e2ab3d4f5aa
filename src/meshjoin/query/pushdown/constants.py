"""Rule: what depends on static columns alone is worked out once, as a constant for each station.

DuckDB does the work, so LIKE, CASE, ST_Within and NULL mean exactly what they mean in the answer. The
result reaches the nodes as one more static column, a `Derived`.

It is safe for a scalar expression whose columns are all fixed for a station: its own static columns, and
those of lookup tables that give it one row. A number must be an integer or a decimal, since a node has
no floating point. If DuckDB fails for any station, nothing is assumed for any. A cast that fails here would
fail in the answer too, so it is noted, and the query is refused.

Where some station has several rows, each station's first row gives one set of constants, its second another,
and so on. A station that has no such row repeats its first. So code that is made for every row in turn means
to a station with one row what it would if nobody had more, and what it has said outlasts such a change.
"""

from collections import Counter
from collections.abc import Iterable, Mapping
from copy import copy
from decimal import Decimal
from functools import cached_property
from hashlib import blake2s
from typing import Any

from sqlglot import exp

from meshjoin.deployment import Deployment
from meshjoin.query import fixed
from meshjoin.query.algebra import comparison
from meshjoin.query.code import Op
from meshjoin.query.fixed import Number
from meshjoin.query.model import TRUE, Constant, Derived, Expr, QueryError, Static, fold_case
from meshjoin.query.pushdown.lookups import Lookups, attach_lookups, qualified
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.query.sandbox.session import Sandbox
from meshjoin.query.sandbox.trials import is_failed_cast
from meshjoin.query.sql.dialect import printed
from meshjoin.query.sql.lower import CannotLower, Value
from meshjoin.query.sql.scope import NODES, Reference, Scope, Source
from meshjoin.query.statics import statics_of

MOST_ROWS = 4  # of one station. Each makes every station's code longer
MOST_ROWS_AT_BASE = 256  # of one station, times those of a partner, in a plan that no node runs


class Constants:
    """One statement's constants. `derived` gathers the columns that have been worked out, by name."""

    def __init__(
        self, deployment: Deployment, sandbox: Sandbox, has_old_rules: bool = False, is_for_base: bool = False
    ) -> None:
        self.is_for_base, self.rows_left = is_for_base, MOST_ROWS_AT_BASE
        self.deployment, self.sandbox, self.has_old_rules = deployment, sandbox, has_old_rules
        self.statics = statics_of(deployment)
        self.derived: dict[str, Derived] = {}
        self.failed_cast: QueryFailed | None = None
        self._tables: dict[Source, TableConstants] = {}
        self._attached: dict[Scope, Mapping[Source, Lookups]] = {}

    def of(self, scope: Scope, source: Source) -> "TableConstants":
        if scope not in self._attached:
            self._attached[scope] = attach_lookups(scope)
        if source not in self._tables:
            self._tables[source] = TableConstants(self, scope, self._attached[scope][source])
        return self._tables[source]

    def rows(self, select: str) -> list[tuple[Any, ...]]:
        """DuckDB's answer when there are no readings. Raises CannotLower."""
        try:
            answer = self.sandbox.run(self.sandbox.prepare(select), self.sandbox.no_readings)
            return list(zip(*(column.to_pylist() for column in answer.columns), strict=True))
        except (QueryError, QueryFailed, ValueError, OverflowError) as error:  # a date may be beyond Python's
            failure = error.__cause__ if isinstance(error, QueryError) else error
            if isinstance(failure, QueryFailed) and is_failed_cast(failure):
                self.failed_cast = self.failed_cast or failure
            raise CannotLower from None

    def number(self, side: int, by_index: Mapping[int, int], scale: int = 0) -> Number:
        """It means nothing at any other station."""
        lo, hi = min(by_index.values(), default=0), max(by_index.values(), default=0)
        if lo == hi:
            return fixed.constant(lo, scale)
        if max(-lo, hi).bit_length() >= 64:
            raise CannotLower
        values = tuple(by_index.get(index, lo) for index in range(len(self.deployment.fleet.enrolled)))
        name = f"derived {blake2s(repr(values).encode(), digest_size=8).hexdigest()}"
        self.derived[name] = Derived(name, values)
        return Number(Static(side, name), lo, hi, scale)

    def flag(self, side: int, by_index: Mapping[int, bool]) -> Expr:
        ones = self.number(side, {index: int(holds) for index, holds in by_index.items()})
        return comparison(Op.NE, ones.expr, Constant(0))


class TableConstants:
    """What is fixed for the stations of one use of a sensor table, with the lookups that are joined to it."""

    def __init__(self, constants: Constants, scope: Scope, lookups: Lookups) -> None:
        self.constants, self.scope = constants, scope
        self.source = source = lookups.source
        assert source.sensor
        self._table = source.sensor.name
        self.members: list[int] = constants.statics.members(self._table).nonzero()[0].tolist()
        self._answers: dict[str, dict[int, Any]] = {}
        self._by_row: dict[str, list[tuple[int, int, Any]]] = {}  # which its `rows` share
        self._row: int | None = None  # its place in the `rows` of which it is one
        self.lookups = lookups
        try:
            self._row_counts = self._ask("count(*)", grouped=True) if lookups.tables else {}
        except CannotLower:
            self.lookups, self._row_counts = Lookups(source), {}
        self.tables = {source, *self.lookups.tables}
        self.has_one_row_each = all(count == 1 for count in self._row_counts.values())
        self.is_repeated_by_base = constants.has_old_rules and not self.has_one_row_each
        """Nodes count a match once, and the base repeats their partials for each row."""

    @cached_property
    def rows(self) -> list["TableConstants"]:
        """Itself, as it is for each row in turn. With too many, it knows none of the lookups' columns."""
        if self.is_repeated_by_base:
            return [self]
        try:
            most = 0 if self.has_one_row_each else max(map(len, self._repeats.values()))
        except CannotLower:
            most = 0
        rows = [copy(self) for _ in range(most)]
        for row, each in enumerate(rows):
            each._row, each._answers = row, {}
        return rows or [self]

    @property
    def cells(self) -> list[str]:
        """The columns that tell one station's rows apart."""
        return [
            printed(exp.column(name, lookup.alias, quoted=True))
            for lookup in self.lookups.tables
            for name in (["node"] if lookup.table == NODES else sorted(lookup.columns or ()))
        ]

    @property
    def row_number(self) -> str:
        """Its place in `rows`."""
        return f"dense_rank() OVER (PARTITION BY {self.node} ORDER BY {', '.join(self.cells)}) - 1"

    def times(self, side: int, rows: Iterable[int]) -> Number:
        """How often a station has those of `rows`."""
        if self.rows == [self]:
            return self.constants.number(side, self._row_counts or {0: 1})
        rows = list(rows)
        return self.constants.number(
            side, {index: sum(own[row] for row in rows) for index, own in self._repeats.items()}
        )

    def has_one_row(self, side: int) -> Expr:
        """A test of whether a station has just one row in its lookup tables, or several that are alike."""
        if self.rows == [self]:
            return TRUE
        return self.constants.flag(side, {index: len(own) == 1 for index, own in self._repeats.items()})

    def bounds(self, name: str) -> tuple[int, int]:
        """Of a `Static`."""
        derived = self.constants.derived.get(name)
        values = derived.values if derived else self.constants.statics.array(name).tolist()
        return min(values), max(values)

    @property
    def node(self) -> str:
        return printed(exp.column("node", self.source.alias, quoted=True))

    @property
    def from_clause(self) -> str:
        """Of the stations, in place of their readings."""
        assert self.source.sensor
        kind = printed(exp.Literal.string(self.source.sensor.name))
        return self.lookups.from_clause(f"(SELECT * FROM {NODES} WHERE kind = {kind})", self.scope)

    def covers(self, reference: Reference) -> bool:
        if reference.source is self.source:
            return reference.is_static
        return (self.has_one_row_each or self._row is not None) and reference.source in self.lookups.tables

    def has_lookup_rows(self, side: int) -> Expr:
        """Holds for the stations that meet the conditions in `lookups` for some rows of those tables."""
        if not self.lookups.tables:
            return TRUE
        return self.constants.flag(side, {index: index in self._row_counts for index in self.members})

    def code_of(self, text: str) -> int:
        return self.constants.statics.code_of(text)

    def column(self, side: int, name: str) -> Value:
        columns = self.constants.statics.columns
        if not (spelling := next((each for each in columns if fold_case(each) == name), None)):
            raise CannotLower
        column = columns[spelling]
        if self.members and (bounds := self.constants.statics.bounds(self._table, spelling)):
            return Value(Number(Static(side, spelling), *bounds, column.scale), TRUE, column.is_text)
        present = [value for index in self.members if (value := column.values[index]) is not None]
        if not any(value is not None for value in column.values):
            raise CannotLower  # its type is DuckDB's to choose
        known = self.constants.flag(side, {i: column.values[i] is not None for i in self.members})
        number = Number(
            Static(side, spelling), min(present, default=0), max(present, default=0), column.scale
        )
        return Value(number, known if self.members else TRUE, column.is_text)

    def value(self, side: int, node: exp.Expr) -> Value:
        answers = self._ask(self._printed(node))
        present = {index: value for index, value in answers.items() if value is not None}
        if not present or any(type(value) not in (int, Decimal) for value in present.values()):
            raise CannotLower
        scale = max(_places(Decimal(value)) for value in present.values())
        scaled = {index: _scaled(value, scale) for index, value in present.items()}
        known = self.constants.flag(side, {index: index in present for index in answers})
        return Value(self.constants.number(side, scaled, scale), known)

    def condition(self, side: int, node: exp.Expr, wanted: bool) -> Expr:
        return self.constants.flag(side, self._ask(f"({self._printed(node)}) IS {str(wanted).upper()}"))

    def _printed(self, node: exp.Expr) -> str:
        return printed(qualified(node, self.scope))

    def _ask(self, expression: str, grouped: bool = False) -> dict[int, Any]:
        """By index, for the stations that the lookups leave."""
        if expression not in self._answers and self._row is not None:
            found = sorted(self._ask_by_row(expression), key=lambda each: each[1])
            self._answers[expression] = {index: value for index, row, value in found if row in (0, self._row)}
        if expression not in self._answers:
            node = self.node
            select = f"SELECT {node}, {expression} {self.from_clause}" + f" GROUP BY {node}" * grouped
            index_of = self.constants.deployment.index_of
            self._answers[expression] = {index_of[each]: value for each, value in self.constants.rows(select)}
        return self._answers[expression]

    def _ask_by_row(self, expression: str) -> list[tuple[int, int, Any]]:
        if expression not in self._by_row:
            select = f"SELECT {self.node}, {self.row_number}, {expression} {self.from_clause}"
            index_of, found = self.constants.deployment.index_of, self.constants.rows(select)
            self._by_row[expression] = [(index_of[node], row, value) for node, row, value in found]
        return self._by_row[expression]

    @cached_property
    def _repeats(self) -> dict[int, Counter[int]]:
        """By index: how often it has each row. Raises CannotLower."""
        most, constants = max(self._row_counts.values()), self.constants
        if most > (constants.rows_left if constants.is_for_base else MOST_ROWS):
            raise CannotLower
        constants.rows_left //= most
        repeats: dict[int, Counter[int]] = {}
        for index, row, _ in self._ask_by_row("1"):
            repeats.setdefault(index, Counter())[row] += 1
        return repeats


def _places(value: Decimal) -> int:
    return len(f"{value:f}".partition(".")[2].rstrip("0"))


def _scaled(value: int | Decimal, scale: int) -> int:
    numerator, denominator = value.as_integer_ratio()
    return int(numerator * 10**scale // denominator)
