"""Reads other people's files into columns of text, keeping the line that each row came from.

A column is held as its distinct texts and a code for each row. A season has millions of cells and only
thousands of texts, so all that follows looks at each text once.
"""

import csv
import re
from array import array
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, islice
from pathlib import Path
from typing import Any, TextIO

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from meshjoin.scenario.importer.formats import SPELLINGS, Format, format_of
from meshjoin.scenario.importer.sources import Sources, is_among
from meshjoin.scenario.importer.zones import other_zone_in, zone_in
from meshjoin.scenario.model import ScenarioError

SEPARATORS = ",;\t|"
MOST_HEAD_LINES = 10_000  # an RDB file lists each of its sites above the header
BATCH_ROWS = 500  # few enough to be freed before the garbage collector has to look at them
CHUNK_BATCHES = 2_000
UNDECODED = "\ufffd"
ENCODING_ADVICE = "name its encoding, as with --encoding cp1252 or --encoding utf-16"
BRACKETS = re.compile(r"[(\[][^)\]]*[)\]]")
_LAYOUT = re.compile(r"(?i)(?:[ymdhs]+[-/.: T]?){2,}(?<![(\[]ms)(?<!T)|ISO[ -]?8601|24 ?h(?:ours?|rs?)?")
_DATE = re.compile(r"\s*\d+[-/.]\w+[-/.]\d")
_IN_A_HEADER = "(?i)time|dat|lat"
_NUMBER, _NUMBER_OR_DATE = r"^[-+]?[\d.,]+$", r"^(?:[-+]?\d|[A-Za-z]{3,9} \d\d?,? \d{4})"
_DATE_OR_CLOCK = r"^\d+(?:[-/. ]\w+[-/. ]|:)\d|^\d{8}|^[A-Za-z]{3,9} \d"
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
        return pc.not_equal(self.texts, "").to_numpy(False)[self.codes]

    def matching(self, pattern: str) -> Mask:
        return pc.match_substring_regex(self.texts, pattern).to_numpy(False)[self.codes]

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
    skipped: Collection[str]  # columns that the user wants left out

    def error(self, row: int | None, problem: str) -> ScenarioError:
        """With no row, it is about the header."""
        return ScenarioError.at(self.path, self.header_line if row is None else int(self.lines[row]), problem)

    def place_of(self, role: str) -> int | None:
        return _place_of(role, ["" if is_among(identifier(h), self.skipped) else h for h in self.headers])

    def required(self, role: str) -> int:
        if (place := self.place_of(role)) is None:
            raise self.error(None, f"the header needs one of {', '.join(SPELLINGS[role])}")
        return place

    def repeated_headers(self) -> Rows:
        """The lines that have its header again, spelt so differently that they began no new sheet."""
        place = self.required("time")
        pattern = f'(?i)^[\ufeff" ]*\\Q{_folded(self.headers)[place]}\\E[" ]*$'
        return self.lines[self.columns[place].matching(pattern)]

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
    """A header that fits only without an unknown remark, as `Timestamp (received)`, gives way to others."""
    forms = [headers]
    if role in ("time", "date"):  # as in `Date Time, GMT+01:00`
        bare = [re.sub(r"(?i)[(\[]local(?: time)?", "", without_the_understood(each)) for each in headers]
        forms = [bare, [BRACKETS.sub("", each) for each in headers]]
    for form in forms:
        names = [identifier(header).lower().strip("_") for header in form]
        for spelling in (each for each in SPELLINGS[role] if each in names):
            return names.index(spelling)
    return None


def without_the_understood(header: str) -> str:
    """Of a time's header: its zone, and a layout such as (yyyy-mm-dd hh:mm)."""
    return BRACKETS.sub(lambda remark: _LAYOUT.sub("", remark[0]), header.replace(zone_in(header), ""))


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


def _head(path: Path, file: TextIO, key: str) -> tuple[list[str], str]:
    """The lines down to the header, and its separator."""
    head = []
    for line in islice(file, MOST_HEAD_LINES):
        head.append(line)
        if "\0" in line:
            raise ScenarioError.at(path, len(head), f"holds a NUL: if it is text, {ENCODING_ADVICE}")
        if line.startswith("# ") or not re.search(_IN_A_HEADER, line):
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
    words = [cell for cell in cells if re.search(r"[^\W\d]", cell) and not _DATE.match(cell)]
    return len(words) > 1 and _place_of(key, cells) is not None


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
            for place, chunks in enumerate(self._chunks):
                chunks.append(cells.take(np.arange(place, len(cells), len(self._chunks))).dictionary_encode())

    def finished(self) -> list[Cells]:
        self.flush(is_last=True)
        whole = [
            pa.concat_arrays(pa.chunked_array(each).unify_dictionaries().chunks) for each in self._chunks
        ]
        return [Cells(each.dictionary, each.indices.to_numpy()) for each in whole]


