"""Reads other people's files into columns of text, keeping the line that each row came from.

A column is held as its distinct texts and a code for each row. A season has millions of cells and only
thousands of texts, so all that follows looks at each text once.
"""

import csv
import re
from array import array
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import chain, islice, pairwise, takewhile
from pathlib import Path
from typing import Any, TextIO

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from meshjoin.scenario.importer.description import Description, Role
from meshjoin.scenario.importer.formats import (
    DATE_PARTS,
    PLAIN,
    SPELLINGS,
    UNIT,
    WITH_UNITS,
    Format,
    format_of,
)
from meshjoin.scenario.importer.sources import Sources, identifier
from meshjoin.scenario.importer.zones import BRACKETS, without_the_understood
from meshjoin.scenario.model import ScenarioError

SEPARATORS = ",;\t|"
MOST_HEAD_LINES = 10_000  # an RDB file lists each of its sites above the header
BATCH_ROWS = 500  # few enough to be freed before the garbage collector has to look at them
CHUNK_BATCHES = 2_000
UNDECODED = "\ufffd"
ENCODING_ADVICE = "name its encoding, as with --encoding cp1252 or --encoding utf-16"
DATE = r"^\s*(?:\d+[-/. ]\w+[-/. ]\d|(?:19|20)\d\d[01]\d[0-3]\d|[A-Za-z]{3,9} \d\d?,? \d{4})"
_DATE = re.compile(r"\s*\d+[-/.]\w+[-/.]\d")
_LAST_IS_A_NUMBER = re.compile(r'[,;\t|][ "]*-?[\d.,]+[ "]*$')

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

    def is_filled(self) -> Mask:
        return self._of_rows(pc.not_equal(self.texts, "").to_numpy(False))

    def matching(self, pattern: str) -> Mask:
        return self._of_rows(pc.match_substring_regex(self.texts, pattern).to_numpy(False))

    def _of_rows(self, of_texts: Mask) -> Mask:
        is_mixed = of_texts.any() and not of_texts.all()
        return of_texts[self.codes] if is_mixed else np.full(len(self.codes), of_texts.any())

    def used(self, rows: Mask) -> dict[int, str]:
        """The texts of those rows, by their codes."""
        codes = np.flatnonzero(np.bincount(self.codes[rows], minlength=len(self.texts)))
        return dict(zip(codes.tolist(), self.texts.take(codes).to_pylist(), strict=True))

    def having(self, codes: Sequence[int]) -> Mask:
        is_wanted = np.zeros(len(self.texts), bool)
        is_wanted[list(codes)] = True
        return self._of_rows(is_wanted)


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
    downloads: Rows  # for each row, how often the header has come again above it

    def error(self, row: int | None, problem: str) -> ScenarioError:
        """With no row, it is about the header."""
        return ScenarioError.at(self.path, self.header_line if row is None else int(self.lines[row]), problem)

    @cached_property
    def filled(self) -> Mask:
        """A spreadsheet leaves lines of nothing but separators."""
        return np.logical_or.reduce([cells.is_filled() for cells in self.columns])

    @cached_property
    def labels(self) -> list[str]:
        """The headers, each with its port. A serial number stays only where it tells two apart."""
        ports = self.titles[0] if self.format.has_ports_line and self.titles else []
        full = [
            f"{''.join(ports[p : p + 1]) * bool(p and h)} {h}".strip() for p, h in enumerate(self.headers)
        ]
        uses = Counter(identifier(self.bare(each)).lower() for each in full)
        return [self.bare(each) if uses[identifier(self.bare(each)).lower()] == 1 else each for each in full]

    @cached_property
    def titles(self) -> list[list[str]]:
        return _records(self.above.splitlines(), self.separator)

    def bare(self, header: str) -> str:
        """The header, without what differs from one logger to the next."""
        return re.sub(r" *\([ ,]*\)", "", re.sub(self.format.noise, "", header))

    def unit(self, position: int) -> str:
        return (
            "".join(self.under[0][position : position + 1]).strip("()[] ")
            if self.format.has_units_line
            else ""
        )

    def places(self, description: Description, *roles: Role) -> list[int]:
        return [
            position for position, label in enumerate(self.labels) if description.columns.get(label) in roles
        ]

    def cells(self, description: Description, role: Role) -> Cells | None:
        return next((self.columns[position] for position in self.places(description, role)), None)

    def names(self, positions: Iterable[int]) -> dict[int, str]:
        """Names that SQL allows, for those of these columns that have a header."""
        names = {
            position: identifier(self.bare(self.labels[position]))
            for position in positions
            if self.labels[position]
        }
        uses = Counter(name.lower() for name in names.values())
        names = {
            p: name if uses[name.lower()] == 1 else identifier(self.labels[p]) for p, name in names.items()
        }
        for name, count in Counter(name.lower() for name in names.values()).items():
            if count > 1:
                raise self.error(None, f"two columns have names that SQL cannot tell apart, {name}")
        return names


