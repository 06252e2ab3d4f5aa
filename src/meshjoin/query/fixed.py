"""Exact fixed-point arithmetic, with SQL's rules for scale, that is proved to fit 64 bits.

A sum has the larger of its operands' scales, and a product has the sum of them. Every number carries
the least and greatest value that it can take, and a step that could leave int64 raises OverflowError.
So numpy, which wraps silently, always agrees with the nodes and with SQL.
"""

from dataclasses import dataclass, replace

from meshjoin.query import algebra
from meshjoin.query.code import Op
from meshjoin.query.model import FALSE, TRUE, Constant, Expr

_INT64_MAX = 2**63 - 1


@dataclass(frozen=True)
class Number:
    """The value `expr / 10**scale`, where `lo <= expr <= hi`."""

    expr: Expr
    lo: int
    hi: int
    scale: int = 0
    is_decimal: bool = False

    @property
    def magnitude(self) -> int:
        return max(-self.lo, self.hi)


def constant(value: int, scale: int = 0, is_decimal: bool = False) -> Number:
    return Number(Constant(value), value, value, scale, is_decimal)


def require_int64(*numbers: Number) -> None:
    if any(number.magnitude > _INT64_MAX for number in numbers):
        raise OverflowError


def add(a: Number, b: Number) -> Number:
    a, b = _aligned(a, b)
    return _result(Op.ADD, a, b, [a.lo + b.lo, a.hi + b.hi], a.scale)


def subtract(a: Number, b: Number) -> Number:
    a, b = _aligned(a, b)
    return _result(Op.SUB, a, b, [a.lo - b.hi, a.hi - b.lo], a.scale)


def multiply(a: Number, b: Number) -> Number:
    return _result(Op.MUL, a, b, [p * q for p in (a.lo, a.hi) for q in (b.lo, b.hi)], a.scale + b.scale)


def absolute(a: Number) -> Number:
    return replace(a, expr=algebra.absolute(a.expr), lo=max(a.lo, -a.hi, 0), hi=a.magnitude)


def compare(op: Op, a: Number, b: Number) -> Expr:
    """A constant with spare decimals is rounded to the other side's scale, the way that changes no answer."""
    if isinstance(b.expr, Constant) and b.scale > a.scale:
        whole, rest = divmod(b.lo, 10 ** (b.scale - a.scale))
        b = constant(whole + (rest > 0 and op is Op.LT), a.scale)
    elif isinstance(a.expr, Constant) and a.scale > b.scale:
        whole, rest = divmod(a.lo, 10 ** (a.scale - b.scale))
        a = constant(whole + (rest > 0 and op is Op.LE), b.scale)
    else:
        (a, b), rest = _aligned(a, b), 0
    if rest and op in (Op.EQ, Op.NE):
        return FALSE if op is Op.EQ else TRUE
    require_int64(a, b)
    return algebra.comparison(op, a.expr, b.expr)


def _aligned(a: Number, b: Number) -> tuple[Number, Number]:
    def rescaled(number: Number) -> Number:
        places = max(a.scale, b.scale) - number.scale
        return multiply(number, constant(10**places, places))

    return rescaled(a), rescaled(b)


def _result(op: Op, a: Number, b: Number, extremes: list[int], scale: int) -> Number:
    expr = algebra.arithmetic(op, a.expr, b.expr)
    result = Number(expr, min(extremes), max(extremes), scale, a.is_decimal or b.is_decimal)
    if not isinstance(expr, Constant):  # a constant is judged where it is used
        require_int64(a, b, result)
    return result
