"""Proves that a query has no top in a measured column: no level past which a rising reading loses its row.

That is so if every test which decides a row leans the same way on the column. Only the forms that are listed
here lean one way. Any other leans both, so a spelling that is not known costs a search, and proves nothing.
A difference of two readings counts as rising where it is held against a number that is not negative, since
cutting both down to one level can only bring it nearer to zero.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from decimal import Decimal
from enum import Enum, auto
from typing import NamedTuple

from sqlglot import exp
from sqlglot.optimizer.scope import Scope

from meshjoin.query.answers.answerer import THIS_WINDOW, WINDOW_COLUMNS, Answerer
from meshjoin.query.answers.table_bands import bands_in
from meshjoin.query.answers.trends import (
    COUNT,
    Trends,
    Unclear,
    conditions_of,
    is_aggregate,
    is_readable,
    items_at,
    items_of,
    parts_of_choice,
)
from meshjoin.query.model import fold_case
from meshjoin.query.sql.dialect import call_name

_RISING = {"floor", "ceil", "sqrt", "ln", "log", "log10", "exp"}
_PICKS = {"first", "last", "any_value", "median", "lag", "lead", "first_value", "last_value"}
_PICKS |= {"arg_max", "arg_min", "max_by", "min_by", "quantile_cont", "quantile_disc"}
_SPREADS = {"stddev", "stddev_pop", "stddev_samp", "variance", "var_pop", "var_samp", "regr_slope"}
_RANKS = {"rank", "dense_rank", "row_number"}


class Shape(Enum):
    LEVEL = auto()  # one column's reading, or one that stands for several, or their total
    SPREAD = auto()  # a difference of two of those, or a multiple of that
    RANK = auto()


class Slope(NamedTuple):
    """Of a value, or of a test's truth, as the readings rise."""

    ways: frozenset[tuple[str, int]] = frozenset()  # a column with 1 or -1, or with each
    is_positive: bool = True  # or zero
    shape: Shape | None = None

    def __neg__(self) -> "Slope":
        return Slope(frozenset((name, -way) for name, way in self.plain.ways), False)

    @property
    def blurred(self) -> "Slope":
        return Slope(frozenset((name, way) for name, _ in self.ways for way in (1, -1)), False)

    @property
    def rounded(self) -> "Slope":
        return self if self.shape is Shape.SPREAD else self.plain

    @property
    def plain(self) -> "Slope":
        """As a part of anything that knows no shapes."""
        return self.blurred if self.shape is Shape.SPREAD else self._replace(shape=None)


def _along(*slopes: Slope) -> Slope:
    slopes = tuple(each.plain for each in slopes)
    return Slope(frozenset().union(*(each.ways for each in slopes)), all(e.is_positive for e in slopes))


class Leanings(NamedTuple):
    """Names of measured columns, in lower case."""

    open: set[str]  # for which nothing is proved
    rising: set[str]  # of which more can only bring a row about
    falling: set[str]  # of which less can only do so
    summed: set[str]  # so that each reading by itself may take it out of a band
    averaged: set[str]
    amounts: set[str]  # that are themselves added up, as rain is
    spread: set[str]  # of which a difference is taken
    equated: set[str]  # of which two readings are tested for being equal
    valued: dict[str, int]  # of which the rule's value is made: 1 if it rises with one, -1, or 0 if not known
    ceilings: Sequence[tuple[str, Decimal, bool]] = ()  # each with whether a reading may equal it
    instead_of: Mapping[str, set[str]] = {}  # one whose fall is only an alternative to the rise of these


def leanings(
    answerer: Answerer, deciding: set[str], place: Iterable[str | None], value: tuple[str, int] | None,
    has_bands: bool, capped: Collection[str] = (),
) -> Leanings:  # fmt: skip
    """`value` is the rule's, with its bad way if thresholds test it, or else 0. Bands are left to `covers`.

    In the `capped` columns, a test such as `mm < 500` is taken to hold. The proof holds while it does."""
    valued = dict.fromkeys(deciding if value else (), 0)
    try:
        prover = _Prover(trends := _Names(answerer, _with_inputs(answerer)), capped)
        _ = has_bands and [*bands_in(answerer, trends)]
        valued = _Prover(trends, ()).made_of(value[0]) if value else {}
        tests = [prover.rows(trends.tree), *(prover.shown(name).blurred for name in place if name)]
        tests += [_above(*(prover.shown(value[0]), Slope())[:: value[1]])] if value and value[1] else []
    except OSError:
        raise
    except Exception:  # besides Unclear, whatever sqlglot makes of a text that it cannot follow
        summed = deciding if answerer.tree.find(exp.Sum, exp.Count) else set()
        return Leanings(deciding, set(), set(), summed, deciding, set(), deciding, set(), valued)
    ways = _along(*tests, *prover.domains).ways
    rising, falling = ({name for name, way in ways if way == each} for each in (1, -1))
    folded = prover.summed, prover.averaged, prover.amounts, prover.spread, prover.equated
    parted = rising & falling, rising - falling, falling - rising
    return Leanings(*parted, *folded, valued, prover.ceilings, prover.instead_of)