def spelt_as(key: str, headers: Sequence[str]) -> list[int]:
    """The places of the headers that are spellings of `key`, the likeliest first.

    A header that fits only without an unknown remark, as `Timestamp (received)`, gives way to others."""
    forms = [headers]
    if key in ("time", "date"):  # as in `Date Time, GMT+01:00`
        bare = [re.sub(r"(?i)[(\[]local(?: time)?", "", without_the_understood(each)) for each in headers]
        forms = [bare, [BRACKETS.sub("", each) for each in headers]]
    named = [[identifier(header).lower().strip("_") for header in form] for form in forms]
    found = (names.index(each) for names in named for each in SPELLINGS[key] if each in names)
    return list(dict.fromkeys(found))


def is_header(cells: Sequence[str], key: str, sources: Sources) -> bool:
    """A title such as `Date,2026-03-01` is not."""
    if sum(bool(re.search(r"[^\W\d]", cell)) and not _DATE.match(cell) for cell in cells) < 2:
        return False
    given = [sources.role_given(cell.strip()) for cell in cells]
    given += [each.columns.get(cell.strip()) for each in sources.layout or () for cell in cells]
    return key in given or bool(spelt_as(key, cells)) or (key == "time" and bool(_date_parts(cells)))


def _date_parts(headers: Sequence[str]) -> list[int]:
    """The places of a year, a month and a day, and of as much of the time as follows them."""
    names = [header.strip().lower() for header in headers]
    names = ["" if name == "min" and "max" in names else name for name in names]  # then it is a minimum
    found = ([at for at, name in enumerate(names) if re.fullmatch(part, name)] for part in DATE_PARTS)
    places = [own[0] for own in takewhile(lambda own: len(own) == 1, found)]
    return places if len(places) >= 3 else []


def folded(cells: Iterable[str]) -> tuple[str, ...]:
    """A line's cells in the form in which lines are compared, whichever program saved them."""
    return tuple(
        "\0".join(each.lstrip("\ufeff").strip('" ').lower() for each in cells).rstrip("\0").split("\0")
    )


def _records(lines: Iterable[str], separator: str) -> list[list[str]]:
    records = (next(csv.reader([line], delimiter=separator, skipinitialspace=True), []) for line in lines)
    return [record for record in records if any(record)]


def read_sheets(path: Path, key: str, sources: Sources) -> Iterator[Sheet]:
    """The header is the first line that has a column in the role `key`.

    A byte that is not text in the encoding matters only in a name or a value, and is refused there."""
    try:
        "a".encode(sources.encoding)
    except (LookupError, UnicodeError):
        raise ScenarioError(f"--encoding must be one such as cp1252, not {sources.encoding!r}") from None
    try:
        with path.open(encoding=sources.encoding, errors="replace", newline="") as file:
            yield from _sheets(path, file, key, sources)
    except OSError as error:
        raise ScenarioError.at(path, None, f"cannot be read: {error.strerror}") from None
    except UnicodeError as error:
        raise ScenarioError.at(path, None, f"is not {sources.encoding} text: {error}") from None


def _head(path: Path, file: TextIO, key: str, sources: Sources) -> tuple[list[str], str]:
    """The lines down to the header, and its separator."""
    head = []
    for line in islice(file, MOST_HEAD_LINES):
        head.append(line)
        if "\0" in line:
            raise ScenarioError.at(path, len(head), f"holds a NUL: if it is text, {ENCODING_ADVICE}")
        if line.startswith("# ") or not (
            sources.roles or sources.layout or re.search("(?i)time|dat|lat|y(ea)?r|yyyy|jahr", line)
        ):
            continue
        splits = {each: cells for each in SEPARATORS for cells in _records([line], each)}
        if found := [each for each, cells in splits.items() if is_header(cells, key, sources)]:
            return head, max(found, key=lambda each: len(splits[each]))
    for number, (line, following) in enumerate(pairwise(head), start=1) if key == "time" else ():
        if re.match(rf'(?:"")?[{SEPARATORS}]', line) and re.match(DATE, following.lstrip('"')):
            raise ScenarioError.at(path, number, "the column of times has no header. Write `time` above it")
    problem = f"no line is a header with one of {', '.join(SPELLINGS[key])}"
    advice = ". If the times have another header, give --role COLUMN=time" * (key == "time")
    raise ScenarioError.at(
        path, 1, f"{problem}, among cells parted by commas, semicolons, tabs or bars{advice}"
    )


