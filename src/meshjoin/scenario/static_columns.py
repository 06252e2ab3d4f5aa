"""Gives a type to each column of nodes.csv and of the lookup tables, and reads its cells as that type.

A column whose type is not known holds integers if every cell that is not empty is one, exact decimals if
every such cell is a number, and otherwise text. An empty cell is NULL and says nothing about the type. A cell
such as 007 is a code and not a number, so it makes its column text, and keeps its zeros.

No value is ever changed to fit: a cell that would be rounded, or merged with another, is refused. So a lookup
table's column is *precise* if it needs more places than a decimal has.
"""

import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from decimal import ROUND_HALF_UP, Decimal

from meshjoin.deployment import (
    PRECISE_SCALE,
    STATIC_PRECISION,
    STATIC_SCALE,
    ColumnType,
    StaticValue,
    type_of,
)
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.rows import Row

_INTEGER = re.compile(r"[+-]?(0|[1-9][0-9]{0,17})")
_NUMBER = re.compile(r"[+-]?((0|[1-9][0-9]*)(\.[0-9]*)?|\.[0-9]+)")
_WITH_COMMA = re.compile(r"[+-]?(0|[1-9][0-9]*),[0-9]+")
_GROUPED = re.compile(r"[+-]?[1-9][0-9]{0,2}([,'\u00a0\u202f\u2019][0-9]{3})+([.,][0-9]+)?")
_POINT_OR_THOUSANDS = re.compile(r"[+-]?[1-9][0-9]{0,2}(\.[0-9]{3})+")
_OTHER_SPELLINGS = (
    _WITH_COMMA,
    _GROUPED,
    re.compile(r"[+-]?[1-9][0-9]{0,2}([. ][0-9]{3})+,[0-9]+"),  # 1.250,5
    re.compile(r"[+-]?[0-9]([.,][0-9]+)?[eE][+-][0-9]+"),  # as a spreadsheet shortens a number
    re.compile(r"[\u2212\u2013][0-9][0-9.,]*|[0-9][0-9.,]*-|\([0-9][0-9.,]*\)"),  # below zero
    re.compile(r"[+\-\uff0d]?[\uff10-\uff19][\uff10-\uff19.\uff0e]*"),  # in wide digits
)
_LAST_PLACE = Decimal(1).scaleb(-STATIC_SCALE)
_LARGEST = 10 ** (STATIC_PRECISION - STATIC_SCALE) - _LAST_PLACE

Advice = Callable[[str, ColumnType], str]
"""What to do so that this column has this type. A scenario and a running mesh are told in different ways."""


@dataclass(frozen=True)
class Cells:
    """One column, as it is written."""

    name: str
    texts: Sequence[str]
    error: Callable[[int, str], ScenarioError]  # about the row with this index
    has_decimal_comma: bool = False  # may have, as in a file whose cells are parted by semicolons


def typed(cells: Sequence[str]) -> list[StaticValue]:
    """One column's values. Every decimal has STATIC_SCALE places."""
    if all(_INTEGER.fullmatch(cell) for cell in cells if cell):
        return [int(cell) if cell else None for cell in cells]
    if all(_is_decimal(cell) for cell in cells if cell):
        return [_decimal(cell) if cell else None for cell in cells]
    return [cell or None for cell in cells]


def reads_as_text(cells: Sequence[str]) -> bool:
    """Whether the column would be text without being declared so."""
    return type_of(typed(cells)) == "text" and not _spelt_otherwise(cells)


def first_rounded(cells: Sequence[str], values: Sequence[StaticValue]) -> int | None:
    """The index of the first cell that had more decimal places than its value could keep."""
    pairs = enumerate(zip(cells, values, strict=True))
    return next(
        (i for i, (cell, value) in pairs if isinstance(value, Decimal) and value != Decimal(cell)), None
    )


def text_columns_advice(table: str | None = None) -> Advice:
    prefix = f"{table}." if table else ""
    return lambda name, _: f'add "{prefix}{name}" to text_columns in scenario.toml'


def cells_of(name: str, rows: Sequence[Row]) -> Cells:
    texts = [row.cells[name] for row in rows]
    has_decimal_comma = bool(rows) and rows[0].delimiter == ";"
    return Cells(name, texts, lambda index, problem: rows[index].error(problem), has_decimal_comma)


def merged_codes(cells: Sequence[str]) -> str | None:
    """Says which two cells would become one number, if they may be codes, as 1.1 and 1.10 may."""
    merged = _first_merged(cells)
    return merged and " and ".join(cells[index] for index in merged)


