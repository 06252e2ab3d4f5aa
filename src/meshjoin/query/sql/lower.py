"""Lowers SQL expressions to the integer expressions that a node can run.

BETWEEN, IN, NOT, >, >=, ST_DWithin and ST_Distance all become the few operators of `query.code`. A distance
is compared squared, so no root is taken and the boundary is exact.

SQL has three truth values, and a node has two. So what is lowered is "this is true", or under a NOT
"this is false", and a comparison is neither unless its operands are known not to be NULL. The result
holds no NOT. So putting TRUE for a part that cannot be lowered can only let more readings through.
"""

import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Protocol

from sqlglot import exp

from meshjoin.query import fixed
from meshjoin.query.algebra import comparison, conjunction, depth, disjunction, negation
from meshjoin.query.code import MAX_DEPTH, Op
from meshjoin.query.fixed import Number
from meshjoin.query.model import FALSE, TRUE, TS_LIMIT_MS, Constant, Expr, Measured, Time, fold_case
from meshjoin.query.sql.dialect import call_name
from meshjoin.query.sql.scalars import columns_of, is_scalar
from meshjoin.query.sql.scope import Reference, Source, has_only

_MAX_DEPTH = MAX_DEPTH - 8  # leaves room to merge the predicates of many queries into one program
_MAX_REPEATED = 3_000  # parts of the x in x IN (...), which is written out for each item
_MAX_DIGITS = 38  # DuckDB reads a longer literal as a floating-point number
# In units of its last digit. Up to this, a distance compares in doubles as it does exactly.
_MAX_BESIDE_A_ROOT = 2**24

_ARITHMETIC = {exp.Add: fixed.add, exp.Sub: fixed.subtract, exp.Mul: fixed.multiply}
_COMPARISONS = {exp.LT: Op.LT, exp.LTE: Op.LE, exp.EQ: Op.EQ, exp.NEQ: Op.NE}
_MIRRORED = {exp.GT: Op.LT, exp.GTE: Op.LE}


class CannotLower(Exception):
    """Nodes have no exact way to work this out."""


class NotANumber(Exception):
    """A number is compared with this word. DuckDB would complain only once there were readings."""


@dataclass(frozen=True)
class Value:
    """A number, or the code of a text. It is NULL, and `number` means nothing, unless `known` holds."""

    number: Number
    known: Expr = TRUE
    is_text: bool = False


class Stations(Protocol):
    """What is fixed for each station of one sensor table. Each method may raise CannotLower."""

    @property
    def source(self) -> Source: ...

    def covers(self, reference: Reference) -> bool:
        """Whether it is a static column of the table, or of a lookup that gives each station one row."""

    def column(self, side: int, name: str) -> Value: ...

    def code_of(self, text: str) -> int: ...

    def value(self, side: int, node: exp.Expr) -> Value: ...

    def condition(self, side: int, node: exp.Expr, wanted: bool) -> Expr: ...


