from contextlib import suppress
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshjoin.wire import series
from meshjoin.wire.bits import BitReader, Malformed
from tests.support.messages import ROUND_MS, SHAPE, noise, runs

PERIOD_MS = SHAPE.period_ms


def steady(start_ms, end_ms):
    return [(ts, (400,)) for ts in range(start_ms + 1_234, end_ms, PERIOD_MS)]


@given(runs(), st.integers(0, 40), st.integers(0, 255))
def test_any_run_comes_back_exactly_and_a_relay_finds_its_end_without_its_anchor(run, cut, trailer):
    before, readings = run[: cut % (len(run) + 1)], run[cut % (len(run) + 1) :]
    start_ms = before[-1][0] + 1 if before else 0
    span = start_ms, start_ms + ROUND_MS
    coded = series.encode(readings, *span, SHAPE, before)
    assert series.decode(coded, *span, SHAPE, before) == readings
    assert coded.anchored == bool(before and readings)
    source = BitReader(coded.bits << 8 | trailer, coded.length + 8)
    assert (series.read(source, ROUND_MS, SHAPE), source.take(8)) == (coded, trailer)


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
def test_any_bytes_are_a_series_or_malformed(span_ms):
    random = Random(1)
    for _ in range(400):
        with suppress(Malformed):
            coded = series.read(BitReader.of(noise(random)), span_ms, SHAPE)
            series.decode(coded, 0, span_ms, SHAPE, steady(-ROUND_MS, 0) if coded.anchored else ())
