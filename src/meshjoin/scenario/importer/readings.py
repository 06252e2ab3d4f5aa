"""From all the lines of a table's files to the table and its sensors' traces, with every value exact.

A node takes one reading at a time, and keeps a value in 32 bits. Where the data does not fit that, or has
gaps, the import stops and names the options, because each of them loses something or changes a query's cost.
"""

from collections import deque
from collections.abc import Iterator
from dataclasses import replace
from decimal import ROUND_HALF_UP, Decimal
from functools import partial
from glob import glob
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from meshjoin.deployment import NARROW_BITS, VALUE_MAX, WIDE_BITS, Column, Table, limits_of
from meshjoin.query.model import suggestion
from meshjoin.scenario.importer.lines import Kinds, LineReader
from meshjoin.scenario.importer.model import NO_VALUE, Readings
from meshjoin.scenario.importer.numbers import codes_among, number_in
from meshjoin.scenario.importer.repeats import one_at_a_time, require_one_series
from meshjoin.scenario.importer.sheets import read_sheets
from meshjoin.scenario.importer.sources import Gaps, Remarks, Sources, is_among
from meshjoin.scenario.manifest import NAME, RESERVED_COLUMNS, RESERVED_KINDS
from meshjoin.scenario.model import ScenarioError
from meshjoin.wire.series import MAX_COLUMNS

LEAST_PACED_GAPS = 10
MOST_PLACES = 9


def usable_readings(table: str, kinds: Kinds, sources: Sources, remarks: Remarks) -> Readings:
    """In the order of node and time."""
    path, already_unused = sources.readings[table], len(remarks.unused)
    if table.lower() in (*RESERVED_KINDS, "nodes") or not NAME.fullmatch(table):
        raise ScenarioError.at(path, None, f"{table!r} cannot be the name of a table")
    readings = _without_codes(_gathered(table, kinds, sources, remarks), sources, remarks)
    if len(readings.node):
        if not sources.merge_series:
            require_one_series(readings)
        readings = one_at_a_time(readings, [name for name, _ in kinds], sources, remarks)
        readings = _with_gaps_settled(readings, sources, remarks)
    if not len(readings.node):
        example = "".join(f" ({problem})" for problem in remarks.unused[already_unused:][:1])
        raise ScenarioError.at(path, None, f"has no usable reading of a {table} station{example}")
    if table in sources.columns:  # under a misspelt name, its lines would pass for another kind's
        idle = sorted({at for at, each in enumerate(kinds) if each[1] == table} - {*np.unique(readings.node)})
        problem = f"has no reading of the {table} station"
        remarks.reject(idle, lambda node: ScenarioError.at(path, None, f"{problem} {kinds[node][0]!r}"))
    names = [column.name for column in readings.columns]
    if reserved := [name for name in names if name.lower() in RESERVED_COLUMNS]:
        problem = f"{reserved[0]!r} cannot be the name of a measured column"
        raise ScenarioError.at(path, None, f"{problem}. Rename it, or give --skip-column {reserved[0]}")
    if len(names) > MAX_COLUMNS:
        problem = f"has {len(names)} columns, and a table at most {MAX_COLUMNS}"
        raise ScenarioError.at(path, None, f"{problem}. Give --skip-column for some of {', '.join(names)}")
    return replace(readings, time_ms=readings.time_ms - np.isin(readings.node, readings.closing))


def _files_under(tops: list[Path]) -> Iterator[Path]:
    """Links are followed last, so that a folder is read once, and by its own name if it can be."""
    waiting, seen = deque(sorted(tops, key=Path.is_symlink)), set()
    while waiting:
        if (real := (folder := waiting.popleft()).resolve()) in seen:
            continue
        seen.add(real)
        try:
            for each in sorted(each for each in folder.iterdir() if not each.name.startswith(".")):
                if not each.is_dir():
                    yield each
                elif each.is_symlink():
                    waiting.append(each)
                else:
                    waiting.appendleft(each)
        except OSError as error:
            raise ScenarioError.at(folder, None, f"cannot be read: {error.strerror}") from None