class Lowering:
    """`is_exact` until some condition has been taken for TRUE."""

    def __init__(self, sides: Sequence[Stations], resolve: Callable[[exp.Column], Reference | None]) -> None:
        self._sides = sides
        self._resolve = resolve
        self.is_exact = True

    def predicate(self, node: exp.Expr) -> Expr:
        """Holds wherever the condition is true. While `is_exact`, it holds nowhere else."""
        expr = self._condition(node, wanted=True)
        if depth(expr) <= _MAX_DEPTH:
            return expr
        self.is_exact = False
        return TRUE

    def number(self, node: exp.Expr) -> Value:
        """Exact, and within 64 bits. Raises CannotLower."""
        try:
            value = self._number(node)
            fixed.require_int64(value.number)
        except OverflowError:
            raise CannotLower from None
        if depth(value.number.expr) > _MAX_DEPTH:
            raise CannotLower
        return value

    def _condition(self, node: exp.Expr, wanted: bool) -> Expr:
        match node:
            case exp.Paren():
                return self._condition(node.this, wanted)
            case exp.Not():
                return self._condition(node.this, not wanted)
            case exp.Boolean():
                return TRUE if node.this == wanted else FALSE
            case exp.And() | exp.Or():
                connect = conjunction if isinstance(node, exp.And) == wanted else disjunction
                return connect(*(self._condition(part, wanted) for part in node.flatten(unnest=False)))
        side = self._fixed_side(node)
        if side is None or not self._mentions_lookup(node):  # with a lookup, one flag serves best
            try:
                return self._test(node, wanted)
            except (CannotLower, OverflowError):
                pass
        try:
            if side is not None:
                return self._sides[side].condition(side, node, wanted)
        except CannotLower:
            pass
        self.is_exact = False
        return TRUE

    def _test(self, node: exp.Expr, wanted: bool) -> Expr:
        all_of, any_of = (conjunction, disjunction) if wanted else (disjunction, conjunction)
        match node:
            case exp.Between() if has_only(node, "this", "low", "high"):
                above = self._compare(Op.LE, node.args["low"], node.this, wanted)
                return all_of(above, self._compare(Op.LE, node.this, node.args["high"], wanted))
            case exp.In() if node.expressions and has_only(node, "this", "expressions"):
                if len(list(node.this.walk())) * len(node.expressions) > _MAX_REPEATED:
                    raise CannotLower
                return any_of(*(self._compare(Op.EQ, node.this, item, wanted) for item in node.expressions))
            case exp.Is() if isinstance(node.expression, exp.Null) and has_only(node, "this", "expression"):
                known = self._value(node.this).known
                return negation(known) if wanted else known
            case exp.Anonymous() if call_name(node) == "st_dwithin" and len(node.expressions) == 3:
                return self._within(node.expressions, wanted)
            case exp.Binary() if type(node) in _COMPARISONS:
                return self._compare(_COMPARISONS[type(node)], node.this, node.expression, wanted)
            case exp.Binary() if type(node) in _MIRRORED:
                return self._compare(_MIRRORED[type(node)], node.expression, node.this, wanted)
        raise CannotLower

    def _compare(self, op: Op, left: exp.Expr, right: exp.Expr, wanted: bool) -> Expr:
        if "st_distance" in (call_name(left.unnest()), call_name(right.unnest())):
            return self._compare_distance(op, left.unnest(), right.unnest(), wanted)
        a, b = self._value(left), self._value(right)
        for text, other in ((left.unnest(), b), (right.unnest(), a)):
            if text.is_string and not other.is_text and not re.search(r"(?i)\d|inf|nan", text.name):
                raise NotANumber(text.name)
        if a.is_text != b.is_text or (left.unnest().is_string and right.unnest().is_string):
            raise CannotLower  # DuckDB may cast the one, and two unknown strings may share a code
        holds = fixed.compare(op, a.number, b.number)
        return conjunction(a.known, b.known, holds if wanted else negation(holds))

    def _compare_distance(self, op: Op, left: exp.Expr, right: exp.Expr, wanted: bool) -> Expr:
        def squared(node: exp.Expr) -> Number:
            if call_name(node) == "st_distance" and len(node.expressions) == 2:
                return self._squared_distance(*node.expressions)
            metres = self._number(node)
            if metres.known != TRUE or metres.number.lo < 0 or metres.number.hi > _MAX_BESIDE_A_ROOT:
                raise CannotLower
            return fixed.multiply(metres.number, metres.number)

        holds = fixed.compare(op, squared(left), squared(right))
        return holds if wanted else negation(holds)

    def _squared_distance(self, one: exp.Expr, other: exp.Expr) -> Number:
        dx, dy = map(fixed.subtract, self._position(one), self._position(other))
        return fixed.add(fixed.multiply(dx, dx), fixed.multiply(dy, dy))

    def _within(self, arguments: list[exp.Expr], wanted: bool) -> Expr:
        squared, distance = self._squared_distance(*arguments[:2]), self._number(arguments[2])
        if distance.number.magnitude > _MAX_BESIDE_A_ROOT:
            raise CannotLower
        near = fixed.compare(Op.LE, squared, fixed.multiply(distance.number, distance.number))
        holds = conjunction(fixed.compare(Op.LE, fixed.constant(0), distance.number), near)
        return conjunction(distance.known, holds if wanted else negation(holds))

    def _position(self, node: exp.Expr) -> list[Number]:
        reference = self._resolve(node) if isinstance(node, exp.Column) else None
        for side, stations in enumerate(self._sides):
            if reference == Reference(stations.source, "pos"):
                return [stations.column(side, axis).number for axis in "xy"]
        raise CannotLower

    def _number(self, node: exp.Expr) -> Value:
        if (value := self._value(node)).is_text:
            raise CannotLower
        return value

    def _value(self, node: exp.Expr) -> Value:
        match node:
            case exp.Paren():
                return self._value(node.this)
            case exp.Literal():
                return self._literal(node)
            case exp.Column() if value := self._column(node):
                return value
            case exp.Abs():
                a = self._number(node.this)
                return replace(a, number=fixed.absolute(a.number))
            case exp.Neg():
                a = self._number(node.this)
                return replace(a, number=fixed.subtract(fixed.constant(0), a.number))
            case exp.Binary() if type(node) in _ARITHMETIC:
                a, b = self._number(node.this), self._number(node.expression)
                return Value(_ARITHMETIC[type(node)](a.number, b.number), conjunction(a.known, b.known))
        if (side := self._fixed_side(node)) is None:
            raise CannotLower
        return self._sides[side].value(side, node)

    def _literal(self, node: exp.Literal) -> Value:
        if node.is_string:
            return Value(fixed.constant(self._sides[0].code_of(node.name)), is_text=True)
        whole, _, fraction = node.name.partition(".")
        if not (whole + fraction).isdecimal() or len(whole + fraction) > _MAX_DIGITS:
            raise CannotLower
        return Value(fixed.constant(int(whole + fraction), len(fraction)))

    def _column(self, node: exp.Column) -> Value | None:
        """None unless it is a column of one of the sensor tables."""
        reference = self._resolve(node)
        for side, stations in enumerate(self._sides):
            if reference and reference.source is stations.source and reference.source.sensor:
                for index, column in enumerate(reference.source.sensor.columns):
                    if fold_case(column.name) == reference.name:
                        field = Measured(side, index)
                        known = comparison(Op.LT, Constant(column.null), field) if column.nullable else TRUE
                        return Value(Number(field, *column.limits, column.scale), known)
                if reference.name == "ts":
                    return Value(Number(Time(side), 0, TS_LIMIT_MS - 1))
                return stations.column(side, reference.name)
        return None

    def _fixed_side(self, node: exp.Expr) -> int | None:
        """The side for each of whose stations the expression has one value for good, if there is one."""
        references = [self._resolve(column) for column in columns_of(node)]
        for side, stations in enumerate(self._sides):
            if all(reference and stations.covers(reference) for reference in references):
                return side if is_scalar(node) else None
        return None

    def _mentions_lookup(self, node: exp.Expr) -> bool:
        references = map(self._resolve, columns_of(node))
        return any(reference and reference.source.is_static for reference in references)
