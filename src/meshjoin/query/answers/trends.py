"""Which way each expression of a query moves as the readings rise, and whether a table has a part in it.

Only what is listed here has a trend. Anything else has none, and so proves nothing: see `covers`.
"""

import re
from collections.abc import Iterable, Iterator
from functools import reduce
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
from sqlglot import exp
from sqlglot.optimizer.qualify import qualify
from sqlglot.optimizer.scope import Scope, traverse_scope

from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.logical import Fidelity
from meshjoin.query.model import fold_case
from meshjoin.query.pushdown.fidelity import fidelity_to
from meshjoin.query.sandbox.tables import lookup_table
from meshjoin.query.sql.dialect import DIALECT, call_name
from meshjoin.query.sql.scalars import is_scalar_step
from meshjoin.query.sql.scope import NODES, conjuncts_of

OUTWARD = 2  # a trend beside 1 and -1: it grows on both sides, as a distance does
COUNT = "*"  # stands for a column, since a count of readings is measured too
_RISING = (
    *(exp.Paren, exp.Alias, exp.Cast, exp.Add, exp.And, exp.Pow, exp.Where, exp.Distinct, exp.Ordered),
    *(exp.Sum, exp.Avg, exp.Min, exp.Max, exp.Filter),
)
_RISING_CALLS = {
    *("round", "floor", "ceil", "sqrt", "ln", "exp", "pow", "power", "greatest", "least"),
    *(
        "coalesce",
        "ifnull",
        "median",
        "count_if",
        "countif",
        "bool_or",
        "bool_and",
    ),
    *("any_value", "first", "last"),
}
_INTERVAL = re.compile(r"\bINTERVAL\s*('?)([0-9]+)\s+([a-z]+)\1", re.IGNORECASE)
_TIME_CALLS = {
    *("epoch", "epoch_ms", "to_timestamp", "make_timestamp_ms", "strptime", "timezone"),
    *("date_trunc", "time_bucket", "to_hours", "to_minutes", "to_seconds"),
}


class Unclear(Exception):
    """Nothing is known of how the query uses its tables."""


class Trend(NamedTuple):
    """For a condition, `sign` is 1 if rising readings can only make it true."""

    sign: int | None = 0
    readings: frozenset[str] = frozenset()  # the measured columns in it
    is_listed: bool = False  # it has a column of a table, or of nodes.csv
    is_timed: bool = False
    is_positive: bool = True  # or zero

    @property
    def is_mixed(self) -> bool:
        return self.is_listed and (self.is_timed or bool(self.readings))

    def __neg__(self) -> "Trend":
        return self._replace(sign=self.sign and -self.sign, is_positive=False)

    def along(self, other: "Trend") -> "Trend":
        """Of their sum."""
        signs = {self.sign, other.sign} - {0}
        return Trend(
            None if len(signs) > 1 else next(iter(signs), 0), self.readings | other.readings,
            self.is_listed or other.is_listed, self.is_timed or other.is_timed,
            self.is_positive and other.is_positive,
        )  # fmt: skip

    @property
    def blurred(self) -> "Trend":
        return self._replace(sign=None if self.readings else 0, is_positive=False)


def total(trends: Iterable[Trend]) -> Trend:
    return reduce(Trend.along, trends, Trend())


def is_readable(answerer: Answerer) -> bool:
    """Whether its tree means what its text does. The spelling of an interval makes no difference to that."""
    query, tree = answerer.query, answerer.tree
    if query.fidelity < Fidelity.WHOLE and tree.find(exp.Interval):
        select = _INTERVAL.sub(lambda it: f"INTERVAL '{it[2]}' {it[3]}", query.select)
        return fidelity_to(select, tree) == Fidelity.WHOLE and not tree.find(exp.Pivot)
    return query.fidelity == Fidelity.WHOLE and not tree.find(exp.Pivot)


