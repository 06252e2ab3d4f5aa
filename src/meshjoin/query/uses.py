"""Proves how little of each measured column a join needs, so that a digest can stand for a source's readings.

    the column is read by                                            it is enough to have
    nothing but its own side's predicate                             nothing
    a flag's predicate that holds at an end if it holds in between   that end, or both
    a sum that is linear in it                                       its sum, and the count
    a min or max that is reached at an end                           that end, or both
    an uncounted min or max, and a predicate that favours its end    that end
    anything else                                                    each distinct value

An end says nothing of the other columns of its reading. So of one side's columns that an expression reads,
only one can be reduced to its ends. The proofs follow the shape of the expression, and give up where in
doubt.
"""

from collections.abc import Collection

from meshjoin.digest import EXACT, GREATEST, LEAST, SUM
from meshjoin.query.algebra import fields, timeless
from meshjoin.query.code import Op
from meshjoin.query.logical import Block, Extremes, Fold, Term, Totals
from meshjoin.query.model import Constant, Expr, Field, Measured, Operation
from meshjoin.query.monotone import direction_of

_ENDS = {1: GREATEST, -1: LEAST, 0: LEAST | GREATEST}
_CURVED = 2  # stands for any degree above 1


def uses_of(block: Block, side: int, columns: int) -> tuple[int, ...]:
    """By column of that side's table: what a digest must have of it."""
    joint, uses = timeless(block.joint), dict.fromkeys((Measured(side, at) for at in range(columns)), 0)

    def reducible(expr: Expr) -> list[Measured]:
        return [column for column, use in uses.items() if not use & EXACT and column in fields(expr)]

    def take_ends(expr: Expr, sign: int, is_predicate: bool) -> None:
        for column in reducible(expr):
            direction = direction_of(expr, column)
            is_at_an_end = _holds_at_an_end(expr, column) if is_predicate else _bends(expr, column, sign)
            if direction or is_at_an_end:
                uses.update({other: EXACT for other in reducible(expr) if other != column})
                uses[column] |= _ENDS[sign * direction]
                return
            uses[column] = EXACT

    if not isinstance(block.result, Totals):
        take_ends(joint, 1, is_predicate=True)
        return tuple(uses.values())
    for column in reducible(joint) if isinstance(block.result, Extremes) else ():
        if ends := _ends_for_extremes(joint, block.result.terms, column):
            exprs = joint, *(term.expr for term in block.result.terms)
            uses |= {other: EXACT for expr in exprs for other in reducible(expr)} | {column: ends}
            return tuple(uses.values())
    uses |= dict.fromkeys(reducible(joint), EXACT)
    for term in block.result.terms:
        if term.fold is not Fold.SUM:
            take_ends(term.expr, 1 if term.fold is Fold.MAX else -1, is_predicate=False)
            continue
        while _degree(term.expr, summed := reducible(term.expr)) > 1:
            uses[max(summed, key=lambda column: _degree(term.expr, [column]))] = EXACT
        uses |= {column: uses[column] | SUM for column in summed}
    return tuple(uses.values())


def _ends_for_extremes(joint: Expr, terms: Collection[Term], column: Measured) -> int:
    """Those to which any match can be moved, so that it still matches and a term gets no worse. Or none."""
    direction = direction_of(joint, column)
    for term in (term for term in terms if column in fields(term.expr)):
        if direction * direction_of(term.expr, column) != (1 if term.fold is Fold.MAX else -1):
            return 0
    return _ENDS[direction] if _holds_at_an_end(joint, column) else 0


def _degree(expr: Expr, among: Collection[Field]) -> int:
    """Its degree, as a polynomial in those fields together."""
    match expr:
        case Operation(Op.ADD | Op.SUB, operands):
            return max(_degree(operand, among) for operand in operands)
        case Operation(Op.MUL, operands):
            return sum(_degree(operand, among) for operand in operands)
        case Operation():
            return _CURVED * any(field in among for field in fields(expr))
    return int(expr in among)


def _bends(expr: Expr, field: Field, sign: int) -> bool:
    """Whether it is convex (sign 1) or concave (-1) in the field, whatever the others are."""
    if _degree(expr, [field]) <= 1:
        return True
    match expr:
        case Operation(Op.ABS, (inner,)):
            return sign > 0 and _degree(inner, [field]) <= 1
        case Operation(Op.ADD, (one, other)):
            return _bends(one, field, sign) and _bends(other, field, sign)
        case Operation(Op.SUB, (one, other)):
            return _bends(one, field, sign) and _bends(other, field, -sign)
        case Operation(Op.MUL, (Constant(factor), other) | (other, Constant(factor))):
            return _bends(other, field, sign if factor >= 0 else -sign)
        case Operation(Op.MUL, (one, other)):
            return sign > 0 and one == other and _degree(one, [field]) <= 1
    return False


def _holds_at_an_end(predicate: Expr, field: Field) -> bool:
    """Of any range of the field, if it holds anywhere in that range."""
    if direction_of(predicate, field):
        return True
    match predicate:
        case Operation(Op.OR, operands):
            return all(_holds_at_an_end(operand, field) for operand in operands)
        case Operation(Op.AND, operands):
            reading = [operand for operand in operands if field in fields(operand)]
            return len(reading) == 1 and _holds_at_an_end(reading[0], field)
        case Operation(Op.LT | Op.LE, (lesser, greater)):
            return _bends(greater, field, 1) and _bends(lesser, field, -1)
        case Operation(Op.NE, operands):
            return all(_degree(operand, [field]) <= 1 for operand in operands)
    return False
