from contextlib import suppress
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshjoin.wire import series
from meshjoin.wire.bits import BitReader, Malformed
from meshjoin.wire.fitted import Code
from tests.wire.strategies import ROUND_MS, SHAPE, codes, noise, runs

PERIOD_MS = SHAPE.period_ms


def steady(start_ms, end_ms):
    return [(ts, (400,)) for ts in range(start_ms + 1_234, end_ms, PERIOD_MS)]


@given(runs(), st.integers(0, 40), st.integers(0, 255), st.none() | codes(columns=1))
def test_any_run_comes_back_exactly_and_a_relay_finds_its_end_without_its_anchor(run, cut, trailer, code):
    shape = SHAPE._replace(code=code)
    before, readings = run[: cut % (len(run) + 1)], run[cut % (len(run) + 1) :]
    start_ms = before[-1][0] + 1 if before else 0
    span = start_ms, start_ms + ROUND_MS
    coded = series.encode(readings, *span, shape, before)
    assert series.decode(coded, *span, shape, before) == readings
    assert series.is_anchored(coded, shape) == bool(before and readings)
    source = BitReader(coded.bits << 8 | trailer, coded.length + 8)
    assert (series.read(source, ROUND_MS, shape), source.take(8)) == (coded, trailer)


def test_the_longest_series_of_the_widest_swings_comes_back():
    readings = [(ts, (32_767 if ts % 2 else -32_768,)) for ts in range(series.MAX_READINGS)]
    assert series.decode(series.encode(readings, 0, ROUND_MS, SHAPE), 0, ROUND_MS, SHAPE) == readings


def test_an_anchor_makes_a_steady_round_much_shorter_and_cannot_be_done_without():
    before, span = steady(0, ROUND_MS), (ROUND_MS, 2 * ROUND_MS)
    anchored = series.encode(steady(*span), *span, SHAPE, before)
    assert series.decode(anchored, *span, SHAPE, before) == steady(*span)
    assert anchored.length < series.encode(steady(*span), *span, SHAPE).length / 2
    with pytest.raises(Malformed):
        series.decode(anchored, *span, SHAPE)


@pytest.mark.parametrize("span_ms", [0, PERIOD_MS // 2, ROUND_MS, 10**12])
@pytest.mark.parametrize("code", [None, Code(((0, 0),)), Code(((2, 15),), time_order=15)])
def test_any_bytes_are_a_series_or_malformed(span_ms, code):
    random, shape = Random(1), SHAPE._replace(code=code)
    for _ in range(400):
        with suppress(Malformed):
            coded = series.read(BitReader.of(noise(random)), span_ms, shape)
            series.decode(
                coded, 0, span_ms, shape, steady(-ROUND_MS, 0) if series.is_anchored(coded, shape) else ()
            )


@given(st.integers(1, 3).flatmap(codes), st.randoms(use_true_random=True))
def test_a_round_that_suits_the_fitted_code_or_nearly_does_comes_back_exactly(code, random):
    shape, jitter_ms = SHAPE._replace(columns=len(code.columns), code=code), random.choice([0, 0, 2, 900])
    swing, span = random.choice([0, 1, 9, 300, 30_000]), (2 * ROUND_MS, 3 * ROUND_MS)
    run = [
        (
            ts + random.randint(-jitter_ms, jitter_ms),
            tuple(random.randint(-swing, swing) for _ in code.columns),
        )
        for ts in range(1_234, 3 * ROUND_MS, PERIOD_MS)
    ]
    before, readings = run[random.randrange(6) : 6], run[6:]
    coded = series.encode(readings, *span, shape, before)
    source = BitReader(coded.bits << 8, coded.length + 8)
    assert (series.read(source, ROUND_MS, shape), source.left) == (coded, 8)
    assert series.is_anchored(coded, shape) and series.decode(coded, *span, shape, before) == readings
