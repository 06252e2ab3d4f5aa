"""Proves how little of a window's readings a block can tell apart, so that a source need send no more.

The proofs follow the shape of an expression as one measured value varies and all else stays fixed. They give
up wherever a sign is unknown, and the digest then keeps every value.

- If a larger value can only help a predicate, the greatest reading matches whatever any reading matches.
- If the values that fail it form one interval, the least or the greatest does. So it is with `abs(a - b) >
  c`.
- If a sum is linear in the value, and no predicate that involves the other side mentions it, any bag with
  the same count and total gives the same sum.
"""

from meshjoin.query.algebra import conjunction, conjuncts, fields, on_left
from meshjoin.query.code import Op
from meshjoin.query.logical import Block, Fold, Totals
from meshjoin.query.model import Constant, Expr, Field, Measured, Operation, Time
from meshjoin.wire.digest import ENDS, Keep

_BOTH = frozenset({1, -1})
_END = {1: Keep.GREATEST, -1: Keep.LEAST}


def keeps_of(block: Block, columns: tuple[int, ...]) -> tuple[Keep, Keep]:
    """What the digest of each side must keep, given the number of columns of its table."""
    everything = Keep.VALUES | Keep.SUM if isinstance(block.result, Totals) else Keep.VALUES
    left, right = ((columns[side] == 1 and _enough(block, side)) or everything for side in (0, 1))
    if block.tables[0] != block.tables[1]:
        return left, right
    is_same_filter = on_left(block.own[0]) == on_left(block.own[1])
    both = left | right if is_same_filter or Keep.FILTERED not in left | right else everything
    return both, both


def timeless(predicate: Expr) -> Expr:
    """Nodes ignore a reading's time. A weaker predicate only sends more, and the base applies all of it."""
    return conjunction(*(c for c in conjuncts(predicate) if not any(isinstance(f, Time) for f in fields(c))))


def direction_of(expr: Expr, field: Field) -> int:
    """+1 if larger values never hurt (so too if the field plays no part), -1 if smaller never do, else 0."""
    responses = _responses(expr, field)
    return 0 if responses == _BOTH else max(responses, default=1)


def _enough(block: Block, side: int) -> Keep | None:
    field, own, joint = Measured(side, 0), timeless(block.own[side]), timeless(block.joint)
    if not isinstance(block.result, Totals):
        if ends := _deciding_ends(conjunction(own, joint), field):
            return ends
        return (ends := _deciding_ends(joint, field)) and ends | Keep.FILTERED
    # A made-up value lies between two real ones, so it passes if the values that pass form one interval.
    if field in fields(joint) or not all(direction_of(each, field) for each in conjuncts(own)):
        return None
    keep = Keep.SUM | Keep.FILTERED
    for term in (term for term in block.result.terms if field in fields(term.expr)):
        bends, way = _bends(term.expr, field), 1 if term.fold == Fold.MAX else -1
        if term.fold == Fold.SUM:
            if bends:
                return None
        elif direction := direction_of(term.expr, field):
            keep |= _END[direction * way]
        elif bends <= {way}:
            keep |= ENDS
        else:
            return None
    return keep


def _deciding_ends(predicate: Expr, field: Field) -> Keep | None:
    if direction := direction_of(predicate, field):
        return _END[direction]
    return ENDS if _fails_on_an_interval(predicate, field) else None


def _fails_on_an_interval(predicate: Expr, field: Field) -> bool:
    if direction_of(predicate, field):
        return True
    match predicate:
        case Operation(Op.OR, operands):
            return all(_fails_on_an_interval(each, field) for each in operands)
        case Operation(Op.AND, operands):
            first, *others = (each for each in operands if field in fields(each))
            return not others and _fails_on_an_interval(first, field)
        case Operation(Op.LT | Op.LE, (smaller, larger)):
            return _bends(Operation(Op.SUB, (larger, smaller)), field) <= {1}
        case Operation(Op.NE, operands):
            return not _bends(Operation(Op.SUB, operands), field)
    return False


def _responses(expr: Expr, field: Field) -> frozenset[int]:
    """The ways in which `expr` may move when `field` grows: up (+1), down (-1), both or neither.

    Truth values count as 0 and 1, so AND and OR are monotone in their operands, as a sum is."""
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


def _bends(expr: Expr, field: Field) -> frozenset[int]:
    """The ways in which the graph of a number may bend: up if it is convex (+1), down (-1), both or
    neither."""
    if not isinstance(expr, Operation) or field not in fields(expr):
        return frozenset()
    match expr:
        case Operation(Op.ADD, (one, other)):
            return _bends(one, field) | _bends(other, field)
        case Operation(Op.SUB, (one, other)):
            return _bends(one, field) | {-way for way in _bends(other, field)}
        case Operation(Op.MUL, (Constant(factor), other) | (other, Constant(factor))):
            return frozenset(way if factor >= 0 else -way for way in _bends(other, field))
        case Operation(Op.MUL, (one, other)) if field not in fields(one) or field not in fields(other):
            return _BOTH if _bends(one, field) | _bends(other, field) else frozenset()
        case Operation(Op.ABS, (inner,)) if not _bends(inner, field):
            return frozenset({1})
    return _BOTH
