"""How large readings, digests and results are taken to be, until some have been seen."""

import math

import numpy as np

from meshjoin.deployment import Deployment, Table
from meshjoin.wire.digest import ENDS, Keep
from meshjoin.wire.plan import Window

SERIES_BITS = 3  # to frame a source's series
VALUE_BITS = 4.0  # for a value that follows another
FIRST_VALUE_BITS = 12
WHOLE_SERIES_BITS = 32  # for a heading, a first time and a first value, if a series continues nothing
WHOLE_DIGEST_BITS = 20  # at least, with its source's name, if none crossed the link in the round before
FLAG_BITS = 0.6  # that a source adds to each window's flags: only changes are sent
TERM_BITS, COUNT_BITS = 16, 6


def full_bits(deployment: Deployment, span_ms: int) -> np.ndarray:
    """By station: the size of all its readings over a span, at its table's usual rate."""
    size = {table.name: readings_size(table, span_ms)[0] for table in deployment.settings.tables.values()}
    return np.array([size.get(station.kind, 0.0) for station in deployment.stations])


def readings_size(table: Table, span_ms: int) -> tuple[float, float]:
    """Of one source's tuple: its bits on the air, and its bytes in RAM."""
    readings, columns = span_ms / table.period_ms, len(table.columns)
    return SERIES_BITS + VALUE_BITS * columns * readings, 2 + readings * (3 + 2 * columns)


def digest_size(table: Table, keep: Keep, window_ms: int) -> tuple[float, float]:
    """The same. A sensor wanders, so its distinct values grow more slowly than its readings."""
    readings, columns = window_ms / table.period_ms, len(table.columns)
    if Keep.VALUES in keep:
        values = min(readings, 2.5 * math.sqrt(readings)) if columns == 1 else readings
        bits = FIRST_VALUE_BITS + values * (VALUE_BITS * columns - 1 + 3 * (Keep.SUM in keep))
    else:
        values = (keep & ENDS).bit_count() + 2 * (Keep.SUM in keep)
        bits = VALUE_BITS * values + FIRST_VALUE_BITS * (Keep.SUM in keep)
    return bits, 3 + values * (2 * columns + 1)


def digest_round_bits(table: Table, keep: Keep, window: Window, round_ms: int) -> float:
    """Of one source's digests in a mean round. Those of a join that skips rounds have nothing to be coded
    against."""
    whole_share = min(window.advance_ms / round_ms - 1, 1)
    bits = max(digest_size(table, keep, window.size_ms)[0], whole_share * WHOLE_DIGEST_BITS)
    return bits * round_ms / window.advance_ms
