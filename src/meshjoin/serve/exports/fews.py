"""An export as time series in the XML of Delft-FEWS's Published Interface (PI).

A file has each series whole before the next, while the store is in order of time. So all of it is gathered
first, which bounds its size. Series are non-equidistant, since readings jitter and days differ in length.
"""

import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime
from typing import Any, NamedTuple
from xml.etree.ElementTree import Element, SubElement, tostring

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshjoin.base.catalog.fleet import with_changes
from meshjoin.base.results.answers import PROVISIONAL
from meshjoin.fleet import STILL
from meshjoin.serve.columns import concatenated, joined, time_texts
from meshjoin.serve.downloads import Chunks, batches
from meshjoin.serve.exports.locations import Locations
from meshjoin.serve.exports.model import CannotExport, Export, Layout, Series
from meshjoin.serve.results import Results

MOST_ROWS = 2_000_000
RELIABLE, CORRECTED, UNRELIABLE, MISSING = "0169"  # FEWS's own flags. It computes nothing from the last two
DOUBTFUL, CORRECTED_AND_DOUBTFUL = "34"
HEAD = b"""<?xml version="1.0" encoding="UTF-8"?>
<TimeSeries xmlns="http://www.wldelft.nl/fews/PI" version="1.23">
<timeZone>0.0</timeZone>
"""
_NOT_XML = re.compile("[\0-\x08\x0b\x0c\x0e-\x1f\ufffe\uffff]")
_NUMBER = r"^-?[0-9]+(\.[0-9]+)?(e[-+]?[0-9]+)?$"


class _Place(NamedTuple):
    id: str
    name: str
    node_column: str | None  # that gives it a position
    rows: np.ndarray
    is_station: bool  # its id is a station's code, which gives it a position too


def pi_xml(results: Results, export: Export, place: Sequence[str]) -> Chunks:
    """Raises CannotExport, and not only once it is read."""
    if not results.time_of(0):
        raise CannotExport("this mesh has no calendar, and a PI file needs real times")
    series, parts = export.series(place), [export.schema.empty_table()]
    for table in export.tables():
        parts.append(table)
        if sum(map(len, parts)) > MOST_ROWS:
            raise CannotExport(f"a PI file is made of at most {MOST_ROWS:,} rows: ask for a shorter span")
    rows, times = pa.concat_tables(parts), None
    del parts
    if series.layouts:
        rows, times = _one_window_at_a_time(rows)
    rows = rows.combine_chunks()
    places = _places(results, series, rows)
    for each in places if series.layouts else ():
        ends_ms = rows["window_end_ms"].take(each.rows).to_numpy()
        for at in each.rows[1:][np.diff(ends_ms) == 0]:
            columns = ", ".join(series.layouts[rows["query_id"][at].as_py()].place) or "all"
            raise CannotExport(
                f"a window of {export.name} has several rows for one place ({columns}), "
                "and a time series has one: give the columns that tell them apart as `place`"
            )
    return _written(_Headers(results, export), series, rows, places, times)


def _one_window_at_a_time(rows: pa.Table) -> tuple[pa.Table, pa.Table]:
    """Of two texts' windows that end together, the later text's counts. Also every end, with its text:
    a place has an event for each, even for a window that lacks it."""
    times = rows.group_by("window_end", use_threads=False).aggregate([("query_id", "max")])
    ends, ids = times.sort_by("window_end").select(["window_end", "query_id_max"]).combine_chunks().columns
    counts = pc.equal(rows["query_id"], ids.take(pc.index_in(rows["window_end"], ends.combine_chunks())))
    times = pa.table({"window_end": ends, "query_id": pc.fill_null_backward(pc.fill_null_forward(ids))})
    return rows.filter(counts).filter(pc.field("window_rows") > 0), times


def _places(results: Results, series: Series, rows: pa.Table) -> list[_Place]:
    """A row's place is told by its own text, and by the fleet of its time. The newest row names it.

    A reader of the file knows a place only by its id, so in results one id is one place."""
    locations = Locations(results.present().fleet.first, results.archive.table_versions())
    eras = rows["query_id"] if series.layouts else locations.versions_at(rows["ts"].to_numpy())
    parts = defaultdict(list)
    for (era,), within in _grouped([eras], np.arange(len(rows))):
        layout = series.layouts[era] if series.layouts else Layout(["node"], ["node"], fleet=era)
        columns = [_in_own_type(rows[name].take(within), layout.numbers.get(name)) for name in layout.place]
        if any(pa.types.is_nested(column.type) for column in columns):
            raise CannotExport("a list cannot name a place: give the columns that do as `place`")
        for cells, at in _grouped(columns, within):
            ids, names, nodes, where = list[str](), list[str](), [], None
            for column, cell in zip(layout.place, cells, strict=True):
                id_ = name = "NULL" if cell is None else str(cell)
                if where := locations.of(cell, layout.fleet) if column in layout.nodes else None:
                    id_, name = where.code or f"node{cell}", where.station.name or f"node {cell}"
                    nodes.append(column)
                    if series.layouts and where.whole_from_ms:
                        at = at[rows["window_start_ms"].take(at).to_numpy() >= where.whole_from_ms]
                    at = at if where.is_shown else at[:0]
                ids, names = [*ids, id_], [*names, name]
            if len(at):
                node = nodes[0] if len(nodes) == 1 else None
                place = _Place(
                    "_".join(ids), ", ".join(names), node, at, [*map(str.lower, layout.place)] == ["station"]
                )
                code = where.code if where and not series.layouts else None  # it may read like a node's id
                parts[place.id, code].append(place)
    return [
        max(own, key=lambda part: part.rows[-1])._replace(rows=np.sort(np.concatenate([p.rows for p in own])))
        for own in parts.values()
    ]


