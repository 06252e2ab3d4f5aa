"""An expression once it is understood: names resolved, types checked, and nothing left but integers.

Decimals are scaled to whole numbers and text is replaced by order-preserving codes, so an expression
means the same on a node, in numpy and in SQL. Side 0 is the FROM table and side 1 the JOIN table.
"""

from dataclasses import dataclass, field
from difflib import get_close_matches
from string import ascii_lowercase, ascii_uppercase
from typing import Self

from meshjoin.query.code import Op

TS_LIMIT_MS = 2**40  # 34 years: all times are taken to lie below this
_ASCII_LOWER = str.maketrans(ascii_uppercase, ascii_lowercase)


@dataclass(frozen=True)
class Constant:
    value: int


@dataclass(frozen=True)
class Time:
    """The `ts` of a reading."""

    side: int


@dataclass(frozen=True)
class Static:
    """A column of nodes.csv, or a `Derived` one."""

    side: int
    name: str


@dataclass(frozen=True)
class Measured:
    """A column of the side's own table, by position."""

    side: int
    index: int


@dataclass(frozen=True)
class Operation:
    """AND and OR take two or more operands. Build these with `query.algebra`, which simplifies."""

    op: Op
    operands: tuple["Expr", ...] = ()
    is_step: bool = field(default=False, compare=False, repr=False)
    """It is the `|d| - |d - 1|` of a weight, whose 1 does not grow with the scale of d as a text's would."""


Field = Time | Static | Measured
Expr = Constant | Field | Operation

TRUE = Operation(Op.TRUE)
FALSE = Operation(Op.FALSE)


@dataclass(frozen=True)
class Derived:
    """A static column that the base works out once, by index.

    Its name is a digest of its values, so one name means the same in every query and in every process.
    """

    name: str
    values: tuple[int, ...] = field(compare=False, repr=False)


class QueryError(Exception):
    """What is wrong with a statement, and where. Lines and columns count from 1 within the statement."""

    def __init__(self, problem: str, line: int, column: int) -> None:
        super().__init__(problem, line, column)
        self.problem, self.line, self.column = problem, line, column

    def __str__(self) -> str:
        return f"line {self.line}, column {self.column}: {self.problem}"

    @classmethod
    def at(cls, sql: str, offset: int, problem: str) -> Self:
        printable = "".join(c if c.isprintable() else ascii(c)[1:-1] for c in problem)
        return cls(printable, sql.count("\n", 0, offset) + 1, offset - sql.rfind("\n", 0, offset))


def fold_case(name: str) -> str:
    """Lowers a name as DuckDB does to compare it: only A to Z. To Python, the Kelvin sign is a capital k."""
    return name.translate(_ASCII_LOWER)


def suggestion(wrong: str, choices: list[str]) -> str:
    """The end of a sentence that complains of `wrong`: the nearest choice, or else all of them."""
    by_folded = {choice.lower(): choice for choice in choices}
    if near := get_close_matches(wrong.lower(), by_folded, n=1):
        return f"; did you mean {by_folded[near[0]]}?"
    return f"; the choices are {', '.join(choices)}"