class _Names(Trends):
    """Also those of a SEMI or an ANTI join, which only its own condition can read."""

    def source_of(self, column: exp.Expr) -> tuple[exp.Expr, exp.Table | Scope] | None:
        join, name = column.find_ancestor(exp.Join), column.text("table")
        if (found := super().source_of(column)) or not (join and join.this.alias_or_name == name):
            return found
        return join.this, self.scopes[id(join.parent)].sources[name]


def _with_inputs(answerer: Answerer) -> exp.Query:
    """Each as a CTE. Raises Unclear."""
    tree, edges = answerer.tree.copy(), [f"0 AS {name}" for name in WINDOW_COLUMNS]
    if not (is_readable(answerer) and isinstance(tree, exp.Query)):
        raise Unclear
    if answerer.inputs:
        own, given = [*tree.ctes], {THIS_WINDOW: exp.select(*edges)}
        for name, each in answerer.inputs.items():
            given[name] = exp.select("*", *edges).from_(_with_inputs(each).subquery("input"))
        ctes = (exp.CTE(this=q, alias=exp.TableAlias(this=exp.to_identifier(n))) for n, q in given.items())
        tree.set("with_", exp.With(expressions=[*ctes, *own]))
    return tree


def _above(high: Slope, low: Slope) -> Slope:
    if Shape.SPREAD in (high.shape, low.shape):
        other = low if high.shape is Shape.SPREAD else high
        if other.is_positive and not other.ways:
            high, low = (each._replace(shape=None) for each in (high, low))
    return _along(high, -low)._replace(is_positive=True)


def _are_levels(slopes: Sequence[Slope]) -> bool:
    return all(each.shape is Shape.LEVEL and each.ways == slopes[0].ways for each in slopes)


def _bare(side: exp.Expr, shift: type[exp.Binary], scale: type[exp.Binary]) -> exp.Expr:
    """Without a margin, as in `a > b + 3`, `a > 2 * b` or `a / 5 > b`."""
    if isinstance(side := side.unnest(), (shift, scale)):
        is_swapped = isinstance(side, exp.Add | exp.Mul) and side.left.is_number
        rest, margin = (side.left, side.right)[:: -1 if is_swapped else 1]
        if margin.is_number and margin.to_py() > isinstance(side, scale):
            return rest
    return side


