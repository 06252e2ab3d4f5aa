"""Reads other people's files into columns of text, keeping the line that each row came from.

A column is held as its distinct texts and a code for each row. A season has millions of cells and only
thousands of texts, so all that follows looks at each text once.
"""

import csv
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, islice
from pathlib import Path
from typing import TextIO

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from meshjoin.scenario.importer.formats import SPELLINGS, Format, format_of
from meshjoin.scenario.importer.zones import zone_in
from meshjoin.scenario.model import ScenarioError

SEPARATORS = ",;\t|"
MOST_HEAD_LINES = 10_000  # an RDB file lists each of its sites above the header
BATCH_ROWS = 500  # few enough to be freed before the garbage collector has to look at them
UNDECODED = "\ufffd"
ENCODING_ADVICE = "name its encoding, as with --encoding cp1252 or --encoding utf-16"

Rows = NDArray[np.int64]
Mask = NDArray[np.bool_]


@dataclass(frozen=True, eq=False)
class Cells:
    texts: pa.StringArray  # without the spaces around them
    codes: NDArray[np.int32]

    @classmethod
    def of(cls, cells: pa.Array | pa.ChunkedArray) -> "Cells":
        encoded = pa.chunked_array(cells if isinstance(cells, pa.ChunkedArray) else [cells])
        encoded = pc.utf8_trim_whitespace(encoded).dictionary_encode().combine_chunks()
        return cls(encoded.dictionary, encoded.indices.to_numpy())

    def __getitem__(self, row: int) -> str:
        return str(self.texts[self.codes[row]].as_py())

    def used(self, rows: Mask) -> dict[int, str]:
        """The texts of those rows, by their codes."""
        codes = np.flatnonzero(np.bincount(self.codes[rows], minlength=len(self.texts)))
        return dict(zip(codes.tolist(), self.texts.take(codes).to_pylist(), strict=True))

    def having(self, codes: Sequence[int]) -> Mask:
        is_wanted = np.zeros(len(self.texts), bool)
        is_wanted[list(codes)] = True
        return is_wanted[self.codes]


@dataclass(frozen=True, eq=False)
class Sheet:
    """One table of a file. `above` is the text above its header, and `under` the header's further lines."""

    path: Path
    format: Format
    separator: str
    above: str
    header_line: int
    headers: list[str]
    under: list[list[str]]
    columns: list[Cells]
    lines: Rows

    def error(self, row: int | None, problem: str) -> ScenarioError:
        """With no row, it is about the header."""
        return ScenarioError.at(self.path, self.header_line if row is None else int(self.lines[row]), problem)

    def place_of(self, role: str) -> int | None:
        return _place_of(role, self.headers)

    def required(self, role: str) -> int:
        if (place := self.place_of(role)) is None:
            raise self.error(None, f"the header needs one of {', '.join(SPELLINGS[role])}")
        return place

    def names(self, places: Sequence[int]) -> dict[int, str]:
        """For those of these columns that have a header: names that SQL allows."""
        headers = {place: self.headers[place] for place in places if self.headers[place]}
        if self.format.has_ports_line:
            ports = next(csv.reader(self.above.splitlines(), delimiter=self.separator))
            headers = {
                place: f"{''.join(ports[place : place + 1])} {each}" for place, each in headers.items()
            }
        names = {place: identifier(re.sub(self.format.noise, "", each)) for place, each in headers.items()}
        uses = Counter(name.lower() for name in names.values())
        names = {p: name if uses[name.lower()] == 1 else identifier(headers[p]) for p, name in names.items()}
        for name, count in Counter(name.lower() for name in names.values()).items():
            if count > 1:
                raise self.error(None, f"two columns have names that SQL cannot tell apart, {name}")
        return names


def identifier(header: str) -> str:
    """The header `Rain (mm)` becomes Rain_mm."""
    name = "_".join(re.findall(r"[A-Za-z0-9_]+", header.replace("³", "3").replace("²", "2")))
    return name if name and not name[0].isdigit() else f"_{name}"


def _place_of(role: str, headers: Sequence[str]) -> int | None:
    if role in ("time", "date"):  # as in `Date Time, GMT+01:00`
        headers = [header.replace(zone_in(header), "") for header in headers]
    names = [identifier(header).lower().strip("_") for header in headers]
    return next((names.index(spelling) for spelling in SPELLINGS[role] if spelling in names), None)


def read_sheets(path: Path, encoding: str, key: str) -> Iterator[Sheet]:
    """The header is the first line that has a column in the role `key`.

    A byte that is not text in this encoding matters only in a name or a value, and is refused there."""
    try:
        with path.open(encoding=encoding, errors="replace", newline="") as file:
            yield from _sheets(path, file, key)
    except OSError as error:
        raise ScenarioError.at(path, None, f"cannot be read: {error.strerror}") from None
    except (LookupError, UnicodeError) as error:
        if type(error) in (KeyError, IndexError):
            raise
        raise ScenarioError.at(path, None, f"cannot be read as {encoding}: {error}") from None


