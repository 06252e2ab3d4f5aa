"""Answers to made-up floods: which rows a query can give at all, however it is spelt."""

from collections.abc import Collection, Sequence

import numpy as np
import pyarrow as pa

from meshjoin.deployment import value_range
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.boxes import Readings
from meshjoin.query.model import QueryError
from meshjoin.query.sandbox.process import QueryFailed

LIMIT_S = 0.5  # of the sandbox's processor time, for each
MOST_PAIRS = 50_000  # of two sources' readings, times the number of sources

Flood = tuple[tuple[float, float], tuple[float, float]]
"""For every other table, and for the rest: the level of the first reading and of the last, from -1 to 1."""

_HIGH, _LOW, _RISING, _FALLING = (1, 1), (-1, -1), (0, 1), (1, 0)
_MIDDLING = [(level, level) for level in (0.6, 0.45, 0.75)]
FLOODS: Sequence[Flood] = (
    *((each, each) for each in (_HIGH, *_MIDDLING, _RISING, _FALLING, _LOW)),
    (_HIGH, _LOW),
    (_LOW, _HIGH),
)


def answer_to(
    answerer: Answerer, flood: Flood, stations: Sequence[int], span: tuple[int, int], dry: Collection[int]
) -> pa.Table | None:
    """If those stations all measured that, but for the dry ones. None if it fails."""
    try:
        readings = _readings(answerer, flood, stations, span)
        readings.values[np.isin(readings.station, list(dry))] = 0
        return answerer.sandbox.run(answerer.prepared, readings, None, LIMIT_S).cast(answerer.schema)
    except (QueryError, QueryFailed, pa.ArrowInvalid):
        return None


def _readings(answerer: Answerer, flood: Flood, stations: Sequence[int], span: tuple[int, int]) -> Readings:
    deployment, (start_ms, end_ms) = answerer.deployment, span
    tables = deployment.settings.tables
    count = max(int((MOST_PAIRS / max(len(stations), 1)) ** 0.5), 2)
    count = min(count, max((end_ms - start_ms) // min(each.period_ms for each in tables.values()), 2))
    values = {kind: np.zeros((count, deployment.width), np.int64) for kind in tables}
    for number, (kind, table) in enumerate(tables.items()):
        levels = np.linspace(*flood[number % 2], count)
        for at, (least, most) in enumerate(map(value_range, table.columns)):  # on a scale of logarithms
            values[kind][:, at] = np.where(levels < 0, least, np.round((most + 1.0) ** levels) - 1)
    rows = [values[deployment.stations[at].kind] for at in stations]
    return Readings(
        np.repeat(np.array(stations, np.int64), count),
        np.tile(np.linspace(start_ms, end_ms, count, endpoint=False).astype(np.int64), len(stations)),
        np.concatenate([np.empty((0, deployment.width), np.int64), *rows]),
    )
