"""A table whose row one reading chooses: `stage BETWEEN lo AND hi`, `ts // 3600000 = hour`, or ASOF.

Its join is then copied into a condition on that reading. One that cannot be copied whole is left as it is.
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
from sqlglot import exp
from sqlglot.optimizer.scope import Scope

from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.trends import Trend, Trends, Unclear, conditions_of, is_aggregate
from meshjoin.query.model import fold_case
from meshjoin.query.sql.dialect import call_name, printed

_ORDERS = exp.LT, exp.LTE, exp.GT, exp.GTE
_PICKING = "any_value", "first", "last", "arg_max", "max_by"  # each gives a value of its first argument


class Band(NamedTuple):
    sensor: str
    column: str  # the measured one, or `ts`
    lookups: frozenset[str]
    found: str  # the reading has a row
    kept: str  # which also passes such tests as `flow > 100`. They may as well be choosing a version
    below: str | None  # it is below all its rows. A time has no safe side
    is_top: str | None  # if it chooses rows by a class: those are the highest, as a drought's are not


class _Edges(NamedTuple):
    reading: exp.Expr
    low: exp.Expr
    high: exp.Expr
    tests: list[exp.Expr]


class _Survey(NamedTuple):
    """Of a table's rows."""

    signs: dict[str, int | None]  # which way each column goes from band to band
    gappy: list[str]  # the columns of numbers that have a NULL
    overlaps: bool  # two bands of one station


def bands_in(answerer: Answerer, trends: Trends) -> Iterator[Band]:
    """Tells `trends` of each: its conditions are settled, and its other columns follow the reading."""
    for scope in trends.scopes.values():
        for alias, (item, source) in scope.selected_sources.items():
            rows = source.expression if isinstance(source, Scope) else source
            names = {each.name for each in rows.find_all(exp.Table)}
            is_table = names <= {*map(fold_case, answerer.deployment.lookups)}
            if is_table and not isinstance(rows, exp.Lateral | exp.Unnest):
                try:
                    yield _Join(answerer, trends, scope, alias, item, rows).band(frozenset(names))
                except Unclear:
                    continue


