from contextlib import suppress

from hypothesis import given
from hypothesis import strategies as st

from meshjoin.wire.bits import Malformed
from meshjoin.wire.duty import TIME_STEP_MS, Feed, Hold, Match, Role, Timing, decode_duty, encode_duty
from tests.wire.strategies import ids

times_ms = st.integers(1, 864_000).map(TIME_STEP_MS.__mul__)
nodes = st.none() | ids
code = st.binary(max_size=30)


def few(things):
    return st.lists(things, max_size=3).map(tuple)


statics = few(st.integers(-(2**40), 2**40))
holds = st.builds(
    Hold,
    few(st.builds(Match, code, st.booleans(), times_ms, times_ms)),
    st.dictionaries(ids, statics, max_size=4),
    st.integers(0, 1_000),
    st.integers(0, 10**6),
    nodes,
    few(ids),
    nodes,
)
timings = st.builds(Timing, *[times_ms] * len(Timing._fields))
feeds = few(st.builds(Feed, st.integers(0, 1), code, statics))
roles = st.builds(Role, st.integers(1, 10**6), timings, nodes, feeds, st.none() | holds)


@given(st.lists(roles, max_size=3))
def test_a_duty_comes_back_exactly(duty):
    assert decode_duty(encode_duty(duty)) == duty


@given(st.binary(max_size=200))
def test_any_bytes_are_a_duty_or_malformed(data):
    with suppress(Malformed):
        decode_duty(data)


@given(st.integers(1, 12), st.integers(1, 12), st.integers(1, 12), st.integers(24, 40))
def test_a_firing_spans_exactly_the_windows_that_end_in_its_round(round_ms, size_ms, advance_ms, number):
    end_ms = number * round_ms
    starts = [ms for ms in range(0, end_ms, advance_ms) if end_ms - round_ms < ms + size_ms <= end_ms]
    expected = (starts[0], starts[-1] + size_ms) if starts else None
    assert Timing(round_ms, size_ms, advance_ms, 0, 0).span(end_ms) == expected