def _files(path: Path, sources: Sources) -> list[Path]:
    if path.is_dir():
        found = [path]
    elif path.exists() or not (found := [Path(each) for each in glob(str(path), recursive=True)]):
        return [path]
    others = {each.resolve() for each in (sources.stations, sources.queries) if each}
    files = {*found, *_files_under(sorted(filter(Path.is_dir, found)))}
    return sorted(each for each in files if not each.is_dir() and each.resolve() not in others)


def _gathered(table: str, kinds: Kinds, sources: Sources, remarks: Remarks) -> Readings:
    reader = LineReader(table, kinds, sources, remarks)
    paths: list[Path] = []
    parts = []
    for path in _files(sources.readings[table], sources):
        for sheet in read_sheets(path, "time", sources):
            if lines := reader.read(sheet):
                parts.append((len(paths) + lines.downloads, lines))
                paths += [path] * (1 + int(sheet.downloads[-1]))
    for name in (name for name in reader.twins if name in reader.columns and not sources.gaps):
        raise reader.twins[name]
    for pattern in sources.columns.get(table, ()) if parts else ():
        if not any(is_among(name, [pattern]) for name in reader.columns):
            problem = f"no {table} station has a column {pattern}{suggestion(pattern, list(reader.unchosen))}"
            raise ScenarioError.at(sources.readings[table], None, problem)

    def joined(arrays: list[NDArray[np.integer]], kind: type = np.int64) -> NDArray:
        return np.concatenate([np.zeros(0, kind), *arrays], dtype=kind)

    return Readings(
        table,
        paths,
        list(reader.columns.values()),
        joined([files for files, _ in parts], np.int32),
        joined([lines.numbers for _, lines in parts]),
        joined([lines.node for _, lines in parts]),
        joined([lines.time_ms for _, lines in parts]),
        [
            joined(
                [lines.values.get(name, np.full(len(lines.node), NO_VALUE)) for _, lines in parts], np.int32
            )
            for name in reader.columns
        ],
        sorted(reader.closing),
    )


def _without_codes(readings: Readings, sources: Sources, remarks: Remarks) -> Readings:
    """A line with no value at all is a sample that was not taken, and a column with none is not measured."""
    measured = []
    for index, (column, codes) in enumerate(zip(readings.columns, readings.codes, strict=True)):
        said, values = sources.codes.get(readings.table, {}).get(column.name, ()), readings.values_in(index)
        known = [value for value in values if value in map(number_in, said)] if said else []
        others = [value for value in values if value not in known]
        found = codes_among(others, column.name, sources, partial(readings.error_at, index))
        if said or found:
            remarks.codes.setdefault(readings.table, {})[column.name] = [*said, *map(str, found)]
        for value in (*known, *found):
            is_code = codes == column.codes[value]
            remarks.note(f"{readings.table}: {value} is taken as no value", int(is_code.sum()), "cells")
            codes[is_code] = NO_VALUE
        if (codes != NO_VALUE).any():
            measured.append(index)
        else:
            remarks.note(f"{readings.table}: no station has a {column.name}")
    columns, kept = [readings.columns[i] for i in measured], [readings.codes[i] for i in measured]
    has_value = np.logical_or.reduce(
        [np.zeros(len(readings.node), bool), *(each != NO_VALUE for each in kept)]
    )
    return replace(readings, columns=columns, codes=kept).only(has_value)


def _with_gaps_settled(readings: Readings, sources: Sources, remarks: Remarks) -> Readings:
    lacks = np.logical_or.reduce([codes == NO_VALUE for codes in readings.codes])
    if not lacks.any() or sources.gaps == Gaps.FLAG:
        return readings
    rows = np.flatnonzero(lacks)
    if sources.gaps is None:
        pairs = zip(readings.columns, readings.codes, strict=True)
        name = next(column.name for column, codes in pairs if codes[rows[0]] == NO_VALUE)
        raise readings.error(
            rows[0],
            f"there is no {name} ({len(rows)} lines have such gaps). "
            "--gaps flag keeps their other values, with NULL in each gap; --gaps drop leaves them out",
        )
    remarks.unused += [str(readings.error(row, "some of its values are missing")) for row in rows.tolist()]
    return readings.only(~lacks)


