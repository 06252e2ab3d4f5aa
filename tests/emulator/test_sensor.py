import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from meshjoin.emulator.sensor import Sensor
from tests.support.scenarios import trace


def ticks(sensor, count):
    return [(sensor.due_ms, sensor.take()) for _ in range(count)]


def test_ticks_are_never_more_than_a_period_apart():
    sensor = Sensor(trace([12, 22, 23, 44], 7), period_ms=10)
    assert ticks(sensor, 8) == [
        (10, None), (12, (7,)), (22, (7,)), (23, (7,)), (33, None), (43, None), (44, (7,)), (54, None)
    ]  # fmt: skip


def test_an_override_changes_only_what_is_still_to_be_measured():
    original = trace([0, 10, 20, 30], 7)
    sensor = Sensor(original, period_ms=10)
    sensor.take()
    sensor.override(until_ms=30, values_by_column={0: 99})
    assert ticks(sensor, 3) == [(10, (99,)), (20, (99,)), (30, (7,))]
    assert sensor.trace.values[:, 0].tolist() == [7, 99, 99, 7]
    assert original.values.max() == 7


@pytest.mark.parametrize("times_ms", [[], [3]])
def test_a_sensor_that_has_stopped_for_good_still_ticks_once_a_period(times_ms):
    sensor = Sensor(trace(times_ms, 7), period_ms=10)
    ticks(sensor, len(times_ms))
    assert ticks(sensor, 1_000) == [(sum(times_ms) + 10 * n, None) for n in range(1, 1_001)]


@settings(deadline=None, derandomize=True)
@given(st.sets(st.integers(0, 60)), st.integers(1, 12), st.lists(st.none() | st.integers(0, 15), max_size=60))
def test_no_two_ticks_share_a_millisecond(times_ms, period_ms, steps):
    """The log relies on it. A step is a tick, or how long a run was stopped before it was resumed."""
    sensor, now_ms = Sensor(trace(sorted(times_ms), 7), period_ms), 0
    for away_ms in steps:
        if away_ms is None:
            [(now_ms, _)] = ticks(sensor, 1)
        else:
            sensor.skip_past(now_ms := now_ms + away_ms)
        assert sensor.due_ms > now_ms
