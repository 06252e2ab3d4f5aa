"""Whom a call names, what it asks of them, and what is concluded when it is ignored. Times are in seconds."""

from random import Random

import numpy as np
import pytest

from meshjoin.base.health.detector import ALIVE, Event
from meshjoin.base.repair.needs import CROWD, Lacking
from meshjoin.base.repair.segments import segments_for
from meshjoin.wire import codec
from meshjoin.wire.band import NOTHING
from meshjoin.wire.messages import Flood, FloodedRequest
from meshjoin.wire.sets import members
from tests.base.crowd import DEPLOYMENT, GAUGES, RELAYS, SIZE, WORKLOAD, needs
from tests.support.mesh import FLASH_FLOOD, join_of
from tests.support.scheduling import END_S, ROUND_S, Station

BLANK = FloodedRequest(0, Flood(300), 0, 270_000, 300_000, (), 0, 20)
EVERYONE = (1 << 900) - 1


@pytest.fixture
def base(tmp_path):
    return Station(tmp_path)


def test_a_district_is_named_in_one_frame_and_nobody_else():
    district = (1 << 500) - (1 << 200)
    assert [segment.sources for segment in segments_for(BLANK, district, EVERYONE, 16, 40)] == [district]


@pytest.mark.parametrize("most", [0, 16, 900])
def test_scattered_sources_are_all_named_with_no_more_bystanders_than_are_allowed(most):
    wanted = sum(1 << source for source in Random(1).sample(range(900), 200))
    segments = segments_for(BLANK, wanted, EVERYONE, most, 40)
    named = sum(segment.sources for segment in segments)
    assert named & wanted == wanted and len(members(named ^ wanted)) <= most
    assert max(len(codec.encode(segment, 0)) for segment in segments) <= 40 and (len(segments) == 1) == (
        most == 900
    )


def test_a_crowd_that_is_missing_from_a_round_runs_it_again_and_gets_no_source_routes(base):
    base.due = GAUGES
    base.lack(GAUGES)
    base.run_to(END_S + 25)
    [segment] = base.radio.segments
    assert (segment.bands, segment.end_ms, segment.flood.is_replay) == ((), 1000 * END_S, True)
    assert {index for _, index in base.radio.called} == set(GAUGES) and not base.requests()


def test_sources_whose_batches_were_not_enough_are_called_for_their_readings(base):
    base.due = GAUGES
    base.run_to(END_S + 1).round.note_batch(base.now_ms, 1000 * END_S, GAUGES)
    base.lack(GAUGES)
    assert base.run_to(END_S + 25).radio.segments[0].bands


def test_a_crowd_is_not_called_while_its_data_keep_coming(base):
    base.due = GAUGES
    base.run_to(END_S + 22).lack(GAUGES)
    base.radio.batch_frame_ms = base.now_ms
    base.run_to(END_S + 28, lambda: setattr(base.radio, "batch_frame_ms", base.now_ms))
    assert not base.radio.called and base.run_to(END_S + 31).radio.called


