"""While the channel into the base is full, a crowd is most likely queued, and to ask it would add load."""

import pytest

from meshjoin.base.repair.needs import MANY_SOURCES
from tests.base.crowd import GAUGES
from tests.support.scheduling import END_S, Station


def in_its_last_chance(folder, sources, frame_gap_ms):
    """For 15 s, the base is sent a frame so often. None is of a batch."""
    base = Station(folder)

    def hear():
        base.radio.last_frame_ms = base.now_ms - base.now_ms % frame_gap_ms

    base.due = sources
    base.run_to(END_S + 10, hear).lack(sources, deadline_s=END_S + 27)
    return base.run_to(END_S + 25, hear)


def asked(base):
    return {node for _, node in base.requests() + base.radio.called}


def test_a_crowd_is_not_asked_until_the_channel_has_drained(tmp_path):
    base = in_its_last_chance(tmp_path, GAUGES, frame_gap_ms=100)
    assert not asked(base)
    assert asked(base.run_to(END_S + 28)) == set(GAUGES)


@pytest.mark.parametrize("frame_gap_ms", [500, 2_000])
def test_a_trickle_of_frames_holds_nothing_up(tmp_path, frame_gap_ms):
    assert asked(in_its_last_chance(tmp_path, GAUGES, frame_gap_ms)) == set(GAUGES)


def test_those_that_take_little_air_are_asked_however_full_it_is(tmp_path):
    few = GAUGES[:MANY_SOURCES]
    assert asked(in_its_last_chance(tmp_path, few, frame_gap_ms=100)) == set(few)