def _sheets(path: Path, file: TextIO, key: str, sources: Sources) -> Iterator[Sheet]:
    head, separator = _head(path, file, key)
    form, above = format_of("".join(head)), "".join(head[:-1])
    quoting: Any = csv.QUOTE_NONE if form.has_comments else csv.QUOTE_MINIMAL
    text = chain(head[-1:], file)
    reader = csv.reader(text, delimiter=separator, strict=True, skipinitialspace=True, quoting=quoting)
    offset = last = len(head) - 1  # `last` is the last line that has been read
    try:
        following: list[str] | None = next(reader)
        while header := following:
            header_line, width, first, following = reader.line_num + offset, len(header), header[0], None
            under = list(islice(reader, form.lines_under_header))
            columns, lines, last = _Columns(width), array("q"), reader.line_num + offset
            rows = columns.rows
            for record in reader:
                line, last = last + 1, reader.line_num + offset
                if len(record) != width or record[0] == first or line != last:  # all else is a plain row
                    if not any(map(str.strip, record)) or (form.has_comments and record[0].startswith("#")):
                        continue
                    if record == header or (form.has_comments and record[0] == first):
                        following = record
                        break
                    record = _fitted(path, range(line, last + 1), record, width, separator)
                rows.append(record)
                lines.append(line)
                if len(rows) == BATCH_ROWS:
                    columns.flush()
            headers = [each.strip() for each in header]
            parts = header_line, headers, under, columns.finished(), np.array(lines, np.int64)
            sheet = Sheet(path, form, separator, above, *parts, sources.skipped)
            _require_one_head(sheet, key, bool(following), bool(sources.zone))
            yield _checked(sheet)
    except csv.Error as error:
        problem = f"a quote is not closed where its cell ends ({error})"
        raise ScenarioError.at(path, last + 1, problem) from None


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
    return np.logical_or.reduce([cells.is_filled() for cells in sheet.columns])


def _require_one_head(sheet: Sheet, key: str, is_followed: bool, has_zone: bool) -> None:
    """Another header or title gives the lines under it another meaning, so it is no bad line to leave out."""
    if (place := _place_of(key, sheet.headers)) is None:
        return
    above = [row for row in csv.reader(sheet.above.splitlines(), delimiter=sheet.separator) if row]
    titles = {label: row for row in above if (label := _folded(row)[0].strip())}
    is_title = _beginning_with(sheet, titles) & ~sheet.columns[place].matching(_DATE_OR_CLOCK)
    if is_followed and above:  # then the last lines stand where the next title would
        is_dated = np.logical_or.reduce([cells.matching(_DATE_OR_CLOCK) for cells in sheet.columns])
        is_title[-len(above) :] |= ~is_dated[-len(above) :]
    is_reading = sheet.columns[place].matching(_NUMBER_OR_DATE) & ~is_title
    has_number = np.logical_or.reduce([cells.matching(_NUMBER) for cells in sheet.columns]) & ~is_title
    may_head = np.logical_or.reduce([cells.matching(_IN_A_HEADER) for cells in sheet.columns])
    readings, header = np.flatnonzero(is_reading), _folded(sheet.headers)
    first, last = (readings[0], readings[-1]) if len(readings) else (0, -1)
    known = {"", *_folded(cell.strip() for row in above for cell in row)}
    advice = "Put each table in a file of its own"
    names_station = sheet.above.strip() and sheet.place_of("station") is None
    for row in np.flatnonzero(~is_reading & (may_head | ~has_number)).tolist() if last >= 0 else ():
        cells = [each[row] for each in sheet.columns]
        if (words := _folded(cells)) == header or known.issuperset(words):
            continue
        is_ahead = row < last or is_followed
        is_moved = any(
            word and word != own and word in header for word, own in zip(words, header, strict=True)
        )
        if row < last and (_is_header(cells, key) or (is_moved and not has_number[row])):
            raise sheet.error(row, f"this header differs from that in line {sheet.header_line}. {advice}")
        zone = "" if has_number[row] else other_zone_in(" ".join(cells))
        if is_title[row] and not zone:  # it may take back the first one's
            zone = other_zone_in(" ".join(titles.get(words[0], ())))
        if (zone and first < row and is_ahead) or (is_followed and row > last and names_station):
            raise sheet.error(row, f"this title differs from the file's first. {advice}")
        if zone and not has_zone:
            raise sheet.error(row, f"this speaks of a zone ({zone}). Give it with --zone")


def _folded(cells: Iterable[str]) -> list[str]:
    return [each.lstrip("\ufeff").strip('" ').casefold() for each in cells]


def _beginning_with(sheet: Sheet, words: Collection[str]) -> Mask:
    """A title's line is known by its first cell, whatever numbers follow."""
    first = sheet.columns[0]
    bare = pc.utf8_lower(pc.utf8_trim(first.texts, '\ufeff" '))
    return pc.is_in(bare, pa.array(list(words), pa.string())).to_numpy(False)[first.codes]


def _checked(sheet: Sheet) -> Sheet:
    """No value may hide in a column without a name, or in a line that was taken for part of the header."""
    for place, (header, cells) in enumerate(zip(sheet.headers, sheet.columns, strict=True)):
        if not header and len(rows := np.flatnonzero(cells.is_filled())):
            hint = "" if place else " (pandas leaves its index out if given index=False)"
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
