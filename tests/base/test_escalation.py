"""When a source whose routed requests bring nothing is flooded for, in calm air and in harsh."""

import pytest

from meshjoin.base.escalation import STALLED_TRIES
from meshjoin.base.health.detector import Event
from tests.base.crowd import GAUGES
from tests.base.test_scheduler import END_S, ROUND_S, Station

GAUGE = GAUGES[-1]


@pytest.fixture(params=["calm", "harsh"])
def base(request, tmp_path):
    station = Station(tmp_path)
    station.monitor.air.is_harsh = station.downlink.is_harsh = request.param == "harsh"
    return station


def flooded_after_s(base, stations):
    """From the first request. The deadline is far off."""
    base.run_to(END_S + 5).lack(stations, END_S - ROUND_S, deadline_s=END_S + 600)
    called = base.run_to(END_S + 28).radio.called
    return called[0][0] - base.requests()[0][0] if called else None


def test_in_harsh_air_a_flood_does_not_wait_for_as_long_as_a_probe_would_take(base):
    probe_s = base.radio.timing.give_up_ms(is_harsh=False, is_probe=True) / 1000
    assert (flooded_after_s(base, [GAUGE]) < probe_s) == base.monitor.air.is_harsh


def test_in_harsh_air_a_failed_probe_is_no_reason_to_leave_a_source_out_of_a_flood(base):
    """It has failed one in the round before, and is being probed again."""
    detector = base.monitor.detector
    for event in (Event.MISSED, Event.PROBE_FAILED, Event.NEW_ROUND):
        detector.apply(base.now_ms, [GAUGE], event)
    assert (flooded_after_s(base, [GAUGE]) is not None) == base.monitor.air.is_harsh


def test_in_harsh_air_many_answers_are_taken_to_be_queued_for_twice_as_long(base):
    base.downlink.answered_ms = 1000 * (END_S + 10)
    stalled_s = STALLED_TRIES * base.radio.timing.crowded_ms / 1000
    silence_s = flooded_after_s(base, GAUGES[-20:]) - 5
    assert silence_s == pytest.approx(stalled_s * (4 if base.monitor.air.is_harsh else 2), abs=0.4)