def conditions_of(select: exp.Expr, with_joins: bool = True) -> Iterator[exp.Expr]:
    clauses = (each.this for each in map(select.args.get, ("where", "having", "qualify")) if each)
    tests = [*clauses, *(join.args.get("on") for join in select.args.get("joins") or () if with_joins)]
    return (conjunct.unnest() for test in tests if test for conjunct in conjuncts_of(test))


class Trends:
    def __init__(self, answerer: Answerer, tree: exp.Expr | None = None) -> None:
        lookups = {fold_case(name): each for name, each in answerer.deployment.lookups.items()}
        self._tables = {name: lookup_table(lookups[name]) for name in answerer.tables.intersection(lookups)}
        self._tables[NODES] = answerer.sandbox.nodes
        columns = answerer.sandbox.columns_of(answerer.tables)
        schema = {name: {column: "UNKNOWN" for column, _ in each} for name, each in columns.items()}
        self.tree = qualify(
            tree or answerer.tree.copy(), dialect=DIALECT, schema=schema, validate_qualify_columns=False,  # type: ignore[arg-type]
            quote_identifiers=False,
        )  # fmt: skip
        self.scopes = {id(each.expression): each for each in traverse_scope(self.tree)}
        sensors = answerer.deployment.settings.tables.values()
        self.measured = {fold_case(t.name): {fold_case(each.name) for each in t.columns} for t in sensors}
        self.given: dict[tuple[int, str], Trend] = {}
        """By the id of an item of FROM and a column: what that is taken for."""
        self.settled = set[int]()
        """The ids of conditions that are left out."""
        self._known, self._filtered = dict[int, Trend](), dict[int, Trend]()  # by id

    def forget(self) -> None:
        """Drops what has been worked out. Call it after a change to `given` or `settled`."""
        self._known.clear()
        self._filtered.clear()

    def source_of(self, column: exp.Expr) -> tuple[exp.Expr, exp.Table | Scope] | None:
        """The item of FROM that has it, and what that stands for."""
        above = (self.scopes.get(id(each)) for each in _ancestors(column))
        found = (each.selected_sources.get(column.text("table")) for each in above if each)
        return next(filter(None, found), None)

    def meanings(self, column: exp.Expr) -> list[exp.Expr]:
        """Of one that no stored table has: an item of each branch of its subquery. Raises Unclear."""
        _, source = self.source_of(column) or (None, None)
        query = source.expression if isinstance(source, Scope) else column.find_ancestor(exp.Query)
        if not isinstance(query, exp.Query) or column.name not in query.named_selects:
            raise Unclear
        items = items_at(query, query.named_selects.index(column.name))
        if any(each is column for item in items for each in item.walk()):
            raise Unclear
        return items

    def filters(self, query: exp.Expr) -> Trend:
        """Of the conditions that mix tables and readings, in it and in all that it reads."""
        if id(query) not in self._filtered:
            self._filtered[id(query)] = self._filters(query)
        return self._filtered[id(query)]

    def _filters(self, query: exp.Expr) -> Trend:
        scopes = (self.scopes[id(each)] for each in query.walk() if id(each) in self.scopes)
        inner = [s for each in scopes for _, s in each.selected_sources.values() if isinstance(s, Scope)]
        tests = (self.of(test) for each in query.find_all(exp.Select) for test in conditions_of(each))
        commons = (self.filters(each.expression) for each in inner if each.is_cte)
        return total([*(each for each in tests if each.is_mixed), *commons])

    def of(self, part: exp.Expr) -> Trend:
        """Raises Unclear."""
        if id(part) not in self._known:
            trend = Trend() if id(part) in self.settled else self._of(part)
            is_test = isinstance(part.unnest(), exp.Predicate | exp.Connector | exp.Not)
            if trend.readings and not (trend.is_listed or is_test or isinstance(part, exp.Column)):
                trend = trend._replace(sign=-1 if trend.sign == -1 else 1, is_timed=False)  # a new measure
            self._known[id(part)] = trend
        return self._known[id(part)]

    def _of(self, part: exp.Expr) -> Trend:
        if isinstance(part, exp.Column):
            return self._of_column(part)
        if isinstance(part, exp.Exists):
            return self.filters(part.this)
        if isinstance(part, exp.Query):
            return total([*map(self.of, items_of(part)), self.filters(part).blurred])
        if isinstance(part, exp.Columns | exp.PositionalColumn | exp.TableColumn):
            raise Unclear
        if isinstance(part, exp.Case) or call_name(part) == "if":
            return self._of_choice(part)
        parts = [self.of(each) for each in part.iter_expressions()]
        is_signed = total(parts).is_mixed and not all(each.is_positive for each in parts if each.readings)
        match part:
            case exp.Mul() | exp.Div() if is_signed and all(each.readings for each in parts):
                return total(parts).blurred
            case _ if is_signed and (isinstance(part, exp.Pow) or call_name(part) in ("pow", "power")):
                return total(parts)._replace(sign=OUTWARD)  # as a square is
            case exp.EQ() | exp.NEQ() | exp.Is() | exp.In() if _is_fixed(total(parts)):
                return Trend()  # which only tells stations apart, or a table's rows
            case exp.Count():
                return total(parts) if total(parts).is_mixed else Trend(1, frozenset([COUNT]))
            case exp.Filter() if parts[1].is_mixed:
                return parts[1] if isinstance(part.this, exp.Count) else total(parts).blurred
            case exp.Coalesce():  # only USING makes one, of columns that are equal
                return min(parts, key=lambda each: each.is_listed)
            case exp.Neg() | exp.Not():
                return -parts[0]
            case exp.Sub() | exp.GT() | exp.GTE():
                return parts[0].along(-parts[1])
            case exp.LT() | exp.LTE():
                return parts[1].along(-parts[0])
            case exp.Mul() | exp.Div() if all(each.is_positive or each.readings for each in parts):
                return parts[0].along(-parts[1] if isinstance(part, exp.Div) and parts[1].sign else parts[1])
            case exp.Abs() if total(parts).is_mixed:
                return total(parts)._replace(sign=OUTWARD)
            case exp.Or() if {parts[0].sign, parts[1].sign} == {1, -1}:
                return total(parts)._replace(sign=OUTWARD)
            case exp.Between() if parts[0].sign and not (parts[1].readings or parts[2].readings):
                return total(parts)._replace(sign=-OUTWARD)
            case exp.In() if query := part.args.get("query"):
                sides = total(map(self.of, [part.this, *items_of(query)]))
                return total(parts).blurred if sides.is_timed or sides.readings else self.filters(query)
            case exp.Window():
                keys = [each for each in map(self.of, part.args.get("partition_by") or ()) if _is_fixed(each)]
                over = total(each for each in parts[1:] if not any(each is key for key in keys))
                is_ordinary = not over.is_listed and (parts[0].readings or not over.is_timed)
                return parts[0] if is_ordinary else total(parts).blurred
        is_rising = isinstance(part, (*_RISING, exp.Or, exp.Literal)) or call_name(part) in _RISING_CALLS
        return total(parts) if is_rising or not parts else total(parts).blurred

    def _of_choice(self, part: exp.Expr) -> Trend:
        """Readings may choose among thresholds, and a threshold between two numbers."""
        subject, pairs, values = parts_of_choice(part)
        tests, branches = total(map(self.of, [*subject, *(t for t, _ in pairs)])), total(map(self.of, values))
        tests = Trend() if _is_fixed(tests) else tests
        if branches.is_listed and not tests.is_listed and not tests.is_timed:
            return branches
        numbers = [each.to_py() for each in values if each.is_number]
        is_flag = len(pairs) == 1 and not subject and len(numbers) == len(values) and numbers[0] > max(
            numbers[1:], default=0
        )  # fmt: skip
        return branches.along(tests if is_flag or not tests.readings else tests.blurred)

    def _of_column(self, column: exp.Column) -> Trend:
        item, source = self.source_of(column) or (None, None)
        if given := self.given.get((id(item), column.name)):
            return given
        if isinstance(source, exp.Table):
            return self._of_stored(source, column.name)
        if isinstance(source, Scope) and not isinstance(source.expression, exp.Query):
            if isinstance(lateral := source.expression, exp.Lateral) and isinstance(
                lateral.this, exp.Subquery
            ):
                return self.of(lateral.this)
            made_of = total(map(self.of, source.expression.find_all(exp.Column)))
            return made_of.blurred._replace(is_listed=True)  # such as VALUES
        meanings = self.meanings(column)
        found = [self.of(each) for each in meanings]
        is_written = any(each.parent_select and not each.parent_select.args.get("from_") for each in meanings)
        if any(each.is_listed and not each.is_mixed for each in found) and total(found).is_mixed:
            raise Unclear  # a union of readings and a table's rows
        return total(found).along(Trend(is_listed=is_written))

    def _of_stored(self, table: exp.Table, name: str) -> Trend:
        stored = self._tables.get(NODES if table.name in self.measured else table.name)
        if stored is None or table.alias_column_names or table.args.get("pivots"):
            if table.name or table.find(exp.Column):
                raise Unclear
            return Trend(is_listed=True)  # such as range()
        if name in self.measured.get(table.name, ()):
            return Trend(1, frozenset([name]))
        if stored is self._tables[NODES] and name in ("node", "x", "y", "pos", "ts"):
            return Trend(is_timed=name == "ts")
        values = stored[[*map(fold_case, stored.column_names)].index(name)]
        is_number = pa.types.is_integer(values.type) or pa.types.is_decimal(values.type)
        is_key = stored is self._tables[NODES] and not is_number
        return Trend(is_listed=not is_key, is_positive=is_number and (pc.min(values).as_py() or 0) >= 0)


