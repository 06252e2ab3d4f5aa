"""One station's readings over a span, and every station's latest. Nothing is interpolated or averaged."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from meshjoin.base.evidence.ledger import Span
from meshjoin.base.history import spans
from meshjoin.base.history.history import Cursor
from meshjoin.base.history.spans import END, STATION, can_be_fetched, coarsened
from meshjoin.base.past.questions import Asked
from meshjoin.deployment import NULL_VALUE, Table
from meshjoin.node.log import horizon_ms
from meshjoin.query.sql.statement import MAX_WINDOW_MS
from meshjoin.serve.data.source import Source, described, in_units
from meshjoin.serve.schemas import readings as schemas

FED_CHUNKS = 10  # up to about 30,000 readings


class Period(NamedTuple):
    from_ms: int
    to_ms: int


def station_readings(
    source: Source, station: int, period: Period, points: int, now_ms: int
) -> schemas.StationReadings:
    """With at most `points` readings, and as many spans."""
    table, known = source.table_of(station), source.history.spans([station], *period)[station]
    rows, held = np.empty((0, 1 + len(table.columns)), np.int64), 0
    for part in source.history.readings([station], *period):
        rows = np.concatenate([rows, np.column_stack([part.ts, part.values[:, : len(table.columns)]])])
        held += len(part.ts)
        rows = _extremes(table, rows, period, points) if held > points else rows
    return schemas.StationReadings(
        node=source.deployment.stations[station].node,
        table=table.name,
        columns=[column.name for column in table.columns],
        period_ms=table.period_ms,
        **period._asdict(),
        ts_ms=rows[:, 0].tolist(),
        values=in_units(table, rows[:, 1:]),
        held=held,
        spans=[described(table, span) for span in coarsened(known, points // 2)],
        fetchable_ms=sum(end - start for start, end in _fetchable(source, station, known, now_ms)),
    )


def question_for_the_rest(source: Source, station: int, period: Period, now_ms: int) -> Asked | None:
    """From the first to the last moment that the log could add to. Of a longer span, the newest day."""
    table, from_ms = source.table_of(station), max(period.from_ms, _oldest_logged_ms(source, station, now_ms))
    known = source.history.spans([station], from_ms, period.to_ms)[station]
    if not (lacking := list(_fetchable(source, station, known, now_ms))):
        return None
    node, to_ms = source.deployment.stations[station].node, lacking[-1].to_ms
    columns = ", ".join(f'"{column.name}"' for column in table.columns)
    sql = f'SELECT ts, {columns} FROM "{table.name}" WHERE node = {node}'
    return Asked(sql, max(lacking[0].from_ms, to_ms - MAX_WINDOW_MS), to_ms)


def latest(source: Source, period: Period) -> list[schemas.Latest]:
    sensors, width = source.stations_of(*source.deployment.settings.tables), source.deployment.width
    claims = np.concatenate([spans.as_array((), width), *source.history.claims(sensors, *period)])
    claims = claims[spans.are_bounded(claims)]
    claims = claims[claims[:, END].argsort(kind="stable")]
    bounded = dict(spans.of_array(claims[_last_of_each(claims[:, STATION])]))
    newest: dict[int, tuple[int, np.ndarray]] = {}
    for part in source.history.readings(sensors, *period):
        newest |= {
            int(part.station[i]): (int(part.ts[i]), part.values[i]) for i in _last_of_each(part.station)
        }
    return [_latest_of(source, station, newest.get(station), bounded.get(station)) for station in sensors]


def new_readings(source: Source, after: Cursor) -> schemas.NewReadings:
    (stations, ts, values), cursor = source.history.readings_after(after, FED_CHUNKS)
    tables = {}
    for name, table in source.deployment.settings.tables.items():
        own = np.isin(stations, source.stations_of(name))
        tables[name] = schemas.TableReadings(
            node=source.nodes_of(stations[own]).tolist(),
            ts_ms=ts[own].tolist(),
            values=in_units(table, values[own]),
        )
    return schemas.NewReadings(tables=tables, cursor=f"{cursor.live}-{cursor.recalled}")


def _latest_of(
    source: Source, station: int, newest: tuple[int, np.ndarray] | None, span: Span | None
) -> schemas.Latest:
    table, reading = source.table_of(station), None
    if newest:
        ts_ms, values = newest
        reading = schemas.Reading(
            ts_ms=ts_ms, values={k: v for k, [v] in in_units(table, values[None]).items()}
        )
        # A band says nothing of the readings that the base holds.
        is_newer = span and span.end_ms > ts_ms + table.period_ms
        span = span._replace(start_ms=max(span.start_ms, ts_ms + 1)) if span and is_newer else None
    node = source.deployment.stations[station].node
    return schemas.Latest(
        node=node, table=table.name, reading=reading, bounded=span and described(table, span)
    )


def _last_of_each(keys: np.ndarray) -> np.ndarray:
    """For each different key, its last place."""
    return len(keys) - 1 - np.unique(keys[::-1], return_index=True)[1]


def _extremes(table: Table, rows: np.ndarray, period: Period, points: int) -> np.ndarray:
    """In each bucket of time, the readings that have some column's lowest or highest value."""
    buckets = max(1, points // (2 * len(table.columns)))
    bucket, kept = (rows[:, 0] - period.from_ms) // -(-(period.to_ms - period.from_ms) // buckets), []
    for column, values in zip(table.columns, rows[:, 1:].T, strict=True):
        for signed in (values, -values):
            order = np.lexsort((signed, ~(column.nullable & (values == NULL_VALUE)), bucket))
            kept.append(order[_last_of_each(bucket[order])])
    return rows[np.unique(np.concatenate(kept))]


def _fetchable(source: Source, station: int, known: list[Span], now_ms: int) -> Iterator[Period]:
    oldest_ms = _oldest_logged_ms(source, station, now_ms)
    for span in filter(can_be_fetched, known):
        if span.end_ms > oldest_ms:
            yield Period(max(span.start_ms, oldest_ms), span.end_ms)


def _oldest_logged_ms(source: Source, station: int, now_ms: int) -> int:
    """Nor is anything fetched that retention would hide."""
    log_ms = horizon_ms(source.table_of(station), source.deployment.settings.hardware.flash_bytes)
    return max(now_ms - log_ms, source.results.archive.kept_from_ms())
