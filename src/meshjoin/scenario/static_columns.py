"""Gives a type to each column of nodes.csv and of the lookup tables.

A column holds integers if every cell that is not empty is one, exact decimals if every such cell is a
number, and otherwise text. An empty cell is NULL and says nothing about the type. A cell such as 007
is a code and not a number, so it makes its column text, and keeps its zeros.
"""

import re
from collections.abc import Sequence
from decimal import ROUND_HALF_UP, Decimal
from pathlib import Path

from meshjoin.deployment import STATIC_PRECISION, STATIC_SCALE, StaticValue
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.rows import warn

_INTEGER = re.compile(r"[+-]?(0|[1-9][0-9]{0,17})")
_NUMBER = re.compile(r"[+-]?((0|[1-9][0-9]*)(\.[0-9]*)?|\.[0-9]+)")
_LAST_PLACE = Decimal(1).scaleb(-STATIC_SCALE)
_LARGEST = 10 ** (STATIC_PRECISION - STATIC_SCALE) - _LAST_PLACE


def typed(cells: Sequence[str]) -> list[StaticValue]:
    """One column's values. Every decimal has STATIC_SCALE places."""
    if all(_INTEGER.fullmatch(cell) for cell in cells if cell):
        return [int(cell) if cell else None for cell in cells]
    if all(_NUMBER.fullmatch(cell) and abs(Decimal(cell)) <= _LARGEST for cell in cells if cell):
        return [Decimal(cell).quantize(_LAST_PLACE, ROUND_HALF_UP) if cell else None for cell in cells]
    return [cell or None for cell in cells]


def first_rounded(cells: Sequence[str], values: Sequence[StaticValue]) -> int | None:
    """The index of the first cell that had more decimal places than its value could keep."""
    pairs = enumerate(zip(cells, values, strict=True))
    return next(
        (i for i, (cell, value) in pairs if isinstance(value, Decimal) and value != Decimal(cell)), None
    )


def merged_codes(cells: Sequence[str]) -> str | None:
    """Says which two cells would become one number, if they may be codes, as 1.1 and 1.10 may."""
    spelt: dict[Decimal, str] = {}
    for cell, value in zip(cells, typed(cells), strict=True):
        if isinstance(value, Decimal) and value % 1:
            other = spelt.setdefault(Decimal(cell), cell)
            if other.partition(".")[2] != cell.partition(".")[2]:
                return f"{other} and {cell}"
    return None


def typed_column(path: Path, name: str, cells: Sequence[str], may_round: bool = True) -> list[StaticValue]:
    """As `typed`, with a warning if a value is rounded or merged with another, or else an error."""
    values = typed(cells)
    if merged := merged_codes(cells):
        problem = f"{name} has both {merged}, which are one number"
        if not may_round:
            advice = "Write them alike, or if they are codes, add a row in which that column has a word"
            raise ScenarioError.at(path, None, f"{problem}. {advice}")
        warn(path, None, problem)
    if (index := first_rounded(cells, values)) is not None:
        if not may_round:
            problem = f"{name} is {cells[index]}, but a column holds {STATIC_SCALE} decimal places"
            raise ScenarioError.at(path, None, f"{problem}. Round it, or give it in a smaller unit")
        warn(
            path,
            None,
            f"{name} is rounded to {STATIC_SCALE} decimal places, so {cells[index]} is {values[index]}",
        )
    return values