def parts_of_choice(part: exp.Expr) -> tuple[list[exp.Expr], list[list[exp.Expr]], list[exp.Expr]]:
    """Of a CASE or an `if`: what it compares, if anything, each test with its value, and all values."""
    pairs = [[each.this, each.args["true"]] for each in part.args.get("ifs") or ()]
    pairs, otherwise = pairs or [part.expressions[:2]], [part.args.get("default"), *part.expressions[2:]]
    values = [*(value for _, value in pairs), *filter(None, otherwise)]
    subject = [part.this] if isinstance(part, exp.Case) and part.this else []
    return subject, pairs, values


def items_at(query: exp.Expr, position: int) -> list[exp.Expr]:
    """Of each branch. Raises Unclear."""
    query = query.unnest()
    if isinstance(query, exp.SetOperation) and not query.args.get("by_name"):
        return [*items_at(query.this, position), *items_at(query.expression, position)]
    if not isinstance(query, exp.Select) or query.is_star or query.find(exp.Columns):
        raise Unclear
    return [query.expressions[position].unalias()]


def items_of(query: exp.Expr) -> list[exp.Expr]:
    width = len(query.unnest().selects)  # type: ignore[attr-defined]
    return [each for at in range(width) for each in items_at(query, at)]


def is_aggregate(part: exp.Expr) -> bool:
    """Whether it is an aggregate, a window function, or a call that is not known to be anything else."""
    is_known = is_scalar_step(part) or call_name(part) in _TIME_CALLS
    return isinstance(part, exp.AggFunc | exp.Window) or (bool(call_name(part)) and not is_known)


def _is_fixed(trend: Trend) -> bool:
    return not (trend.readings or trend.is_timed)


def _ancestors(part: exp.Expr | None) -> Iterator[exp.Expr]:
    while part and (part := part.parent):
        yield part
