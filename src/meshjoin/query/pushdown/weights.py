"""Turns a predicate into a number, by which a term can count only the matches that meet it.

A node's code has no such step. But for a whole number d, `|d| - |d - 1| + 1` is 2 if d > 0, and else 0. So a
*weight* is a `Number` that is its `hi` where the predicate holds, and 0 elsewhere. That is a power of two.
"""

from dataclasses import replace
from functools import reduce

from meshjoin.query import fixed
from meshjoin.query.algebra import negation
from meshjoin.query.code import Op
from meshjoin.query.fixed import Number
from meshjoin.query.model import Constant, Expr, Measured, Operation, Static
from meshjoin.query.pushdown.filters import Cover

ALWAYS = fixed.constant(1)
_STEPS = {Op.ADD: fixed.add, Op.SUB: fixed.subtract, Op.MUL: fixed.multiply}


def weight_of(predicate: Expr, cover: Cover) -> Number:
    """Raises OverflowError."""
    assert isinstance(predicate, Operation)
    match predicate:
        case Operation(Op.TRUE | Op.AND, operands):
            return reduce(fixed.multiply, (weight_of(each, cover) for each in operands), ALWAYS)
        case Operation(Op.LT, (lesser, greater)):
            return _if_positive(_bounded(Operation(Op.SUB, (greater, lesser)), cover))
        case Operation(Op.NE, operands):
            apart = _bounded(Operation(Op.SUB, operands), cover)
            return apart if (apart.lo, apart.hi) == (0, 1) else _if_positive(fixed.absolute(apart))
    return opposite(weight_of(negation(predicate), cover))


def opposite(weight: Number) -> Number:
    return replace(fixed.subtract(fixed.constant(weight.hi), weight), lo=0, hi=weight.hi)


def _if_positive(number: Number) -> Number:
    slope = fixed.subtract(fixed.absolute(number), fixed.absolute(fixed.subtract(number, ALWAYS)))
    if isinstance(slope.expr, Operation):
        slope = replace(slope, expr=replace(slope.expr, is_step=True))
    return replace(fixed.add(slope, ALWAYS), lo=0, hi=2)


def _bounded(expr: Expr, cover: Cover) -> Number:
    match expr:
        case Constant(value):
            return fixed.constant(value)
        case Measured(side, index) if sensor := cover.sides[side].source.sensor:
            column = sensor.columns[index]
            lo, hi = column.limits
            return Number(expr, column.null if column.nullable else lo, hi)
        case Static(side, name):
            return Number(expr, *cover.sides[side].bounds(name))
        case Operation(Op.ABS, (operand,)):
            return fixed.absolute(_bounded(operand, cover))
        case Operation(op, (one, other)):
            return _STEPS[op](_bounded(one, cover), _bounded(other, cover))
    raise TypeError(f"a summary's condition cannot have {expr}")
