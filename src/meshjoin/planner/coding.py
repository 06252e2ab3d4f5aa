"""Fits each table's series code to readings that the base has seen: see `wire.fitted`."""

from collections.abc import Sequence

from meshjoin.deployment import Table
from meshjoin.wire.fitted import MOST_ORDER, PREDICTORS, Code, Reading, errors_of, rice_bits

ANCHOR_READINGS = 3
FEWEST_RUNS = 2
JITTERING_SHARE = 0.04  # of the series, above which a bit in each of them is repaid


def fit_code(table: Table, runs: Sequence[Sequence[Reading]]) -> Code | None:
    """Each run is some successive readings of one source. None if they are too few to tell."""
    cuts = [(run[ANCHOR_READINGS:], run[:ANCHOR_READINGS]) for run in runs if len(run) > ANCHOR_READINGS]
    cuts = [(fresh, before) for fresh, before in cuts if _is_periodic([before[-1], *fresh], table.period_ms)]
    if len(cuts) < FEWEST_RUNS:
        return None
    columns = len(table.columns)
    by_predictor = [
        [errors_of(fresh, before, table.period_ms, Code(((number, 0),) * columns)) for fresh, before in cuts]
        for number in range(len(PREDICTORS))
    ]
    best = []
    for column in range(columns):
        options = []
        for number, each in enumerate(by_predictor):
            bits, order = _best_order([error for errors in each for error in errors.columns[column]])
            options.append((bits, number, order))
        best.append(min(options)[1:])
    jittering = [errors.times for errors in by_predictor[0] if errors.times]
    if len(jittering) <= JITTERING_SHARE * len(cuts):
        return Code(tuple(best))
    return Code(tuple(best), _best_order([error for times in jittering for error in times])[1])


def _best_order(errors: Sequence[int]) -> tuple[int, int]:
    orders = range(min(max(errors).bit_length(), MOST_ORDER) + 1)
    # An error that is far out costs more than its bound, as its whole series then takes the general code.
    return min(
        (rice_bits(errors, order), order)
        for order in orders
        if sum(errors) >> order <= 3 * len(errors) or order == orders[-1]
    )


def _is_periodic(readings: Sequence[Reading], period_ms: int) -> bool:
    return all(
        2 * abs(ts - readings[0][0] - at * period_ms) < period_ms for at, (ts, _) in enumerate(readings)
    )
