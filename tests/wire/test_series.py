from contextlib import suppress
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshjoin.deployment import VALUE_MAX, VALUE_MIN
from meshjoin.wire import series
from meshjoin.wire.bits import BitReader, Malformed
from meshjoin.wire.timestamps import MAX_READINGS
from tests.support.messages import ROUND_MS, SHAPE, damaged, noise, patiently, runs

PERIOD_MS = SHAPE.period_ms


@patiently
@given(runs(start_ms=777), st.integers(1, 10**9), st.integers(0, 255))
def test_any_run_comes_back_exactly_and_a_relay_finds_its_end(readings, after_ms, trailer):
    span = 777, (readings[-1][0] if readings else 777) + after_ms
    coded = series.encode(readings, *span, SHAPE)
    assert series.decode(coded, *span, SHAPE) == readings
    source = BitReader(coded.bits << 8 | trailer, coded.length + 8)
    assert (series.read(source, span[1] - span[0], SHAPE), source.take(8)) == (coded, trailer)


def test_the_longest_series_of_the_widest_swings_comes_back():
    readings = [(ts, (VALUE_MAX if ts % 2 else VALUE_MIN,)) for ts in range(MAX_READINGS)]
    assert series.decode(series.encode(readings, 0, ROUND_MS, SHAPE), 0, ROUND_MS, SHAPE) == readings


@pytest.mark.parametrize("span_ms", [0, PERIOD_MS // 2, ROUND_MS, 10**12])
def test_any_bytes_are_malformed_or_readings_that_a_source_could_have_taken(span_ms):
    random, read = Random(1), 0
    sound = [(ts + random.randrange(99), (random.randrange(9),)) for ts in range(0, span_ms, PERIOD_MS)[:9]]
    coded = series.encode(sound, 0, span_ms, SHAPE)
    data = (coded.bits << -coded.length % 8).to_bytes(-(-coded.length // 8))
    for _ in range(400):
        with suppress(Malformed):
            source = BitReader.of(random.choice([noise(random), damaged(data, random) + noise(random)]))
            readings = series.decode(series.read(source, span_ms, SHAPE), 0, span_ms, SHAPE)
            assert (times := [ts for ts, _ in readings]) == sorted(times)
            assert all(0 <= ts < span_ms and VALUE_MIN <= min(v) <= max(v) <= VALUE_MAX for ts, v in readings)
            read += 1
    assert read > 20