def _head(path: Path, file: TextIO, key: str) -> tuple[list[str], str]:
    """The lines down to the header, and its separator."""
    head = []
    for line in islice(file, MOST_HEAD_LINES):
        head.append(line)
        if "\0" in line:
            raise ScenarioError.at(path, len(head), f"holds a NUL: if it is text, {ENCODING_ADVICE}")
        if line.startswith("# ") or not re.search("(?i)time|dat|lat", line):
            continue
        splits = {
            each: next(csv.reader([line], delimiter=each, skipinitialspace=True)) for each in SEPARATORS
        }
        found = [each for each, cells in splits.items() if _is_header(cells, key)]
        if found:
            return head, max(found, key=lambda each: len(splits[each]))
    problem = f"no line is a header with one of {', '.join(SPELLINGS[key])}"
    raise ScenarioError.at(path, 1, f"{problem}, among cells parted by commas, semicolons, tabs or bars")


def _is_header(cells: Sequence[str], key: str) -> bool:
    """A title such as `Date,2026-03-01` is not."""
    words = [cell for cell in cells if re.search(r"[^\W\d]", cell) and not re.match(r"\s*\d+[-/.:]\d", cell)]
    return len(words) > 1 and _place_of(key, cells) is not None


def _sheets(path: Path, file: TextIO, key: str) -> Iterator[Sheet]:
    head, separator = _head(path, file, key)
    form, above = format_of("".join(head)), "".join(head[:-1])
    reader = csv.reader(
        chain(head[-1:], file),
        delimiter=separator,
        strict=True,
        skipinitialspace=True,
        quoting=csv.QUOTE_NONE if form.has_comments else csv.QUOTE_MINIMAL,
    )
    offset = before = len(head) - 1  # `before` is the last line that has been read
    try:
        header: list[str] | None = next(reader)
        while header:
            header_line, width, first = reader.line_num + offset, len(header), header[0]
            headers, under = [each.strip() for each in header], list(islice(reader, form.lines_under_header))
            batches, batch, lines, before = [], [], [], reader.line_num + offset
            written, header = header, None
            for record in reader:
                line, before = before + 1, reader.line_num + offset
                if len(record) != width or record[0] == first or line != before:  # all else is a plain row
                    if not any(map(str.strip, record)) or (form.has_comments and record[0].startswith("#")):
                        continue
                    if record == written or (form.has_comments and record[0] == first):
                        header = record
                        break
                    record = _fitted(path, range(line, before + 1), record, width, separator)
                batch.append(record)
                lines.append(line)
                if len(batch) == BATCH_ROWS:
                    batches.append(pa.array(batch, pa.list_(pa.string())).flatten())
                    batch = []
            cells = pa.concat_arrays([*batches, pa.array(batch, pa.list_(pa.string())).flatten()])
            columns = [Cells.of(cells.take(np.arange(place, len(cells), width))) for place in range(width)]
            rows = np.array(lines, np.int64)
            yield _checked(Sheet(path, form, separator, above, header_line, headers, under, columns, rows))
    except csv.Error as error:
        raise ScenarioError.at(
            path, before + 1, f"a quote is not closed where its cell ends ({error})"
        ) from None


def _fitted(path: Path, lines: range, record: list[str], width: int, separator: str) -> list[str]:
    """Two stray quotes, such as ditto marks, make a well-formed cell of all the rows between them."""
    broken = [cell.splitlines() for cell in record if "\n" in cell or "\r" in cell]
    if any(not parts[0] or separator in "".join(parts) for parts in broken):
        raise ScenarioError.at(
            path, lines[0], f"a quote that opens here swallows the rows up to line {lines[-1]}"
        )
    if any(map(str.strip, record[width:])):
        hint = "; a number with a decimal comma needs quotes here" * (separator == ",")
        raise ScenarioError.at(path, lines[0], f"{len(record)} cells for {width} columns{hint}")
    return record[:width] + [""] * (width - len(record))


def filled_rows(sheet: Sheet) -> Mask:
    """A spreadsheet leaves lines of nothing but separators."""
    filled = [pc.not_equal(each.texts, "").to_numpy(False)[each.codes] for each in sheet.columns]
    return np.logical_or.reduce(filled)


def _checked(sheet: Sheet) -> Sheet:
    for place, (header, cells) in enumerate(zip(sheet.headers, sheet.columns, strict=True)):
        if not header and len(
            rows := np.flatnonzero(pc.not_equal(cells.texts, "").to_numpy(False)[cells.codes])
        ):
            hint = "" if place else " (pandas leaves its index out if given index=False)"
            raise sheet.error(rows[0], f"{cells[rows[0]][:80]!r} stands in a column that has no name{hint}")
    return sheet