def typed_column(
    cells: Cells,
    advice: Advice,
    kept: ColumnType | None = None,
    declared: ColumnType | None = None,
    may_be_precise: bool = False,
) -> list[StaticValue]:
    """The cells' values, in the type that is `declared`, or else `kept` so far, or else shown by the cells.

    Raises ScenarioError."""
    name, kind = cells.name, declared or kept
    if kind == "text":
        return [text or None for text in cells.texts]
    texts = _with_points(cells, advice, bool(declared))
    values = _as_type(cells, texts, kind, advice) if kind else typed(texts)
    if type_of(values) == "text":
        return [text or None for text in cells.texts]
    scale, index = STATIC_SCALE, first_rounded(texts, values)
    if kind == "decimal" and index is not None:
        problem = f"{name} is {cells.texts[index]}, but that column holds {scale} decimal places"
        raise cells.error(index, f"{problem}. For {PRECISE_SCALE}, {advice(name, 'precise')}")
    if kind == "precise" or (may_be_precise and index is not None):
        values = [_decimal(text, PRECISE_SCALE) if text else None for text in texts]
        scale, index = PRECISE_SCALE, first_rounded(texts, values)
    if index is not None:
        problem = f"{name} is {cells.texts[index]}, but a column holds {scale} decimal places"
        ways = f"Round it to {values[index]:f}, or give it in a smaller unit"
        raise cells.error(index, f"{problem}. {ways}. To keep it as text, {advice(name, 'text')}")
    if not declared and (merged := _first_merged(texts)):
        problem = f"{name} has both {' and '.join(cells.texts[at] for at in merged)}, which are one number"
        ways = f"Write them alike, or if they are codes, {advice(name, 'text')}"
        raise cells.error(merged[1], f"{problem}. {ways}")
    return values


def _as_type(cells: Cells, texts: Sequence[str], kind: ColumnType, advice: Advice) -> list[StaticValue]:
    values: list[StaticValue] = []
    for index, text in enumerate(texts):
        [value] = typed([text])
        if value is None or (kind == "integer" and isinstance(value, int)):
            values.append(value)
        elif kind == "integer" and isinstance(value, Decimal) and not text.partition(".")[2].strip("0"):
            values.append(int(value))  # pandas writes 4.0 in a column that has an empty cell
        elif kind in ("decimal", "precise") and _is_decimal(text):
            values.append(_decimal(text))
        else:
            needed: ColumnType = "decimal" if isinstance(value, Decimal) else "text"
            held = "integers" if kind == "integer" else "decimals"
            problem = f"{cells.name} is {cells.texts[index][:80]!r}, but that column holds {held}"
            raise cells.error(index, f"{problem}. To change its type, {advice(cells.name, needed)}")
    return values


def _with_points(cells: Cells, advice: Advice, is_declared: bool) -> Sequence[str]:
    """A column of numbers must not pass for text because of how they are written.

    A decimal comma is read as one only where nothing else can be meant: 1,250 could be two numbers. So could
    1.250, among semicolons."""
    odd, pointed = _spelt_otherwise(cells.texts), [text for text in cells.texts if "." in text]
    is_plain = all(map(_WITH_COMMA.fullmatch, odd)) and not all(map(_GROUPED.fullmatch, odd))
    if cells.has_decimal_comma and is_plain and not pointed:
        return [text.replace(",", ".") for text in cells.texts]
    if cells.has_decimal_comma and not is_declared and all(map(_POINT_OR_THOUSANDS.fullmatch, pointed)):
        is_numeric = all(_NUMBER.fullmatch(text) for text in cells.texts if text and "." not in text)
        odd = odd or (pointed if is_numeric else [])
    if not odd:
        return cells.texts
    problem = f"{cells.name} is {odd[0]!r}, which could be misread"
    ways = f"Write numbers like -1250.5, or if it is text, {advice(cells.name, 'text')}"
    raise cells.error(cells.texts.index(odd[0]), f"{problem}. {ways}")


def _spelt_otherwise(cells: Sequence[str]) -> list[str]:
    """The cells that are numbers in another spelling than ours, if all the others are numbers too."""
    odd = [cell for cell in cells if cell and not _NUMBER.fullmatch(cell)]
    return odd if all(any(way.fullmatch(cell) for way in _OTHER_SPELLINGS) for cell in odd) else []


def _first_merged(cells: Sequence[str]) -> tuple[int, int] | None:
    """The indices of two cells that are one number, with different digits after the point."""
    first: dict[Decimal, int] = {}
    for index, (cell, value) in enumerate(zip(cells, typed(cells), strict=True)):
        if isinstance(value, Decimal) and Decimal(cell) % 1:
            other = first.setdefault(Decimal(cell), index)
            if cells[other].partition(".")[2] != cell.partition(".")[2]:
                return other, index
    return None


def _is_decimal(cell: str) -> bool:
    return bool(_NUMBER.fullmatch(cell)) and abs(Decimal(cell)) <= _LARGEST


def _decimal(cell: str, scale: int = STATIC_SCALE) -> Decimal:
    return Decimal(cell).quantize(Decimal(1).scaleb(-scale), ROUND_HALF_UP)
