"""Makes any scenario one of wide readings, with the same weather."""

from array import array
from dataclasses import replace

import numpy as np

from meshjoin.deployment import WIDE_BITS
from meshjoin.scenario.model import Trace

PLACES = 4


def with_wide_readings(scenario):
    """Each column gains decimal places, which are noise, and digits enough to fill its bits."""
    deployment, rng, times = scenario.deployment, np.random.default_rng(scenario.seed), 10**PLACES

    def widened(column):
        return replace(column, precision=10, scale=column.scale + PLACES, bits=WIDE_BITS)

    tables = {
        name: replace(table, columns=tuple(map(widened, table.columns)))
        for name, table in deployment.settings.tables.items()
    }
    history = {
        name: replace(past, columns=tuple(array("q", (times * v for v in each)) for each in past.columns))
        for name, past in deployment.history.items()
    }
    readings = {
        node: Trace(
            each.ts, times * each.values + rng.integers(times, size=each.values.shape, dtype=np.int32)
        )
        for node, each in scenario.readings.items()
    }
    deployment = replace(deployment, settings=replace(deployment.settings, tables=tables), history=history)
    return replace(scenario, deployment=deployment, readings=readings)
