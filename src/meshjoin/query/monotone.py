"""Proves that a larger value of one field, or a smaller one, can only help a predicate to hold.

Then a source's one extreme reading of a window matches whatever any of its readings matches, and it
need send no other. The proof follows the shape of the expression, and gives up where a sign is unknown.
Truth values count as 0 and 1, so AND and OR are monotone in their operands, as a sum is.
"""

from meshjoin.query.algebra import fields
from meshjoin.query.code import Op
from meshjoin.query.model import Constant, Expr, Field, Operation

_BOTH = frozenset({1, -1})


def direction_of(predicate: Expr, field: Field) -> int:
    """+1 if larger values never hurt (so too if the field plays no part), -1 if smaller never do, else 0."""
    responses = _responses(predicate, field)
    return 0 if responses == _BOTH else max(responses, default=1)


def _responses(expr: Expr, field: Field) -> frozenset[int]:
    """The ways in which `expr` may move when `field` grows: up (+1), down (-1), both or neither."""
    if field not in fields(expr):
        return frozenset()
    match expr:
        case Operation(Op.ADD | Op.AND | Op.OR, operands):
            return frozenset().union(*(_responses(operand, field) for operand in operands))
        case Operation(Op.SUB, (rising, falling)) | Operation(Op.LT | Op.LE, (falling, rising)):
            return _responses(rising, field) | {-way for way in _responses(falling, field)}
        case Operation(Op.MUL, (Constant(factor), other) | (other, Constant(factor))):
            return frozenset(way if factor >= 0 else -way for way in _responses(other, field))
        case Operation():
            return _BOTH
    return frozenset({1})