class _Join:
    """Of one table in one SELECT. Each step raises Unclear."""

    def __init__(
        self, answerer: Answerer, trends: Trends, scope: Scope, alias: str, item: exp.Expr, rows: exp.Expr
    ) -> None:
        self._sandbox, self._trends, self._item, self._alias = answerer.sandbox, trends, item, alias
        self._from = f"({printed(rows)}) {_quoted(alias)}" if isinstance(rows, exp.Query) else printed(rows)
        self._tests = [each for each in conditions_of(scope.expression) if self._own(each)]
        self._columns = sorted({each.name for each in self._own(scope.expression)})
        self._sensors = set[int]()  # the ids of those that have been copied
        join = item.find_ancestor(exp.Join, exp.Select)
        self._is_asof = isinstance(join, exp.Join) and join.method == "ASOF"

    def band(self, lookups: frozenset[str]) -> Band:
        trends, edges = self._trends, self._edges()
        reading, trend = self._copied(edges.reading), trends.of(edges.reading)
        used = [
            each for each in reading.find_all(exp.Column) if each.name in {"ts", *trends.measured[each.table]}
        ]
        others = [
            each
            for each in self._tests
            if not (trends.of(each).readings or any(map(is_aggregate, each.walk())))
            and not any(each is test for test in edges.tests)
        ]
        choosing = [each for each in others if not isinstance(each, _ORDERS)]
        if (survey := self._survey(edges, choosing)).overlaps:
            survey = self._survey(edges, choosing := others)
        if trend.is_timed and survey.overlaps:
            raise Unclear  # a forecast of which several rows are summed runs out bit by bit
        known = [f"{self._name(each)} IS NOT NULL" for each in survey.gappy]
        loose, strict = ([*map(self._text, tests), *known] for tests in (choosing, others))
        if len(used) != 1 or len(self._sensors) != 1 or any(trends.of(each).is_timed for each in others):
            raise Unclear
        below = f"{self._text(edges.reading)} < {self._end('min', edges, loose)}" if trend.sign == 1 else None
        keys = [self._text(each) for each in others if self._is_key(each)]
        is_top = f"{self._end('max', edges, loose)} = {self._end('max', edges, [*keys, *known])}"
        found, kept = (self._has_row(edges, each) for each in (loose, strict))
        trends.settled.update(map(id, [*edges.tests, *choosing]))
        for name, sign in survey.signs.items() if trend.readings else ():
            trends.given[id(self._item), name] = Trend(sign and sign * (trend.sign or 1), trend.readings)
        trends.forget()
        sides = below, is_top if len(keys) < len(choosing) else None
        return Band(used[0].table, used[0].name, lookups, found, found if trend.is_timed else kept, *sides)

    def _has_row(self, edges: _Edges, tests: list[str]) -> str:
        if self._is_asof:  # which would go on finding the last row
            first, last = (self._end(each, edges, tests) for each in ("min", "max"))
            return f"{self._text(edges.reading)} BETWEEN {first} AND {last}"
        return f"EXISTS (FROM {self._from} WHERE {' AND '.join([*map(self._text, edges.tests), *tests])})"

    def _end(self, fold: str, edges: _Edges, tests: list[str]) -> str:
        where = f" WHERE {' AND '.join(tests)}" * bool(tests)
        return f"(SELECT {fold}({self._text(edges.low)}) FROM {self._from}{where})"

    def _edges(self) -> _Edges:
        by_reading = defaultdict[exp.Expr, dict[bool, tuple[exp.Expr, exp.Expr]]](dict)
        for test in self._tests:
            if isinstance(test, exp.Between):
                sides = [(test.this, test.args["low"], False), (test.this, test.args["high"], True)]
            elif isinstance(test, (exp.EQ, *_ORDERS)):
                is_left = bool(self._own(test.right))
                is_upper = isinstance(test, exp.LT | exp.LTE) == is_left
                pair = (test.left, test.right) if is_left else (test.right, test.left)
                is_point = isinstance(test, exp.EQ) or self._is_asof
                sides = [(*pair, side) for side in ((False, True) if is_point else (is_upper,))]
            else:
                continue
            for reading, edge, is_upper in sides:
                moves, stays = self._trends.of(reading), self._trends.of(edge)
                is_edge = len(self._own(edge)) == len([*edge.find_all(exp.Column)]) and not stays.readings
                if is_edge and not self._own(reading) and (moves.readings or moves.is_timed):
                    if is_upper in by_reading[reading]:
                        raise Unclear
                    by_reading[reading][is_upper] = edge, test
        found = [(reading, each) for reading, each in by_reading.items() if len(each) == 2]
        if len(found) != 1:
            raise Unclear
        [(reading, ends)] = found
        tests = {id(test): test for _, test in ends.values()}
        return _Edges(reading, ends[False][0], ends[True][0], [*tests.values()])

    def _survey(self, edges: _Edges, others: list[exp.Expr]) -> _Survey:
        sandbox, names = self._sandbox, [*map(self._name, self._columns)]
        keys = [printed(each) for test in others if self._is_key(test) for each in self._own(test)]
        kept = [printed(e) for e in others if len(self._own(e)) == len([*e.find_all(exp.Column)])]
        low, high = (self._text(each) for each in (edges.low, edges.high))
        over = f"OVER (PARTITION BY {', '.join(keys) or 'NULL'} ORDER BY {low})"
        items = [f"lead({low}) {over} < {high} OR lead({low}) {over} = {low}"]
        items += (f"{name}, lead({name}) {over}" for name in names)
        select = f"SELECT {', '.join(items)} FROM {self._from} WHERE {' AND '.join(kept) or 'true'}"
        overlaps, *columns = sandbox.run(sandbox.prepare(select, is_admitted=True), sandbox.no_readings)
        signs, gappy = dict[str, int | None](), []
        for name, own, later in zip(self._columns, columns[::2], columns[1::2], strict=True):
            is_number = not pa.types.is_string(own.type) and not pa.types.is_boolean(own.type)
            rises, falls = (
                is_number and bool(pc.any(each(later, own)).as_py()) for each in (pc.greater, pc.less)
            )
            signs[name] = None if rises and falls else rises - falls
            gappy += [name] * bool(is_number and own.null_count)
        return _Survey(signs, gappy, bool(pc.any(overlaps).as_py()))

    def _is_key(self, test: exp.Expr) -> bool:
        return isinstance(test, exp.EQ) and any(
            not self._own(side) and side.find(exp.Column) and not self._trends.of(side).is_timed
            for side in (test.left, test.right)
        )

    def _text(self, part: exp.Expr) -> str:
        copy = self._copied(part)
        return printed(exp.paren(copy) if isinstance(copy, exp.Or) else copy)

    def _own(self, part: exp.Expr) -> list[exp.Column]:
        sources = ((each, self._trends.source_of(each)) for each in part.find_all(exp.Column))
        return [each for each, source in sources if source and source[0] is self._item]

    def _name(self, column: str) -> str:
        return f"{_quoted(self._alias)}.{_quoted(column)}"

    def _copied(self, part: exp.Expr) -> exp.Expr:
        """In terms of the table and one reading. The greatest reading, or the mean, stands for each."""
        if isinstance(part, exp.Min | exp.Max | exp.Avg) or call_name(part) in _PICKING:
            return self._copied(part.expressions[0] if call_name(part) else part.this)
        if isinstance(part, exp.Column):
            item, source = self._trends.source_of(part) or (None, None)
            if item is self._item:
                return part.copy()
            if isinstance(source, exp.Table) and source.name in self._trends.measured:
                self._sensors.add(id(source))
                return exp.column(part.name, source.name)
            if isinstance(source, exp.Table) or len(meanings := self._trends.meanings(part)) > 1:
                raise Unclear
            return exp.paren(each) if isinstance(each := self._copied(meanings[0]), exp.Binary) else each
        if is_aggregate(part) or isinstance(part, exp.Query | exp.Filter):
            raise Unclear
        copy = part.copy()
        for old, new in zip([*copy.iter_expressions()], part.iter_expressions(), strict=True):
            old.replace(self._copied(new))
        return copy


def _quoted(name: str) -> str:
    return printed(exp.to_identifier(name))
