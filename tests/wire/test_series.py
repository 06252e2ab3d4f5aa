import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshjoin.wire import series
from meshjoin.wire.bits import BitReader, Malformed
from tests.wire.strategies import CADENCE, TICK_MS, runs

PERIOD_MS = CADENCE.period_ms


def steady(start_ms, end_ms):
    return [(ts, (400,)) for ts in range(start_ms + 1_234, end_ms, PERIOD_MS)]


@given(runs(), st.integers(0, 40), st.integers(0, 255))
def test_any_run_comes_back_exactly_and_a_relay_finds_its_end_without_its_anchor(run, cut, trailer):
    before, readings = run[: cut % (len(run) + 1)], run[cut % (len(run) + 1) :]
    start_ms = before[-1][0] + 1 if before else 0
    span = start_ms, start_ms + TICK_MS
    coded = series.encode(readings, *span, CADENCE, before)
    assert series.decode(coded, *span, CADENCE, before) == readings
    assert coded.anchored == bool(before and readings)
    source = BitReader(coded.bits << 8 | trailer, coded.length + 8)
    assert (series.read(source, TICK_MS, CADENCE), source.take(8)) == (coded, trailer)


def test_the_longest_series_of_the_widest_swings_comes_back():
    readings = [(ts, (32_767 if ts % 2 else -32_768,)) for ts in range(series.MAX_READINGS)]
    assert series.decode(series.encode(readings, 0, TICK_MS, CADENCE), 0, TICK_MS, CADENCE) == readings


def test_an_anchor_makes_a_steady_round_much_shorter_and_cannot_be_done_without():
    before, span = steady(0, TICK_MS), (TICK_MS, 2 * TICK_MS)
    anchored = series.encode(steady(*span), *span, CADENCE, before)
    assert series.decode(anchored, *span, CADENCE, before) == steady(*span)
    assert anchored.length < series.encode(steady(*span), *span, CADENCE).length / 2
    with pytest.raises(Malformed):
        series.decode(anchored, *span, CADENCE)