class _Columns:
    """Gathers rows. Their cells soon become codes, since the text of a season would fill the memory."""

    def __init__(self, width: int) -> None:
        self.rows: list[list[str]] = []
        self._batches: list[pa.Array] = []
        self._chunks: list[list[pa.DictionaryArray]] = [[] for _ in range(width)]

    def flush(self, is_last: bool = False) -> None:
        self._batches.append(pa.array(self.rows, pa.list_(pa.string())).flatten())
        self.rows.clear()
        if is_last or len(self._batches) == CHUNK_BATCHES:
            cells, self._batches = pc.utf8_trim_whitespace(pa.concat_arrays(self._batches)), []
            for position, chunks in enumerate(self._chunks):
                chunks.append(
                    cells.take(np.arange(position, len(cells), len(self._chunks))).dictionary_encode()
                )

    def finished(self) -> list[Cells]:
        self.flush(is_last=True)
        whole = [
            pa.concat_arrays(pa.chunked_array(each).unify_dictionaries().chunks) for each in self._chunks
        ]
        return [Cells(each.dictionary, each.indices.to_numpy()) for each in whole]


def _sheets(path: Path, file: TextIO, key: str, sources: Sources) -> Iterator[Sheet]:
    """Where downloads were joined, the lines of the head come again. Those are passed over."""
    head, separator = _head(path, file, key, sources)
    form, above = format_of("".join(head)), "".join(head[:-1])
    quoting: Any = csv.QUOTE_NONE if form.has_comments else csv.QUOTE_MINIMAL
    second = list(islice(file, 1))
    for units in _records(second, separator) if form is PLAIN and key == "time" else ():
        form = WITH_UNITS if all(re.fullmatch(UNIT, each.strip()) for each in units) else form
    text = chain(head[-1:], second, file)
    reader = csv.reader(text, delimiter=separator, strict=True, skipinitialspace=True, quoting=quoting)
    offset = last = len(head) - 1  # `last` is the last line that has been read
    try:
        following: list[str] | None = next(reader)
        while header := following:
            header_line, width, following = reader.line_num + offset, len(header), None
            under = list(islice(reader, form.lines_under_header))
            known = set(map(folded, [header, *under, *_records(head[:-1], separator)]))
            firsts = {each.format(r[0]) for r in known for each in ("{}", "{} ", "\ufeff{}", '\ufeff"{}"')}
            columns, lines, again, last = _Columns(width), array("q"), [], reader.line_num + offset
            rows = columns.rows
            for record in reader:
                line, last = last + 1, reader.line_num + offset
                if len(record) != width or record[0].lower() in firsts or line != last:  # else a plain row
                    if not any(map(str.strip, record)) or (form.has_comments and record[0].startswith("#")):
                        continue
                    if form.has_comments and record[0] == header[0]:
                        following = record
                        break
                    if (words := folded(record)) in known:
                        again += [line] * (words == folded(header))
                        continue
                    record = _fitted(path, range(line, last + 1), record, width, separator, key)
                rows.append(record)
                lines.append(line)
                if len(rows) == BATCH_ROWS:
                    columns.flush()
            numbers, headers = np.array(lines, np.int64), [each.strip() for each in header]
            parts = header_line, headers, under, columns.finished(), numbers, np.searchsorted(again, numbers)
            sheet = _without_line_numbers(Sheet(path, form, separator, above, *parts))
            yield _checked(_with_whole_dates(sheet) if key == "time" else sheet)
    except csv.Error as error:
        problem = f"a quote is not closed where its cell ends ({error})"
        raise ScenarioError.at(path, last + 1, problem) from None


