from dataclasses import replace

from hypothesis import given
from hypothesis import strategies as st

from meshjoin.planner.rounds import longest_round_ms, time_left_ms
from meshjoin.query.parse import parse
from meshjoin.wire.cadence import Cadence
from tests.stories.mesh import deployment_of, query

DEPLOYMENT = deployment_of("base", "rain soil")
SETTINGS = DEPLOYMENT.settings


def hopping(size_s, advance_s):
    window = f"HOPPING (SIZE {size_s} SECONDS, ADVANCE BY {advance_s} SECONDS)"
    return parse(query().replace("TUMBLING (SIZE 30 SECONDS)", window), DEPLOYMENT)


windows = st.lists(st.integers(1, 300), min_size=2, max_size=2).map(
    lambda both: hopping(max(both), min(both))
)


@given(st.lists(windows, min_size=1, max_size=3), st.integers(10, 300))
def test_every_window_is_closed_by_a_round_with_time_to_spare(queries, deadline_s):
    settings = replace(SETTINGS, deadline_ms=deadline_s * 1000)
    round_ms = longest_round_ms(settings, queries)
    ends_ms = [start * q.advance_ms + q.size_ms for q in queries for start in range(round_ms // 1000)]
    left_ms = settings.deadline_ms - max(-end_ms % round_ms for end_ms in ends_ms)
    assert time_left_ms(settings, queries, round_ms) == left_ms
    assert left_ms >= min(settings.deadline_ms / 2, Cadence.of(settings).tick_ms)


def test_windows_share_a_round_when_the_deadline_allows():
    assert longest_round_ms(SETTINGS, [hopping(30, 30)]) > 30_000
    assert longest_round_ms(replace(SETTINGS, deadline_ms=20_000), [hopping(10, 10)]) <= 20_000


def test_rounds_only_get_shorter_as_the_air_fills():
    lengths_ms = [longest_round_ms(SETTINGS, [hopping(120, 120)], share) for share in (0, 0.2, 0.5, 0.9)]
    assert lengths_ms == sorted(lengths_ms, reverse=True) and lengths_ms[0] > lengths_ms[-1]