def as_table(readings: Readings, sources: Sources, remarks: Remarks) -> tuple[Table, NDArray[np.int32]]:
    """The sensor table that these readings need, and a row of scaled values for each.

    The period is the usual gap between samples, or that of a slower station which keeps a pace of its own.
    The burst is whatever the shortest gap needs."""
    columns = tuple(_column(readings, index, sources, remarks) for index in range(len(readings.columns)))
    gaps_ms = np.diff(readings.time_ms)[is_inner := np.diff(readings.node) == 0]
    if not len(gaps_ms):
        raise ScenarioError(
            f"no {readings.table} station has two readings, so the sampling period cannot be told"
        )
    by_station = np.split(gaps_ms, np.flatnonzero(np.diff(readings.node[1:][is_inner])) + 1)
    period_ms = max(_usual(gaps_ms), *(_usual(each) * _is_paced(each) for each in by_station))
    scaled = np.empty((len(readings.node), len(columns)), np.int32)
    for index, (column, values) in enumerate(zip(columns, readings.columns, strict=True)):
        by_code = np.full(len(values.codes) + 1, column.null, np.int32)  # NO_VALUE is the last
        for value in readings.values_in(index):
            by_code[values.codes[value]] = _scaled(value, column.scale)
        scaled[:, index] = by_code[readings.codes[index]]
    return Table(readings.table, period_ms, -(-period_ms // int(gaps_ms.min())), columns), scaled


def _usual(gaps_ms: np.ndarray) -> int:
    return int(np.percentile(gaps_ms, 50, method="lower"))


def _is_paced(gaps_ms: np.ndarray) -> bool:
    """Whether most of a station's gaps are within a tenth of its usual one, and enough of them to tell."""
    alike = int((10 * abs(gaps_ms - _usual(gaps_ms)) <= _usual(gaps_ms)).sum())
    return alike >= max(LEAST_PACED_GAPS, len(gaps_ms) / 2)


def _column(readings: Readings, index: int, sources: Sources, remarks: Remarks) -> Column:
    """Chooses a column's type: as many decimal places as the data has, or fewer if the user has allowed
    it."""
    name, values = readings.columns[index].name, readings.values_in(index)
    gaps = int((readings.codes[index] == NO_VALUE).sum())
    places, ends = max(map(_places, values)), (min(values), max(values))

    def fits(scale: int, bits: int) -> bool:
        least, most = limits_of(bits)
        return all(least + bool(gaps) <= _scaled(end, scale) <= most for end in ends)

    scales = [scale for scale in range(min(places, MOST_PLACES) + 1) if fits(scale, WIDE_BITS)]
    # Digits that the user can spare would be paid for on the air.
    if places not in scales or is_among(name, sources.may_round):
        scales = [scale for scale in scales if fits(scale, NARROW_BITS)] or scales
    if not scales or (scales[-1] < places and not is_among(name, sources.may_round)):
        if scales and places > MOST_PLACES:
            finest = max(values, key=_places)
            problem = f"{name} is {finest:f} here, and a column has at most {MOST_PLACES} decimal places"
            raise readings.error_at(
                index, finest, f"{problem}. Allow --round {name}, which keeps {scales[-1]}"
            )
        widest = max(ends, key=abs)
        problem = (
            f"{name} is {widest:f} here, and has up to {places} decimal places: too much for 32 bits, "
            f"which then reach {Decimal(VALUE_MAX).scaleb(-places):f}"
        )
        remedy = f"allow --round {name}, which keeps {scales[-1]}" if scales else "give it in a larger unit"
        advice = "If it is a running total, give the amount since the line before"
        raise readings.error_at(
            index,
            widest,
            f"{problem}. {advice}; if it stands for no value, add --missing={widest:f}; else {remedy}",
        )
    bits = NARROW_BITS if fits(scale := scales[-1], NARROW_BITS) else WIDE_BITS
    if scale < places:
        remarks.note(f"{readings.table}: {name} is rounded to {scale} decimal places, to fit {bits} bits")
    remarks.note(f"{readings.table}: {name} is NULL in its gaps", gaps, "readings")
    return Column.filling(name, bits, scale, nullable=gaps > 0)


def _places(value: Decimal) -> int:
    return len(f"{value:f}".partition(".")[2].rstrip("0"))


def _scaled(value: Decimal, scale: int) -> int:
    return int(value.scaleb(scale).to_integral_value(ROUND_HALF_UP))
