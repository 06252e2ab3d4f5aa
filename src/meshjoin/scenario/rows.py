"""Text files read so that every complaint names its file and line."""

import csv
import io
import json
import logging
import math
import re
from collections.abc import Container, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from meshjoin.scenario.model import LARGEST_SETTING, ScenarioError

csv.field_size_limit(2**31 - 1)  # one cell may hold a polygon of many thousand corners
TOO_LARGE = "is nested too deeply, or has too long a number"
DELIMITERS = ",;\t"


def warn(path: Path, line: int | None, problem: str) -> None:
    """For what is probably a mistake, but stops nothing. It goes to standard error."""
    logging.getLogger(__name__).warning("%s", ScenarioError.at(path, line, f"warning: {problem}"))


def read_text(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")  # spreadsheets write a byte order mark
    except OSError as error:
        raise ScenarioError.at(path, None, f"cannot be read: {error.strerror}") from None
    except UnicodeDecodeError as error:
        line = error.object.count(b"\n", 0, error.start) + 1
        raise ScenarioError.at(path, line, "is not UTF-8 text") from None


def read_json(path: Path) -> Any:
    try:
        return json.loads(read_text(path))
    except json.JSONDecodeError as error:
        raise ScenarioError.at(path, error.lineno, error.msg) from None
    except (RecursionError, ValueError):
        raise ScenarioError.at(path, None, TOO_LARGE) from None


@dataclass(frozen=True)
class Row:
    """One line of a CSV file. A cell that is absent reads as empty."""

    path: Path
    line: int
    cells: Mapping[str, str]
    delimiter: str = ","

    def error(self, problem: str) -> ScenarioError:
        return ScenarioError.at(self.path, self.line, problem)

    def number(self, column: str, least: float = -math.inf, most: float = math.inf) -> float:
        text = self.cells[column]
        try:
            value = float(text)
        except ValueError:
            value = math.nan
        if not math.isfinite(value):
            raise self.error(f"{column} must be a number, not {text!r}")
        if not least <= value <= most:
            raise self.error(f"{column} must be between {least:g} and {most:g}, not {text}")
        return value

    def integer(self, column: str, least: float = -math.inf, most: float = math.inf) -> int:
        value = self.number(column, least, most)
        if not value.is_integer():
            raise self.error(f"{column} must be a whole number, not {self.cells[column]}")
        return int(value)

    def time_ms(self, column: str) -> int | None:
        """A cell in seconds from the start, or None if it is empty."""
        return round(self.number(column, 0, LARGEST_SETTING) * 1000) if self.cells[column] else None

    def nodes(self, column: str, known: Container[int] | None) -> tuple[int, ...]:
        words = self.cells[column].split()
        if not words:
            raise self.error(f"{column} names no node")
        for word in words:
            if not re.fullmatch("[0-9]{1,9}", word) or (known is not None and int(word) not in known):
                raise self.error(f"{column} names {word}, which is not a node in nodes.csv")
        return tuple(dict.fromkeys(int(word) for word in words))


def read_header(path: Path) -> list[str]:
    return next((cells for _, cells in _records(path, *_lines(path))), [])


def read_rows(path: Path, required: Sequence[str]) -> Iterator[Row]:
    lines, delimiter = _lines(path)
    records = _records(path, lines, delimiter)
    header = next((cells for _, cells in records), [])
    filled = [(line, cells) for line, cells in records if any(cells)]
    if filled and sum(map(bool, header)) <= 1 and _is_like_a_header(filled[0][1]):
        problem = f"this is a title or is empty, and line {filled[0][0]} looks like the header"
        raise ScenarioError.at(path, 1, f"{problem}. Delete the lines above that")
    if lacking := [name for name in required if name not in header]:
        raise ScenarioError.at(path, 1, f"the header lacks {', '.join(lacking)}")
    names = list(filter(None, header))  # a spreadsheet may end each line with commas
    if len(set(names)) < len(names):
        raise ScenarioError.at(path, 1, "the header names a column twice")
    for line, cells in filled:
        if any(cells[len(header) :]):
            raise ScenarioError.at(path, line, f"{len(cells)} cells for {len(header)} columns")
        cells += [""] * (len(header) - len(cells))
        placed = list(zip(header, cells, strict=False))
        if stray := next((cell for name, cell in placed if cell and not name), ""):
            hint = "" if header[0] else " (pandas leaves its index out if given index=False)"
            raise ScenarioError.at(path, line, f"{stray[:80]!r} stands in a column that has no name{hint}")
        yield Row(path, line, {name: cell for name, cell in placed if name}, delimiter)


def _is_like_a_header(cells: Sequence[str]) -> bool:
    named = list(filter(None, cells))
    return len(named) > 1 and all(re.match(r"[^\W\d]", cell) for cell in named)


def _lines(path: Path) -> tuple[list[str], str]:
    """The file's lines, and their delimiter: whichever the header has most of, outside quotes.

    Where the decimal mark is a comma, spreadsheets write semicolons, and leave a comma in a name unquoted."""
    lines = io.StringIO(read_text(path)).readlines()
    if damaged := [number for number, line in enumerate(lines, start=1) if "\0" in line]:
        raise ScenarioError.at(path, damaged[0], "holds a NUL, so it is damaged or is not UTF-8 text")
    header = re.sub('"[^"]*"', "", lines[0]) if lines else ""
    return lines, max(DELIMITERS, key=header.rstrip().count)


def _records(path: Path, lines: Sequence[str], delimiter: str) -> Iterator[tuple[int, list[str]]]:
    """Each with the line that it starts on. A stray quote must not swallow the lines after it.

    Two of them, such as ditto marks, make a well-formed cell. So a cell may hold a line break only if its
    lines could not as well be rows, which may be short, and its row is no wider than the header."""
    reader, before, width = csv.reader(lines, strict=True, delimiter=delimiter), 0, 0
    try:
        for record in reader:
            width = width or len(record)
            is_spliced = reader.line_num > before + 1 and len(record) > width
            if is_spliced or any(
                _holds_rows(cell, at, len(record), delimiter) for at, cell in enumerate(record)
            ):
                problem = f"a quote that opens here swallows the rows up to line {reader.line_num}"
                raise ScenarioError.at(path, before + 1, problem)
            yield before + 1, [cell.strip() for cell in record]
            before = reader.line_num
    except csv.Error as error:
        raise ScenarioError.at(
            path, before + 1, f"a quote is not closed where its cell ends ({error})"
        ) from None


def _holds_rows(cell: str, position: int, width: int, delimiter: str) -> bool:
    """Whether its opening quote stands alone, or one of its lines has the commas to reach its column."""
    first, *later = cell.split("\n")
    if not later:
        return False
    if position == 0:
        return not first or width == 1 or delimiter in cell
    return not first or any(line.count(delimiter) >= position for line in later)
