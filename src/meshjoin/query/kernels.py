"""Compiles expressions into straight-line numpy functions: exact over readings, or cautious over boxes.

These run hundreds of thousands of times on small arrays, where the cost is the number of numpy calls.
So each distinct step is written once, and of an interval only the end that is needed is worked out.

Why the cautious answer is sound: an expression holds no NOT, so it can only gain from a comparison
being true. Calling a comparison true whenever its operands' intervals allow it can therefore turn a
false into a true, and never the other way.
"""

from collections.abc import Callable
from functools import reduce
from typing import Any

import numpy as np

from meshjoin.query.algebra import fields
from meshjoin.query.boxes import Boxes, Readings
from meshjoin.query.code import Op
from meshjoin.query.model import Constant, Expr, Measured, Operation, Static, Time
from meshjoin.query.statics import Statics

Rows = np.ndarray | slice

# (left, its rows, right, its rows) -> a value for each pair of rows. A constant comes back as a scalar.
ExactKernel = Callable[[Readings, Rows, Readings, Rows], Any]
# (left, its rows, their indexes, right, its rows, their indexes, first ts, last ts) -> a mask
BoxKernel = Callable[[Boxes, Rows, Rows, Boxes, Rows, Rows, int, int], np.ndarray]

_SYMBOLS = {
    Op.ADD: "+",
    Op.SUB: "-",
    Op.MUL: "*",
    Op.LT: "<",
    Op.LE: "<=",
    Op.EQ: "==",
    Op.NE: "!=",
    Op.AND: "&",
    Op.OR: "|",
}
_LO, _HI = 0, 1


def exact_kernel(expr: Expr, statics: Statics) -> ExactKernel:
    writer = _ExactWriter(statics)
    return writer.function("side0, rows0, side1, rows1", writer.value(expr))


def box_kernel(expr: Expr, statics: Statics, sides: tuple[int, ...]) -> BoxKernel:
    """True where the boxes of `sides` are not empty, and `expr` may hold for some values within them."""
    writer = _BoxWriter(statics)
    occupied = [writer.occupied(side) for side in sides]
    result = writer.chain("&", [*occupied, writer.may_hold(expr)])
    return writer.function("side0, rows0, indexes0, side1, rows1, indexes1, ts0, ts1", result)


class _ExactWriter:
    """Each method writes the steps that it needs, and returns the name or literal of its result."""

    def __init__(self, statics: Statics) -> None:
        self._statics = statics
        self._steps: dict[str, str] = {}
        self._globals: dict[str, Any] = {"minimum": np.minimum, "maximum": np.maximum}

    def function(self, parameters: str, result: str) -> Any:
        body = "".join(f"    {name} = {source}\n" for source, name in self._steps.items())
        exec(f"def kernel({parameters}):\n{body}    return {result}", self._globals)
        return self._globals["kernel"]

    def step(self, source: str) -> str:
        return self._steps.setdefault(source, f"v{len(self._steps)}")

    def chain(self, symbol: str, names: list[str]) -> str:
        if symbol == "&":
            names = [name for name in names if name != "True"] or ["True"]
        return reduce(lambda a, b: self.step(f"{a} {symbol} {b}"), names)

    def indexes(self, side: int) -> str:
        return self.step(f"side{side}.indexes[rows{side}]")

    def value(self, expr: Expr) -> str:
        match expr:
            case Constant(value):
                return f"({value})"
            case Time(side):
                return self.step(f"side{side}.ts[rows{side}]")
            case Measured(side, index):
                return self.step(f"side{side}.values[:, {index}][rows{side}]")
            case Static(side, name):
                column = f"static{name.encode().hex()}"
                self._globals[column] = self._statics.array(name)
                return self.step(f"{column}[{self.indexes(side)}]")
            case Operation(Op.TRUE | Op.FALSE):
                return str(expr.op is Op.TRUE)
            case Operation(Op.ABS, (operand,)):
                return self.step(f"abs({self.value(operand)})")
        return self.chain(_SYMBOLS[expr.op], [self.value(operand) for operand in expr.operands])


class _BoxWriter(_ExactWriter):
    """Whatever is made only of constants and static columns is still exact."""

    def __init__(self, statics: Statics) -> None:
        super().__init__(statics)
        self._bounds: dict[tuple[Expr, int], str] = {}

    def indexes(self, side: int) -> str:
        return f"indexes{side}"

    def occupied(self, side: int) -> str:
        return self._may_order("<=", Measured(side, 0), Measured(side, 0))

    def may_hold(self, expr: Expr) -> str:
        match expr:
            case _ if _is_known(expr):
                return self.value(expr)
            case Operation(Op.AND | Op.OR as op, operands):
                return self.chain(_SYMBOLS[op], [self.may_hold(operand) for operand in operands])
            case Operation(Op.LT | Op.LE as op, (a, b)):
                return self._may_order(_SYMBOLS[op], a, b)
            case Operation(Op.EQ, (a, b)):
                return self.chain("&", [self._may_order("<=", a, b), self._may_order("<=", b, a)])
            case Operation(Op.NE, (a, b)):
                return self.chain("|", [self._may_order("<", a, b), self._may_order("<", b, a)])
        raise TypeError(f"not a condition: {expr}")

    def _may_order(self, symbol: str, a: Expr, b: Expr) -> str:
        return self.step(f"{self._bound(a, _LO)} {symbol} {self._bound(b, _HI)}")

    def _bound(self, expr: Expr, end: int) -> str:
        if (expr, end) not in self._bounds:  # or nested products would take exponential time to write
            self._bounds[expr, end] = self._write_bound(expr, end)
        return self._bounds[expr, end]

    def _write_bound(self, expr: Expr, end: int) -> str:
        match expr:
            case _ if _is_known(expr):
                return self.value(expr)
            case Time():
                return f"ts{end}"
            case Measured(side, index):
                return self.step(f"side{side}[{end}][:, {index}][rows{side}]")
            case Operation(Op.ADD, (a, b)):
                return self.step(f"{self._bound(a, end)} + {self._bound(b, end)}")
            case Operation(Op.SUB, (a, b)):
                return self.step(f"{self._bound(a, end)} - {self._bound(b, 1 - end)}")
            case Operation(Op.ABS, (a,)) if end == _HI:
                return self.step(f"maximum(-{self._bound(a, _LO)}, {self._bound(a, _HI)})")
            case Operation(Op.ABS, (a,)):
                return self.step(f"maximum(maximum({self._bound(a, _LO)}, -{self._bound(a, _HI)}), 0)")
            case Operation(Op.MUL, (Constant(factor), a) | (a, Constant(factor))):
                return self.step(f"{factor} * {self._bound(a, end if factor >= 0 else 1 - end)}")
            case Operation(Op.MUL, (a, b)) if a == b:
                return self.chain("*", [self._bound(Operation(Op.ABS, (a,)), end)] * 2)
            case Operation(Op.MUL, (a, b)):
                corners = [[self._bound(a, p), self._bound(b, q)] for p in (_LO, _HI) for q in (_LO, _HI)]
                products = dict.fromkeys(self.chain("*", corner) for corner in corners)
                extreme = "maximum" if end == _HI else "minimum"
                return reduce(lambda p, q: self.step(f"{extreme}({p}, {q})"), products)
        raise TypeError(f"not a number: {expr}")


def _is_known(expr: Expr) -> bool:
    return all(isinstance(field, Static) for field in fields(expr))
