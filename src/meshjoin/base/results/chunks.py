"""The readings on which a report rests: those of its window, in the chunks that the store had by then."""

import sqlite3
from collections.abc import Iterable

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.query.boxes import Readings
from meshjoin.store.file import require_whole
from meshjoin.store.tables import FIRST_WIDTH, Report, state_of, unpack_readings

OF_A_REPORT = "last_ms >= ? AND first_ms < ? AND chunk <= ?"


def readings_behind(report: Report, deployment: Deployment, db: sqlite3.Connection) -> Readings:
    require_whole(db, "readings_by_time")
    span, width, first = (report.window_start, report.window_end), deployment.width, state_of(db, FIRST_WIDTH)
    found = db.execute(f"SELECT chunk, data FROM readings WHERE {OF_A_REPORT}", [*span, report.upto_chunk])
    chunks = ((number, unpack_readings(data, width, first)) for number, data in found)
    return readings_in(chunks, *span, len(deployment.stations), width)[0]


def readings_in(
    chunks: Iterable[tuple[int, np.ndarray]], start_ms: int, end_ms: int, stations: int, width: int
) -> tuple[Readings, np.ndarray]:
    """Also the number of each one's chunk. One that was saved twice counts once, from the first."""
    parts = [np.empty((0, 3 + width), np.int64)]
    for number, rows in chunks:
        rows = rows[(rows[:, 1] >= start_ms) & (rows[:, 1] < end_ms) & (rows[:, 0] < stations)]
        parts.append(np.column_stack([rows, np.full(len(rows), number)]))
    rows = np.concatenate(parts)
    rows = rows[np.lexsort((rows[:, -1], rows[:, 1], rows[:, 0]))]
    rows = rows[np.diff(rows[:, :2], axis=0, prepend=-1).any(axis=1)]
    return Readings(rows[:, 0], rows[:, 1], rows[:, 2:-1]), rows[:, -1]
