from itertools import accumulate
from random import Random

import pytest

from meshjoin.planner.coding import fit_code
from meshjoin.wire import series
from tests.node.basin import PERIOD_MS, TABLES

SPAN = 3 * PERIOD_MS, 6 * PERIOD_MS


def runs_of(steps, jitter_ms=0):
    """Six readings from each of many sensors that wander by such steps."""
    random = Random(1)
    return [
        [
            (1_000 + at * PERIOD_MS + random.randint(0, jitter_ms), (value,))
            for at, value in enumerate(accumulate(random.choices(steps, k=5), initial=500))
        ]
        for _ in range(60)
    ]


def bits(runs, code):
    shape = series.Shape(PERIOD_MS, 1, code)
    return sum(series.encode(run[3:], *SPAN, shape, run[:3]).length for run in runs)


@pytest.mark.parametrize("jitter_ms", [0, 20])
@pytest.mark.parametrize("steps", [range(-2, 3), range(-40, 41), range(30, 34)], ids=str)
def test_the_fitted_code_is_shorter_than_the_general_one_on_other_sources(steps, jitter_ms):
    runs = runs_of(steps, jitter_ms)
    code = fit_code(TABLES["soil"], runs[:30])
    assert (code.time_order is not None) == (jitter_ms > 0)
    assert bits(runs[30:], code) < bits(runs[30:], None)


def test_no_code_is_fitted_to_one_source_or_to_readings_that_are_off_their_period():
    runs = runs_of(range(-2, 3))
    bursts = [[(ts // 20, values) for ts, values in run] for run in runs]
    assert fit_code(TABLES["soil"], runs[:1]) is fit_code(TABLES["soil"], bursts) is None
