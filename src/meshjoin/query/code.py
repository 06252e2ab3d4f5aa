"""Predicates and integer expressions as bytes: the form in which they cross the air and run on a node.

Code is a postfix program for a stack machine with no jumps. Each instruction is one base-128 varint,
whose low two bits are a `Tag` and whose other bits are its operand, so `mm > 8` takes four bytes.
A row is a flat tuple, `(ts, *static values, *measured values)`.

A program is checked once (operands, types, depth) and turned into one Python function. The function's
text is made of nothing but this module's templates and integers, so no bytes can make it do anything
other than arithmetic on its two rows.
"""

from collections.abc import Callable, Iterator
from enum import IntEnum
from functools import lru_cache
from typing import Any, NamedTuple

Row = tuple[int, ...]

TAG_BITS = 2
MAX_DEPTH = 64  # of the stack, and of the nesting of operations
_MAX_INSTRUCTION_BITS = 70  # ten bytes hold a tag and any 64-bit constant


class Tag(IntEnum):
    LEFT = 0  # push a field of the left row
    RIGHT = 1  # push a field of the right row
    CONSTANT = 2  # push a zigzag-coded integer
    OPERATOR = 3  # apply an `Op`


class Op(IntEnum):
    """There is no NOT, > or >=: the comparisons below can stand for them all."""

    ADD = 0
    SUB = 1
    MUL = 2
    ABS = 3
    LT = 4
    LE = 5
    EQ = 6
    NE = 7
    AND = 8
    OR = 9
    TRUE = 10
    FALSE = 11


class _Rule(NamedTuple):
    template: str
    takes: tuple[type, ...]
    gives: type


_RULES = {
    Op.ADD: _Rule("{} + {}", (int, int), int),
    Op.SUB: _Rule("{} - {}", (int, int), int),
    Op.MUL: _Rule("{} * {}", (int, int), int),
    Op.ABS: _Rule("abs({})", (int,), int),
    Op.LT: _Rule("{} < {}", (int, int), bool),
    Op.LE: _Rule("{} <= {}", (int, int), bool),
    Op.EQ: _Rule("{} == {}", (int, int), bool),
    Op.NE: _Rule("{} != {}", (int, int), bool),
    Op.AND: _Rule("{} and {}", (bool, bool), bool),
    Op.OR: _Rule("{} or {}", (bool, bool), bool),
    Op.TRUE: _Rule("True", (), bool),
    Op.FALSE: _Rule("False", (), bool),
}


class Predicate:
    """`holds(left, right)` runs the code. Malformed code raises ValueError here, never later."""

    __slots__ = ("code", "holds")

    def __init__(self, code: bytes) -> None:
        self.code = bytes(code)
        self.holds: Callable[[Row, Row], bool] = _translate(self.code, bool)


class Program:
    """`run(left, right)` gives the code's integer. Malformed code raises ValueError here, never later."""

    __slots__ = ("code", "run")

    def __init__(self, code: bytes) -> None:
        self.code = bytes(code)
        self.run: Callable[[Row, Row], int] = _translate(self.code, int)


def fields_read(code: bytes) -> tuple[set[int], set[int]]:
    """Of the left and the right row. Raises ValueError."""
    fields = list(_instructions(code))
    return {at for tag, at in fields if tag is Tag.LEFT}, {at for tag, at in fields if tag is Tag.RIGHT}


def row_lengths(code: bytes) -> tuple[int, int]:
    """The fewest fields that the left and the right row must have. Raises ValueError."""
    left, right = fields_read(code)
    return max(left, default=-1) + 1, max(right, default=-1) + 1


class _Entry(NamedTuple):
    """What one place on the stack will hold when the code runs."""

    source: str
    kind: type = int
    op: Op | None = None
    depth: int = 1


@lru_cache(maxsize=1024)
def _translate(code: bytes, gives: type) -> Callable[[Row, Row], Any]:
    stack: list[_Entry] = []
    for tag, operand in _instructions(code):
        if tag is Tag.OPERATOR:
            stack.append(_apply(Op(operand), stack))
        elif tag is Tag.CONSTANT:
            stack.append(_Entry(str((operand >> 1) ^ -(operand & 1))))
        else:
            stack.append(_Entry(f"{tag.name.lower()}[{operand}]"))
        if max(len(stack), stack[-1].depth) > MAX_DEPTH:
            raise ValueError("predicate code is nested too deeply")
    if [entry.kind for entry in stack] != [gives]:
        raise ValueError(f"this code must leave exactly one {gives.__name__}")
    return eval(f"lambda left, right: {stack[0].source}", {"__builtins__": {}, "abs": abs})


def _apply(op: Op, stack: list[_Entry]) -> _Entry:
    """Pops the operands of `op`, and returns its result."""
    rule = _RULES[op]
    first = max(len(stack) - len(rule.takes), 0)
    operands, stack[first:] = stack[first:], []
    if tuple(entry.kind for entry in operands) != rule.takes:
        raise ValueError(f"predicate code gives {op.name} the wrong operands")
    sources, depth = [], 1
    for entry in operands:
        chained = entry.op is op and op in (Op.AND, Op.OR)  # a long IN list is wide, not deep
        sources.append(entry.source if chained else f"({entry.source})")
        depth = max(depth, entry.depth if chained else entry.depth + 1)
    return _Entry(rule.template.format(*sources), rule.gives, op, depth)


def _instructions(code: bytes) -> Iterator[tuple[Tag, int]]:
    word = bits = 0
    for byte in code:
        word |= (byte & 0x7F) << bits
        bits += 7
        if byte < 0x80:
            yield Tag(word % (1 << TAG_BITS)), word >> TAG_BITS
            word = bits = 0
        elif bits == _MAX_INSTRUCTION_BITS:
            raise ValueError("predicate code holds an overlong instruction")
    if bits:
        raise ValueError("predicate code ends inside an instruction")
