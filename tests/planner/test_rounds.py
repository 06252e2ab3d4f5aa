from dataclasses import replace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshjoin.planner.rounds import round_ms as round_for
from meshjoin.planner.rounds import time_left_ms
from meshjoin.query.pushdown.driver import plan_query
from tests.support.mesh import deployment_of, query

DEPLOYMENT = deployment_of("base", "rain soil")
SETTINGS = DEPLOYMENT.settings


QUERY = plan_query(query(), DEPLOYMENT)


def hopping(size_s, advance_s):
    return replace(QUERY, size_ms=1000 * size_s, advance_ms=1000 * advance_s)


windows = st.lists(st.integers(1, 300), min_size=2, max_size=2).map(
    lambda both: hopping(max(both), min(both))
)


@given(st.lists(windows, min_size=1, max_size=3), st.integers(10, 300))
def test_every_window_is_closed_by_a_round_with_time_to_spare(queries, deadline_s):
    settings = replace(SETTINGS, deadline_ms=deadline_s * 1000)
    round_ms = round_for(settings, queries)
    ends_ms = [start * q.advance_ms + q.size_ms for q in queries for start in range(round_ms // 1000)]
    left_ms = settings.deadline_ms - max(-end_ms % round_ms for end_ms in ends_ms)
    assert time_left_ms(settings, queries, round_ms) == left_ms
    assert left_ms >= settings.deadline_ms / 2
    assert settings.deadline_ms / 3 - 1000 < round_ms <= settings.deadline_ms / 2


@pytest.mark.parametrize("size_s", [15, 30, 45, 60, 300, 3_600])
def test_a_round_is_half_the_deadline_if_that_leaves_three_quarters_of_it(size_s):
    assert round_for(SETTINGS, [hopping(30, 30), hopping(size_s, size_s)]) == 30_000
    assert round_for(replace(SETTINGS, deadline_ms=20_000), [hopping(10, 10)]) == 10_000


@given(st.lists(windows, min_size=1, max_size=3))
def test_a_round_leaves_three_quarters_of_the_deadline_or_as_much_as_any_length_would(queries):
    most_ms = max(time_left_ms(SETTINGS, queries, ms) for ms in range(20_000, 30_001, 1000))
    left_ms = time_left_ms(SETTINGS, queries, round_for(SETTINGS, queries))
    assert left_ms >= min(0.75 * SETTINGS.deadline_ms, most_ms)


def test_a_round_is_a_little_shorter_if_it_then_holds_whole_windows():
    assert round_for(SETTINGS, [hopping(20, 20)]) == 20_000
