"""A district is cut off, and reports have shown only a few of its nodes. Times are in seconds."""

import pytest

from meshjoin.base.health.detector import ALIVE, Event
from meshjoin.base.repair.needs import CROWD
from tests.base.crowd import EVERYONE, GAUGES
from tests.support.scheduling import END_S, ROUND_S, Station

NEAR, EDGE, DISTRICT = GAUGES[:8], GAUGES[-64:-59], GAUGES[-56:]


def damaged(folder, lacking, edge=EDGE):
    """The others' wave is in. Answers would be too long for a call, and no batch can be made again."""
    base = Station(folder)
    base.due, monitor = GAUGES, base.scheduler.monitor
    base.run_to(END_S + 5).round.note_batch(base.now_ms, 1000 * END_S, GAUGES)
    monitor.heard(base.now_ms, [node for node in EVERYONE if node not in DISTRICT])
    monitor.detector.apply(base.now_ms, edge, Event.MISSED)
    base.run_to(END_S + 12).lack(lacking, span_s=ROUND_S * 10, deadline_s=END_S + 90)
    base.downlink.sizes.expected_bytes = lambda *_: 60
    while not base.radio.segments and base.now_ms < 1000 * (END_S + 25):
        base.run_to(base.now_ms / 1000 + 0.2)
    return base


def suspects(base):
    return {node for node in DISTRICT if base.scheduler.monitor.detector.state[node] != ALIVE}


def test_those_that_ignore_one_call_are_suspects_and_are_sent_no_request_meanwhile(tmp_path):
    base = damaged(tmp_path, DISTRICT)
    assert base.radio.segments[0].is_for_presence and base.radio.segments[0].flood.is_thorough
    called_s, answering = base.now_ms / 1000, DISTRICT[:2]
    base.radio.orders.clear()
    base.scheduler.monitor.heard(base.run_to(called_s + 3).now_ms, answering)
    assert not suspects(base.run_to(called_s + 5))
    assert {node for _, node in base.requests()} <= set(answering)
    assert suspects(base.run_to(called_s + 10)) == set(DISTRICT) - set(answering)


def test_no_verdict_falls_while_answers_keep_coming(tmp_path):
    base = damaged(tmp_path, DISTRICT)
    for at in range(0, 20, 4):
        base.scheduler.monitor.heard(base.run_to(base.now_ms / 1000 + 4).now_ms, DISTRICT[at : at + 4])
        assert not suspects(base)
    assert suspects(base.run_to(base.now_ms / 1000 + 7)) == set(DISTRICT[20:])


def test_those_that_have_been_heard_are_called_for_their_readings_in_the_same_flood(tmp_path):
    base = damaged(tmp_path, NEAR + DISTRICT)
    presence, readings = base.radio.segments
    assert presence.is_for_presence and readings.bands and readings.sources.bit_count() == len(NEAR)


@pytest.mark.parametrize(("lacking", "edge"), [(DISTRICT, EDGE[:1]), (DISTRICT[:CROWD], EDGE)])
def test_there_is_none_after_one_failure_or_for_a_few(tmp_path, lacking, edge):
    assert not damaged(tmp_path, lacking, edge).scheduler.calls.census.is_open


def test_nor_while_batches_of_their_round_still_come_in(tmp_path, monkeypatch):
    monkeypatch.setattr("meshjoin.base.round.Round.is_wave_trickling", lambda *_: True)
    assert not damaged(tmp_path, DISTRICT).scheduler.calls.census.is_open