class _Prover:
    """Each step raises Unclear."""

    def __init__(self, trends: Trends, capped: Collection[str]) -> None:
        self._capped, self.ceilings = capped, list[tuple[str, Decimal, bool]]()
        self._trends, self.summed, self.averaged = trends, set[str](), set[str]()
        self.amounts, self.equated = set[str](), set[str]()
        self.domains = list[Slope]()  # outside which a value is NULL or no number
        self._has_nulls = False  # that readings bring about, and that `greatest` would pass over
        self._known = dict[tuple[int, str], Slope]()  # by id
        self._alternatives = list[tuple[exp.Expr, exp.Expr]]()  # the sides of each OR, both ways round

    @property
    def instead_of(self) -> dict[str, set[str]]:
        """Each of the two is tested only on its own side of an OR, and the falling one is alone there."""
        tests = defaultdict[str, set[int]](set)
        for column in self._trends.tree.find_all(exp.Column):
            if column.find_ancestor(exp.Where, exp.Having, exp.Join, exp.Qualify, exp.Filter, exp.Case):
                for name, _ in self._known.get((id(column), "value"), Slope()).ways:
                    tests[name].add(id(column))

        def only_in(side: exp.Expr, way: int) -> set[str]:
            own = {*map(id, side.find_all(exp.Column))}
            return {name for name, its in self.of(side).ways if its == way and tests[name] <= own}

        alone = ((one, other) for one, other in self._alternatives if len(self.of(one).ways) == 1)
        return {name: only_in(other, 1) for one, other in alone for name in only_in(one, -1)}

    @property
    def spread(self) -> set[str]:
        return {name for each in self._known.values() if each.shape is Shape.SPREAD for name, _ in each.ways}

    def shown(self, name: str) -> Slope:
        return self._either(self._items(name))

    def made_of(self, name: str) -> dict[str, int]:
        """The columns in that item, without those that only choose its rows. Each with its way, or 0."""
        ways, read = self.shown(name).ways, map(self._chosen_in, self._items(name))
        return {each: ((each, 1) in ways) - ((each, -1) in ways) for some in read for each in some}

    def _chosen_in(self, item: exp.Expr) -> frozenset[str]:
        """Its readings. One that is only in the test of a FILTER or a CASE counts if there is no other."""
        choices = (e for e in item.walk() if isinstance(e, exp.Case) or call_name(e) == "if")
        tests = {id(each.expression) for each in item.find_all(exp.Filter)}
        for subject, pairs, _ in map(parts_of_choice, choices):
            tests.update(map(id, [*subject, *(test for test, _ in pairs)]))
        parts = (each for each in item.walk(prune=lambda part: id(part) in tests) if id(each) not in tests)
        chosen = (self._trends.of(each).readings for each in parts if isinstance(each, exp.Column))
        read = self._trends.of(item).readings - {COUNT}
        return read & frozenset().union(*chosen) or read

    def _items(self, name: str) -> list[exp.Expr]:
        tree = self._trends.tree
        return items_at(tree, tree.named_selects.index(fold_case(name)))  # type: ignore[attr-defined]

    def rows(self, query: exp.Expr) -> Slope:
        """Of whether it has any one row."""
        if (key := (id(query := query.unnest()), "rows")) not in self._known:
            self._known[key] = _along(*self._rows(query))._replace(is_positive=True)
        return self._known[key]

    def _rows(self, query: exp.Expr) -> Iterator[Slope]:
        is_root, distinct, order = query is self._trends.tree, *map(query.args.get, ("distinct", "order"))
        if isinstance(query, exp.SetOperation):
            right = self.rows(query.right)
            yield from (self.rows(query.left), -right if isinstance(query, exp.Except) else right)
        elif isinstance(query, exp.Select):
            yield from (self._found(query), *map(self.of, conditions_of(query, with_joins=False)))
            self._trends.of(query.args.get("group") or exp.Group())  # it raises if a key is also a table's
        else:
            raise Unclear
        on = distinct.args.get("on") if isinstance(distinct, exp.Distinct) else None
        if isinstance(query, exp.Except | exp.Intersect):
            yield self._either(items_of(query)).blurred
        if on or query.args.get("limit") or query.args.get("offset"):
            lead = self._lead(order) if order else -self._either(items_of(query))  # ties go to the smallest
            yield lead if is_root and not query.args.get("offset") else lead.blurred
            yield from (self.of(on).blurred,) if on else ()
            yield from () if is_root or not isinstance(query, exp.Select) else (self._found(query).blurred,)

    def _found(self, select: exp.Select) -> Slope:
        """Of the rows that its FROM and WHERE let through."""
        if (key := (id(select), "found")) not in self._known:
            self._known[key] = Slope()  # for a call in its own conditions, which is no aggregate
            first, where = map(select.args.get, ("from_", "where"))
            found = self._read(select, first.this) if first else Slope()
            for join in select.args.get("joins") or ():
                own = _along(self._read(select, join.this), self.of(join.args.get("on") or exp.true()))
                if join.method == "NATURAL" or join.args.get("using"):
                    raise Unclear
                own = -own if join.kind == "ANTI" else own.blurred if join.side or join.method else own
                found = _along(found.blurred if join.side in ("RIGHT", "FULL") else found, own)
            self._known[key] = _along(found, self.of(where.this) if where else Slope())
        return self._known[key]

    def _read(self, select: exp.Select, item: exp.Expr) -> Slope:
        source = self._trends.scopes[id(select)].sources.get(item.alias_or_name)
        if source is None or item.args.get("joins"):
            raise Unclear
        query = source.expression if isinstance(source, Scope) else item
        query = query.this if isinstance(query, exp.Lateral) else query
        if isinstance(query, exp.Query):
            return self.rows(query)
        return self._either([*query.find_all(exp.Column)]).blurred

    def _lead(self, order: exp.Expr) -> Slope:
        """Of how early a row comes in that order. A spread that is listed first is no negative one."""
        keys = ((self.of(each.this), each.args.get("desc")) for each in order.expressions)
        return _along(*(key._replace(shape=None) if is_falling else -key for key, is_falling in keys))

    def _either(self, parts: Sequence[exp.Expr]) -> Slope:
        slopes = {*map(self.of, parts)}
        return slopes.pop() if len(slopes) == 1 else _along(*slopes)

    def of(self, part: exp.Expr) -> Slope:
        if (key := (id(part), "value")) not in self._known:
            self._known[key] = Slope() if id(part) in self._trends.settled else self._of(part)
        return self._known[key]

    def _of(self, part: exp.Expr) -> Slope:
        name = call_name(part)
        if isinstance(part, exp.Column):
            return self._of_column(part)
        if isinstance(part, exp.Exists):
            return self.rows(part.this)
        if isinstance(part, exp.Query):
            return _along(self._either(items_of(part)), self.rows(part).blurred)._replace(is_positive=False)
        if isinstance(part, exp.Columns | exp.PositionalColumn | exp.TableColumn):
            raise Unclear
        if isinstance(part, exp.Case) or name == "if":
            return self._of_choice(part)
        if isinstance(part, exp.Filter) or is_aggregate(part):
            return self._of_fold(part)
        parts = [self.of(each) for each in part.iter_expressions() if not isinstance(each, exp.DataType)]
        moving = [each for each in parts if each.ways]
        match part:
            case exp.Paren() | exp.Alias():
                return parts[0]
            case exp.Cast() if type(part) is exp.Cast and part.to.is_type(*exp.DataType.NUMERIC_TYPES):
                return parts[0] if part.to.is_type("double") else parts[0].rounded
            case exp.Neg():
                return -parts[0]
            case exp.Not():
                return _above(Slope(), parts[0])
            case exp.GT() | exp.GTE() | exp.LT() | exp.LTE():
                high, low = (part.left, part.right)[:: 1 if isinstance(part, exp.GT | exp.GTE) else -1]
                return self._of_order(high, low, may_equal=isinstance(part, exp.GTE | exp.LTE))
            case exp.Between() if not part.args.get("symmetric"):
                ends = (part.this, part.args["low"]), (part.args["high"], part.this)
                return _along(*(self._of_order(*each, may_equal=True) for each in ends))
            case exp.EQ() if parts[0].shape is Shape.RANK and part.right == exp.Literal.number(1):
                return -parts[0]
            case exp.Is() if parts[0].shape is Shape.LEVEL:
                return Slope()
            case exp.In() if (query := part.args.get("query")) and not parts[0].ways:
                return _along(self.rows(query), self._either(items_of(query)).blurred)
            case exp.EQ() if _are_levels(parts):
                self.equated.update(each for each, _ in parts[0].ways)
                return _above(Slope(), parts[0])
            case exp.Sub() if _are_levels(parts):
                return Slope(parts[0].ways, False, Shape.SPREAD)
            case exp.Sub():
                return _along(parts[0], -parts[1])
            case exp.Abs() if parts[0].shape is Shape.SPREAD:
                return parts[0]._replace(is_positive=True)
            case exp.Mul() | exp.Div() if [each.shape for each in moving] == [Shape.SPREAD]:
                return moving[0] if isinstance(part, exp.Mul) or parts[0].ways else moving[0].blurred
            case exp.Mul() | exp.Div() | exp.IntDiv() if isinstance(part, exp.Mul) or parts[1].is_positive:
                left, right = (one if by.is_positive else one.blurred for one, by in (parts, parts[::-1]))
                ways = _along(left, right if isinstance(part, exp.Mul) else -right).ways
                return Slope(ways, _along(*parts).is_positive)
            case exp.Or():
                self._alternatives += [(part.left, part.right), (part.right, part.left)]
                return _along(*parts)
            case exp.Add() | exp.And() | exp.Literal() | exp.Boolean() | exp.Null():
                return _along(*parts)
        if name == "round" and moving == parts[:1]:
            return parts[0].rounded
        if (name in ("greatest", "least") and not self._has_nulls) or (name in _RISING and len(parts) == 1):
            return _along(*parts, Slope(is_positive=not name.startswith(("ln", "log"))))
        if name == "coalesce" or isinstance(part, exp.Coalesce):
            if all(each.shape is Shape.LEVEL for each in moving):  # which are NULL at every level, or at none
                return _along(*parts)
        elif name in ("pow", "power") or isinstance(part, exp.Pow):
            power = [*part.iter_expressions()][-1]
            if isinstance(power, exp.Literal) and (parts[0].is_positive or float(power.name) % 1):
                self.domains += [parts[0]] * (not parts[0].is_positive)
                return parts[0].plain._replace(is_positive=True)
        return _along(*parts).blurred._replace(is_positive=isinstance(part, exp.Predicate | exp.Abs))

    def _of_order(self, high: exp.Expr, low: exp.Expr, may_equal: bool) -> Slope:
        source = self._trends.source_of(low) if isinstance(low, exp.Column) else None
        is_reading = source and isinstance(source[1], exp.Table) and self.of(low).shape is Shape.LEVEL
        if is_reading and low.name in self._capped and high.is_number:
            self.ceilings.append((low.name, Decimal(high.to_py()), may_equal))
            return Slope()
        bare = _bare(high, exp.Sub, exp.Div), _bare(low, exp.Add, exp.Mul)
        if (not may_equal or bare != (high.unnest(), low.unnest())) and _are_levels([*map(self.of, bare)]):
            return self.of(bare[0]).plain  # since two that are cut alike fail it
        return _above(self.of(high), self.of(low))

    def _of_choice(self, part: exp.Expr) -> Slope:
        """Readings may choose between two numbers, and anything else among any values."""
        subject, pairs, values = parts_of_choice(part)
        tests = self._either([*subject, *(test for test, _ in pairs)])
        if len(values) == len(pairs) + 1 == 2 and not subject and all(each.is_number for each in values):
            tests = tests if values[0].to_py() > values[1].to_py() else -tests
        else:
            tests = tests.blurred
        return _along(self._either(values), tests._replace(is_positive=True))

    def _of_fold(self, part: exp.Expr) -> Slope:
        """More rows can only raise a count, a greatest value or a sum of what is not negative."""
        select, call, keys = part.parent_select, part, Slope()
        assert select
        rows = self._found(select)
        if isinstance(call, exp.Window):
            having, order = select.args.get("having"), call.args.get("order")
            rows = _along(rows, self.of(having.this) if having else Slope())
            keys = self._either(partition := call.args.get("partition_by") or ()).blurred
            lead, call = self._lead(order) if order else Slope(), call.this
            if call_name(call) in _RANKS:
                is_led = rows.ways <= lead.ways or (lead.ways and not partition)  # see `trials` on rivals
                rivals = Slope() if is_led else rows.blurred
                return Slope(_along(-lead, keys, rivals).ways, True, Shape.RANK)
            keys = _along(keys, lead.blurred)
        may_be_null = bool(rows.ways) and call is part and not select.args.get("group")
        if isinstance(call, exp.Filter):
            kept, call = self.of(call.expression.this), call.this
            rows, may_be_null = _along(rows, kept), may_be_null or bool(kept.ways)
            self.domains += [kept] * (not isinstance(call, exp.Count))
        self._has_nulls |= may_be_null
        given = (
            [*e.iter_expressions()] if isinstance(e, exp.Order) else [e] for e in call.iter_expressions()
        )
        name, parts = call_name(call) or call.key, [self.of(each) for some in given for each in some]
        value, keys = [*parts, Slope()][0], _along(keys, *parts[1:]).blurred
        if name == "count":
            value = Slope() if value.shape is Shape.LEVEL else Slope(value.blurred.ways)
        self.amounts.update(each for each, _ in value.ways if name == "sum" and value.shape is Shape.LEVEL)
        is_sum = name in ("count", "sum", "count_if", "countif")
        if is_sum or name not in ("min", "max", *_PICKS):
            (self.summed if is_sum else self.averaged).update(each for each, _ in value.ways | rows.ways)
        if name in _SPREADS and value.shape is Shape.LEVEL:
            value = Slope(value.ways, False, Shape.SPREAD)
        elif not (is_sum or name in ("min", "max", "avg", "bool_or", "bool_and", *_PICKS)):
            return _along(value, keys, rows).blurred
        is_growing = name in ("max", "bool_or") or (is_sum and value.is_positive)
        is_typical = value.shape is Shape.LEVEL and not is_sum  # as a mean is, whichever rows it has
        if keys.ways or not (is_typical or rows.ways <= value.ways):
            ways = _along(value, keys, rows if is_growing else rows.blurred).ways
            return Slope(ways, value.is_positive)
        return value.plain if may_be_null and value.shape is Shape.LEVEL else value

    def _of_column(self, column: exp.Column) -> Slope:
        trends = self._trends
        item, source = trends.source_of(column) or (None, None)
        if (id(item), column.name) in trends.given or isinstance(source, exp.Table):
            trend = trends.of(column)
            ways = {(name, way) for name in trend.readings for way in (1, -1) if trend.sign in (way, None)}
            is_level = (id(item), column.name) not in trends.given and trend.readings
            return Slope(frozenset(ways), trend.is_positive, Shape.LEVEL if is_level else None)
        if isinstance(source, Scope) and not isinstance(source.expression, exp.Query):
            if isinstance(inner := source.expression.this, exp.Query) and column.name in inner.named_selects:
                return self._either(items_at(inner, inner.named_selects.index(column.name)))  # of a LATERAL
            return self.of(source.expression).blurred  # such as VALUES
        return self._either(trends.meanings(column))