def _in_own_type(column: pa.ChunkedArray, kind: pa.DataType | None) -> pa.ChunkedArray:
    return column if kind is None else column.cast(kind, safe=False)


def _grouped(columns: Sequence[Any], rows: np.ndarray) -> Iterator[tuple[list[Any], np.ndarray]]:
    """The distinct cells of these columns, each with those of the rows that have them."""
    keys = {f"key {at}": each for at, each in enumerate([pa.nulls(len(rows)), *columns])}
    groups = (
        pa.table(keys | {"row": rows}).group_by(list(keys), use_threads=False).aggregate([("row", "list")])
    )
    for own, _, *cells in zip(groups["row_list"], *(groups[key].to_pylist() for key in keys), strict=True):
        yield cells, own.values.to_numpy()


class _Headers:
    def __init__(self, results: Results, export: Export) -> None:
        self._mesh = results.present().settings.name
        self._positions = dict(zip(export.node_columns, export.positions, strict=True))
        self._has_degrees, self._results = bool(results.origin), results
        stays = sorted(
            with_changes(results.present(), results.archive.table_versions()).fleet.during(0, STILL),
            key=lambda s: s.until_ms,
        )
        self._stations = {str(each.station.cell("station")): each.station for each in stays}

    def of(
        self, place: _Place, last: dict[str, Any], column: str, kind: str, span: Sequence[datetime]
    ) -> bytes:
        header = Element("header")

        def add(tag: str, text: object = "", **attributes: str) -> None:
            SubElement(header, tag, attributes).text = _NOT_XML.sub("\ufffd", str(text))

        add("type", kind)
        add("locationId", place.id or self._mesh)
        add("parameterId", column)
        add("timeStep", unit="nonequidistant")
        for tag, time in zip(("startDate", "endDate"), span, strict=True):
            time = time.astimezone(UTC)
            add(
                tag,
                date=time.date().isoformat(),
                time=time.time().isoformat("milliseconds").removesuffix(".000"),
            )
        add("missVal", "NaN")
        add("stationName", place.name or self._mesh)
        if self._has_degrees and place.node_column:
            east, north = self._positions[place.node_column]
            add("lat", last[north])
            add("lon", last[east])
        elif self._has_degrees and place.is_station and (station := self._stations.get(place.id)):
            longitude, latitude = self._results.position_at(station.x, station.y)
            add("lat", latitude)
            add("lon", longitude)
        add("units")
        return tostring(header, "utf-8")


def _written(
    headers: _Headers, series: Series, rows: pa.Table, places: Sequence[_Place], times: pa.Table | None
) -> Chunks:
    yield HEAD
    time = series.time
    for place in places:
        own = rows.take(place.rows)
        [last] = own.slice(len(own) - 1).to_pylist()
        if times is not None:
            own = own.take(pc.index_in(times[time], own[time].combine_chunks()))
            for name in times.column_names:
                own = own.drop_columns(name).append_column(name, times[name])
        seconds = pc.floor_temporal(own[time], unit="second")  # some readers take no fraction
        if pc.count_distinct(seconds).as_py() == len(own):
            own = own.drop_columns(time).append_column(time, seconds)
        for column in series.values:
            for kind, part in _by_type(series, own, column):
                span = part[time][0].as_py(), part[time][-1].as_py()
                yield b"<series>\n" + headers.of(place, last, column, kind, span) + b"\n"
                yield from (_events(batch, series, column) for batch in batches(part))
                yield b"</series>\n"
    yield b"</TimeSeries>\n"


def _by_type(series: Series, rows: pa.Table, column: str) -> list[tuple[str, pa.Table]]:
    """A column may be a total in one text, and not in another."""
    if not (totals := [id_ for id_, layout in series.layouts.items() if column in layout.accumulated]):
        return [("instantaneous", rows)]
    is_total = pc.is_in(rows["query_id"], pa.array(totals))
    parts = {"accumulative": rows.filter(is_total), "instantaneous": rows.filter(pc.invert(is_total))}
    return [(kind, part) for kind, part in parts.items() if len(part)]


def _events(rows: pa.Table, series: Series, column: str) -> bytes:
    times, values = time_texts(rows[series.time].combine_chunks()), rows[column].combine_chunks()
    if pa.types.is_string(values.type):  # since another text has words there
        values = pc.if_else(pc.match_substring_regex(values, _NUMBER), values, None)
    is_known = pc.is_finite(values.cast(pa.float64(), safe=False)).fill_null(False)
    flags = RELIABLE
    if series.corrected:
        said = rows[series.corrected].combine_chunks()
        is_corrected = said.fill_null(False) if pa.types.is_boolean(said.type) else said.is_valid()
        flags = pc.if_else(is_corrected, CORRECTED, flags)
    if series.mistimed:
        doubtful = pc.if_else(pc.equal(flags, CORRECTED), CORRECTED_AND_DOUBTFUL, DOUBTFUL)
        flags = pc.if_else(
            pc.greater(rows[series.mistimed].combine_chunks().fill_null(0), 0), doubtful, flags
        )
    for name in PROVISIONAL, *series.doubted:
        if name in rows.column_names and pa.types.is_boolean(rows[name].type):
            flags = pc.if_else(rows[name].combine_chunks().fill_null(False), UNRELIABLE, flags)
    when = pc.replace_substring(pc.replace_substring(times, ".000", ""), " ", '" time="')
    value, flag = pc.if_else(is_known, values.cast(pa.string()), "NaN"), pc.if_else(is_known, flags, MISSING)
    return concatenated(joined('<event date="', when, '" value="', value, '" flag="', flag, '"/>\n'))