def _fitted(path: Path, lines: range, record: list[str], width: int, separator: str, key: str) -> list[str]:
    """Two stray quotes, such as ditto marks, make a well-formed cell of all the rows between them."""
    broken = [cell.splitlines() for cell in record if "\n" in cell or "\r" in cell]
    if any(not parts[0] or separator in "".join(parts) for parts in broken):
        raise ScenarioError.at(
            path, lines[0], f"a quote that opens here swallows the rows up to line {lines[-1]}"
        )
    if any(map(str.strip, record[width:])):
        if (
            not any(re.match(DATE, cell) for cell in record)
            and re.match(r"\W*[^\W\d]", record[0])
            and key == "time"
        ):
            return [separator.join(record), *[""] * (width - 1)]  # a title, which `titles` will judge
        hint = "; a number with a decimal comma needs quotes here" * (separator == ",")
        raise ScenarioError.at(path, lines[0], f"{len(record)} cells for {width} columns{hint}")
    return record[:width] + [""] * (width - len(record))


def _with_columns(sheet: Sheet, changed: dict[int, tuple[str, Cells] | None]) -> Sheet:
    """By place: a header and its cells. One that is None becomes empty, so that the others keep theirs."""
    empty = "", Cells(pa.array([""]), np.zeros(len(sheet.lines), np.int32))
    own = enumerate(zip(sheet.headers, sheet.columns, strict=True))
    headers, columns = zip(*(changed.get(at, each) or empty for at, each in own), strict=True)
    return replace(sheet, headers=list(headers), columns=list(columns))


def _are_line_numbers(cells: Sequence[str]) -> bool:
    """As R and pandas write them, in a first column that has no name. Those of lines that a filter has taken
    out are missing. Numbers that begin higher may be ids."""
    if not cells or not all(re.fullmatch("[0-9]{1,12}", cell) for cell in cells):
        return False
    return int(cells[0]) <= 1 and all(int(one) < int(other) for one, other in pairwise(cells))


def _without_line_numbers(sheet: Sheet) -> Sheet:
    first = sheet.columns[0]
    if sheet.headers[0] or not _are_line_numbers(first.texts.take(first.codes[sheet.filled]).to_pylist()):
        return sheet
    return _with_columns(sheet, {0: None})


def _with_whole_dates(sheet: Sheet) -> Sheet:
    """Joins a year, a month and a day, unless another column has the date."""
    places = _date_parts(sheet.headers)
    if not places or any(cells.matching(DATE).any() for cells in sheet.columns):
        return sheet
    parts = [sheet.columns[at].texts.take(sheet.columns[at].codes) for at in places]
    joined = pc.replace_substring_regex(pc.binary_join_element_wise(*parts[:3], "-"), "-+$", "")
    if clock := [pc.replace_substring_regex(each, r"^(\d)$", r"0\1") for each in parts[3:]]:
        time = pc.binary_join_element_wise(*clock, *["00"] * (len(clock) == 1), ":")
        joined = pc.replace_substring_regex(pc.binary_join_element_wise(joined, time, " "), " :+(00)?$", "")
    whole = "Timestamp" if clock else "Date", Cells.of(joined)
    return _with_columns(sheet, {**dict.fromkeys(places), places[0]: whole})


def _checked(sheet: Sheet) -> Sheet:
    """No value may hide in a column without a name, or in a line that was taken for part of the header."""
    for position, (header, cells) in enumerate(zip(sheet.headers, sheet.columns, strict=True)):
        if not header and len(rows := np.flatnonzero(cells.is_filled())):
            hint = "" if position else " (pandas leaves its index out if given index=False)"
            raise sheet.error(rows[0], f"{cells[rows[0]][:80]!r} stands in a column that has no name{hint}")
    for line, record in enumerate(sheet.under, start=sheet.header_line + 1):
        if any(map(_DATE.match, record)):
            problem = f"this is a reading, where {sheet.format.name} has a further line of its header"
            raise ScenarioError.at(sheet.path, line, problem)
    for line, text in enumerate(sheet.above.splitlines(), start=1):
        record = text.replace('"', "").split(sheet.separator)
        if (
            len(record) == len(sheet.headers)
            and any(map(_DATE.match, record))
            and _LAST_IS_A_NUMBER.search(text)
        ):
            problem = f"this looks like a reading, but the header comes only in line {sheet.header_line}"
            raise ScenarioError.at(sheet.path, line, problem)
    return sheet
