"""While the channel into the base is full, a crowd is most likely queued, and to ask it would add load."""

from types import SimpleNamespace

import pytest

from meshjoin.base.repair.needs import CROWD, MANY_SOURCES
from tests.base.crowd import GAUGES, needs
from tests.support.mesh import query
from tests.support.scheduling import END_S, Station

IN_MID_ROUND = query(size_s=45).replace(
    "TUMBLING (SIZE 45 SECONDS", "HOPPING (SIZE 45 SECONDS, ADVANCE BY 15 SECONDS"
)


def hearing(base, frame_gap_ms):
    """The base is sent a frame so often. None is of a batch."""
    return lambda: setattr(base.radio, "last_frame_ms", base.now_ms - base.now_ms % frame_gap_ms)


def in_its_last_chance(folder, sources, frame_gap_ms):
    hear = hearing(base := Station(folder, IN_MID_ROUND), frame_gap_ms)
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


@pytest.mark.parametrize(
    ("count", "answer_bytes", "is_called"), [(CROWD, 90, True), (CROWD + 1, 90, False), (100, 10, True)]
)
def test_a_crowd_whose_answers_are_long_is_not_called_for_them_and_gets_paced_requests(
    tmp_path, count, answer_bytes, is_called
):
    base, sources = Station(tmp_path, IN_MID_ROUND), GAUGES[:count]
    base.scheduler.calls._segments.sizes = SimpleNamespace(expected_bytes=lambda *_: answer_bytes)
    base.run_to(END_S + 1).round.note_batch(base.now_ms, 1000 * END_S, sources)
    base.controller.statistics.spoke_ms[:] = 1000 * END_S
    base.lack(sources)
    segments = base.run_to(END_S + 25).radio.segments
    assert {node for _, node in base.requests()} == set(sources)
    assert all(segment.bands for segment in segments) and bool(segments) == is_called


@pytest.mark.parametrize("lacking", [MANY_SOURCES, MANY_SOURCES + 1], ids=["busy", "jammed"])
def test_the_past_waits_for_the_end_of_a_jam_and_no_longer(tmp_path, lacking):
    hear = hearing(base := Station(tmp_path, IN_MID_ROUND), frame_gap_ms=100)
    base.due = GAUGES[-lacking:]
    base.run_to(END_S + 5, hear).lack(base.due, deadline_s=END_S + 600)
    base.backlog = needs(GAUGES[:3], 0, 30_000)
    assert bool(base.run_to(END_S + 70, hear).requests(start_ms=0)) == (lacking <= MANY_SOURCES)
    assert {node for _, node in base.run_to(END_S + 75).requests(start_ms=0)} == set(GAUGES[:3])
