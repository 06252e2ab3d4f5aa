"""Turns a predicate, or an integer expression, into the bytes that `query.code` runs on a node."""

from collections.abc import Iterator

from meshjoin.query.algebra import fields
from meshjoin.query.code import TAG_BITS, Tag
from meshjoin.query.model import Constant, Expr, Measured, Operation, Static, Time


def static_columns_of(*exprs: Expr) -> tuple[str, ...]:
    """The static columns that a row must carry for these expressions, in a fixed order."""
    return tuple(sorted({field.name for e in exprs for field in fields(e) if isinstance(field, Static)}))


def compile_predicate(expr: Expr, static_columns: tuple[str, ...]) -> bytes:
    """Code for a `Predicate` over rows laid out as `(ts, *static_columns, *measured values)`."""
    return compile_program(expr, static_columns)


def compile_program(expr: Expr, static_columns: tuple[str, ...]) -> bytes:
    """Code for a `Program` over the same rows. Only the type of the result sets the two apart."""
    code = bytearray()
    for tag, operand in _instructions(expr, static_columns):
        word = operand << TAG_BITS | tag
        while word >= 0x80:
            code.append(word & 0x7F | 0x80)
            word >>= 7
        code.append(word)
    return bytes(code)


def _instructions(expr: Expr, static_columns: tuple[str, ...]) -> Iterator[tuple[Tag, int]]:
    match expr:
        case Constant(value):
            yield Tag.CONSTANT, 2 * value if value >= 0 else -2 * value - 1
        case Time(side):
            yield Tag(side), 0
        case Static(side, name):
            yield Tag(side), 1 + static_columns.index(name)
        case Measured(side, index):
            yield Tag(side), 1 + len(static_columns) + index
        case Operation(op, operands):
            for position, operand in enumerate(operands):
                if position >= 2:  # a long AND or OR is folded as it goes, to keep the stack low
                    yield Tag.OPERATOR, op
                yield from _instructions(operand, static_columns)
            yield Tag.OPERATOR, op
