"""Lowers SQL expressions to integer expressions, checking their types on the way.

BETWEEN, IN, NOT, >, >= and ST_DWithin all become the few operators of `query.code`. A distance is
compared squared, so no root is taken and the boundary is exact.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from sqlglot import exp

from meshjoin.query import fixed
from meshjoin.query.algebra import conjunction, depth, disjunction, negation
from meshjoin.query.code import MAX_DEPTH, Op
from meshjoin.query.fixed import Number
from meshjoin.query.model import FALSE, TRUE, Constant, Decimal, Expr, Integer, Output, Text
from meshjoin.query.scope import Position, Scope, TextColumn, Value

_MAX_DEPTH = MAX_DEPTH - 8  # leaves room to merge the predicates of many queries into one program
_MAX_DIGITS = 38  # of a decimal in Arrow and Parquet

_ARITHMETIC = {exp.Add: fixed.add, exp.Sub: fixed.subtract, exp.Mul: fixed.multiply}
_COMPARISONS = {exp.LT: Op.LT, exp.LTE: Op.LE, exp.EQ: Op.EQ, exp.NEQ: Op.NE}
_MIRRORED = {exp.GT: Op.LT, exp.GTE: Op.LE}


class Lowering:
    def __init__(self, scope: Scope) -> None:
        self._scope = scope

    def predicate(self, node: exp.Expr) -> Expr:
        return self._shallow(node, self._condition(node))

    def output(self, name: str, node: exp.Expr) -> Output:
        value = self._value(node)
        if isinstance(value, Position):
            raise self._scope.error(node, "pos cannot be selected; select x and y instead")
        if isinstance(value, str):
            if not value.isprintable():
                raise self._scope.error(node, "selected text must be printable")
            return Output(name, Constant(1), Text((value,)))
        if isinstance(value, TextColumn):
            return Output(name, value.codes.expr, Text(self._scope.statics.dictionary))
        with self._exactly(node):
            fixed.require_int64(value)
        if value.scale > _MAX_DIGITS:
            raise self._scope.error(node, f"a result may have at most {_MAX_DIGITS} decimal places")
        decimal = Decimal(max(len(str(value.magnitude)), value.scale), value.scale)
        return Output(name, self._shallow(node, value.expr), decimal if value.is_decimal else Integer())

    def _condition(self, node: exp.Expr) -> Expr:
        with self._exactly(node):
            match node:
                case exp.Paren():
                    return self._condition(node.this)
                case exp.Boolean():
                    return TRUE if node.this else FALSE
                case exp.Not():
                    return negation(self._condition(node.this))
                case exp.And() | exp.Or():
                    connect = conjunction if isinstance(node, exp.And) else disjunction
                    return connect(*map(self._condition, node.flatten(unnest=False)))
                case exp.Between():
                    above = self._compare(Op.LE, node.args["low"], node.this)
                    return conjunction(above, self._compare(Op.LE, node.this, node.args["high"]))
                case exp.In() if node.expressions:
                    return disjunction(*(self._compare(Op.EQ, node.this, item) for item in node.expressions))
                case exp.Anonymous():
                    return self._within(node)
                case exp.Binary() if type(node) in _COMPARISONS:
                    return self._compare(_COMPARISONS[type(node)], node.this, node.expression)
                case exp.Binary() if type(node) in _MIRRORED:
                    return self._compare(_MIRRORED[type(node)], node.expression, node.this)
        raise self._scope.error(node, "expected a condition here, such as a comparison")

    def _compare(self, op: Op, left: exp.Expr, right: exp.Expr) -> Expr:
        a, b = self._value(left), self._value(right)
        if isinstance(a, Number) and isinstance(b, Number):
            return fixed.compare(op, a, b)
        if isinstance(a, str) and isinstance(b, str):  # two unknown strings may share a code
            return fixed.compare(op, fixed.constant(int(a > b)), fixed.constant(int(b > a)))
        if isinstance(a, str | TextColumn) and isinstance(b, str | TextColumn):
            return fixed.compare(op, self._codes(a), self._codes(b))
        if isinstance(a, Position) or isinstance(b, Position):
            raise self._scope.error(left.parent or left, "pos cannot be compared; use ST_DWithin, or x and y")
        raise self._scope.error(left.parent or left, "text cannot be compared with a number")

    def _codes(self, text: str | TextColumn) -> Number:
        return fixed.constant(self._scope.statics.code_of(text)) if isinstance(text, str) else text.codes

    def _within(self, node: exp.Anonymous) -> Expr:
        match node.name.lower(), [self._value(argument) for argument in node.expressions]:
            case "st_dwithin", [Position() as a, Position() as b, Number() as distance]:
                dx, dy = fixed.subtract(a.x, b.x), fixed.subtract(a.y, b.y)
                squared = fixed.add(fixed.multiply(dx, dx), fixed.multiply(dy, dy))
                near = fixed.compare(Op.LE, squared, fixed.multiply(distance, distance))
                return conjunction(fixed.compare(Op.LE, fixed.constant(0), distance), near)
        raise self._scope.error(node, "expected ST_DWithin(a.pos, b.pos, metres)")

    def _value(self, node: exp.Expr) -> Value:
        with self._exactly(node):
            match node:
                case exp.Paren():
                    return self._value(node.this)
                case exp.Column():
                    return self._scope.resolve(node)
                case exp.Literal() if node.is_string:
                    return node.name
                case exp.Literal():
                    return self._literal(node)
                case exp.Neg():
                    return fixed.subtract(fixed.constant(0), self._number(node.this))
                case exp.Abs():
                    return fixed.absolute(self._number(node.this))
                case exp.Binary() if type(node) in _ARITHMETIC:
                    return _ARITHMETIC[type(node)](self._number(node.this), self._number(node.expression))
        raise self._scope.error(node, "expected a column, a literal or arithmetic here, not a condition")

    def _literal(self, node: exp.Literal) -> Number:
        whole, point, fraction = node.name.partition(".")
        if not (whole + fraction).isdecimal():
            raise self._scope.error(node, f"{node.name} is not a number")
        return fixed.constant(int(whole + fraction), len(fraction), is_decimal=bool(point))

    def _number(self, node: exp.Expr) -> Number:
        value = self._value(node)
        if not isinstance(value, Number):
            raise self._scope.error(node, "arithmetic needs numbers, not text or positions")
        return value

    def _shallow(self, node: exp.Expr, expr: Expr) -> Expr:
        if depth(expr) > _MAX_DEPTH:
            raise self._scope.error(node, "this expression is nested too deeply")
        return expr

    @contextmanager
    def _exactly(self, node: exp.Expr) -> Iterator[None]:
        """Blames an overflow on the innermost expression that causes it."""
        try:
            yield
        except OverflowError:
            problem = "this could overflow 64 bits; use smaller numbers or fewer decimal places"
            raise self._scope.error(node, problem) from None