def test_a_crowd_that_ignores_its_calls_is_suspected_and_then_costs_one_frame_a_round(base):
    base.due, state = GAUGES[: CROWD + 1], base.scheduler.monitor.detector
    base.run_to(END_S + 3 * ROUND_S, lambda: base.lack(base.due, base.round.end_ms // 1000, 9_000))
    assert (state.state[base.due] != ALIVE).all()
    base.radio.segments.clear()
    base.run_to(END_S + 7 * ROUND_S, lambda: base.lack(base.due, base.round.end_ms // 1000, 9_000))
    assert np.diff([segment.flood.stamp_s // ROUND_S for segment in base.radio.segments]).tolist() == [
        1,
        1,
        1,
    ]


def lack(base, urgent, deadline_s=END_S + 60):
    base.lacking = Lacking(urgent, urgent, 1000 * deadline_s, {})


def round_of(indexes, end_s):
    return needs(indexes, 1000 * (end_s - ROUND_S), 1000 * end_s)


def suspect(base, indexes):
    base.scheduler.monitor.detector.apply(base.now_ms, indexes, Event.MISSED)


def test_one_that_lacks_the_latest_round_does_not_wait_for_a_crowd_that_lacks_the_one_before(base):
    *crowd, straggler = base.due = GAUGES
    base.controller.statistics.spoke_ms[:] = 1000 * END_S
    lack(base.run_to(END_S + 10), round_of(crowd, END_S - ROUND_S) | round_of([straggler], END_S))
    assert (END_S + 10, straggler) in base.run_to(END_S + 11).requests()
    assert 1000 * END_S in [segment.end_ms for segment in base.run_to(END_S + 40).radio.segments]


def test_a_crowd_gets_source_routes_for_a_round_whose_deadline_has_passed(base):
    base.due = GAUGES
    base.controller.statistics.spoke_ms[:] = 1000 * END_S
    lack(base.run_to(END_S + 10), round_of(GAUGES, END_S - 3 * ROUND_S))
    assert len(base.run_to(END_S + 12).requests()) > CROWD and not base.radio.segments


@pytest.mark.parametrize("are_suspects", [False, True])
def test_no_call_asks_for_more_readings_than_the_air_carries(base, monkeypatch, are_suspects):
    monkeypatch.setattr("meshjoin.base.repair.segments.MOST_READ", len(GAUGES) // (1 + are_suspects) - 1)
    base.due = GAUGES
    base.controller.statistics.spoke_ms[:] = 1000 * END_S
    base.run_to(END_S + 1).round.note_batch(base.now_ms, 1000 * END_S, GAUGES)
    suspect(base, GAUGES * are_suspects)
    base.run_to(END_S + 10).lack(GAUGES)
    segments = base.run_to(END_S + 25).radio.segments
    assert all(segment.is_for_presence for segment in segments)
    assert (bool(segments), bool(base.requests())) == (are_suspects, not are_suspects)


def test_a_node_that_is_heard_from_behind_suspects_is_pinged_through_them(base):
    suspect(base.run_to(END_S + 1), RELAYS)
    base.scheduler.monitor.heard(base.run_to(END_S + 2).now_ms, [GAUGES[-1]])
    assert [(node, order.ping) for _, node, order in base.run_to(END_S + 3).radio.orders] == [
        (GAUGES[-1], True)
    ]


def test_a_crowd_is_asked_when_half_of_its_time_has_gone_though_others_of_its_round_keep_coming(base):
    base.due, lacking = GAUGES, list(GAUGES)
    base.controller.statistics.spoke_ms[:] = 1000 * END_S
    base.radio.batch_frame_ms = 1000 * (END_S + 27)

    def one_comes():
        lacking.pop()
        lack(base, round_of(lacking, END_S))

    assert not base.run_to(END_S + 24).run_to(END_S + 29, one_comes).requests()
    assert base.run_to(END_S + 32, one_comes).requests()


def test_one_ignored_call_is_no_verdict(base):
    base.due, detector, states = GAUGES[: CROWD + 1], base.scheduler.monitor.detector, {}
    base.lack(base.due)
    base.run_to(END_S + 59, lambda: states.update({len(base.radio.segments): detector.state.max()}))
    assert states[1] == ALIVE != states[2]


def test_no_verdict_falls_before_the_second_call_has_had_its_time(base):
    base.due, detector = GAUGES[: CROWD + 1], base.scheduler.monitor.detector
    base.lack(base.due)
    first, second = base.run_to(END_S + 59).radio.segments[:2]
    assert first.flood.stamp_s < second.flood.stamp_s
    assert np.flatnonzero(detector.state != ALIVE).tolist() == base.due
    assert detector.suspected_ms[base.due].min() > 1000 * (second.flood.stamp_s + 2)


def test_a_source_that_answers_each_call_is_never_suspected_with_those_that_ignore_it(base):
    base.due, monitor = GAUGES[: CROWD + 2], base.scheduler.monitor
    *silent, answering = base.due

    def answer():
        assert monitor.detector.state[answering] == ALIVE
        if base.now_ms == base.scheduler.calls.sent_ms + 400:
            monitor.heard(base.now_ms, [answering])

    base.lack(base.due)
    base.run_to(END_S + 59, answer)
    assert np.flatnonzero(monitor.detector.state != ALIVE).tolist() == silent


def test_bands_that_would_fill_most_of_a_packet_are_left_out_of_a_page(base, monkeypatch):
    base.scheduler.calls._segments._frame_bytes = 16
    monkeypatch.setattr(WORKLOAD, "failing_bands", lambda joins: [((-20_000, 20_000),) * 32] * SIZE)
    joins, lacking = frozenset([join_of(FLASH_FLOOD, DEPLOYMENT)]), round_of([GAUGES[0], SIZE - 1], END_S)
    lack(base, {index: need._replace(joins=joins) for index, need in lacking.items()})
    assert {segment.bands for segment in base.run_to(END_S + 25).radio.segments} == {(NOTHING, NOTHING)}


def test_a_source_within_reach_is_not_held_back_by_a_call_for_a_dead_crowd(base):
    dead, living = GAUGES[-CROWD - 2 :], GAUGES[0]
    base.controller.statistics.spoke_ms[:] = 1000 * END_S
    suspect(base.run_to(END_S + 9), dead)
    base.run_to(END_S + 10).lack([living, *dead])
    assert (END_S + 10, living) in base.run_to(END_S + 11).radio.called
    assert living in [node for _, node in base.requests()]


@pytest.mark.parametrize("is_gathering", [False, True])
def test_a_crowd_is_not_called_while_the_head_of_its_branch_is_still_gathering(base, is_gathering):
    base.due, base.radio.due_ms = GAUGES, lambda end_ms: 20_000 if is_gathering else None
    base.round.delivered_ms[RELAYS] = 1000 * (END_S - 20)
    base.lack(GAUGES)
    assert bool(base.run_to(END_S + 23).radio.called) != is_gathering
    assert base.run_to(END_S + 26).radio.called


def test_floods_that_ask_nothing_do_not_keep_a_crowd_waiting_for_its_call(base):
    base.due, calls = GAUGES, base.scheduler.calls
    base.lack(GAUGES)
    while not base.radio.called:
        base.run_to(base.now_ms / 1000 + 1)
    until_ms = calls._until_ms
    while base.now_ms < until_ms + 1_000:
        calls.next_flood(base.run_to(base.now_ms / 1000 + 1).now_ms, is_bursty=False)
    assert len(base.requests()) > CROWD


def test_a_replay_that_cuts_a_call_short_asks_for_the_few_whose_deadline_is_near(base, monkeypatch):
    calls, few = base.scheduler.calls, GAUGES[:3]
    base.run_to(END_S + 42).lack(few)
    calls.next_flood(base.now_ms, is_bursty=False)
    base.radio.called.clear()
    monkeypatch.setattr(calls, "_is_wave_stranded", lambda now_ms: True)
    while calls.sent_ms == 1000 * (END_S + 42):
        base.run_to(base.now_ms / 1000 + 0.2)
    assert [index for _, index in base.radio.called] == few
