"""Requests down a source route, and what the sources say on the way back."""

from dataclasses import replace

import pytest

from meshjoin.deployment import Hardware
from meshjoin.net.timing import usual_shape
from meshjoin.node.source import ANSWER_BYTES
from meshjoin.wire import band, series
from meshjoin.wire import messages as m
from meshjoin.wire.facts import held_bytes
from tests.support.basin import PERIOD_MS, SETTINGS
from tests.support.channel import Air

PING = m.Branch(m.Order(ping=True), {})
TREE = m.Branch(None, {2: m.Branch(m.Order(ping=True), {4: PING}), 3: PING})


def forked(*spare_links):
    air = Air((0, 1, 2, 4), (1, 3), *spare_links).surveyed().run_to(100_000)
    air.root.facts.clear()
    return air


def answer(air, start_ms, end_ms, within=band.NOTHING):
    air.order([1], m.Order(request=m.Request(start_ms, end_ms, within))).run_for(5_000)
    return sorted(
        (fact for reply in air.root.replies for fact in reply.facts), key=lambda fact: fact.start_ms
    )


def test_the_replies_of_a_whole_tree_come_back_in_one_packet():
    air = forked().dispatch(1, TREE).run_for(2_000)
    assert air.root.replies == [m.Reply(100_000, True, [m.Alive(2), m.Alive(3), m.Alive(4)])]
    assert [program.memory.queue.used_bytes for node, program in air.programs.items() if node] == [0] * 4


def test_an_order_that_wants_no_reply_gets_none():
    assert forked().order([1, 2, 4], m.Order(awake=True)).run_for(10_000).said(m.Reply) == []


def test_a_branch_that_cannot_be_reached_is_reported_in_its_place():
    (air := forked()).crash(2)
    (reply,) = air.dispatch(1, TREE).run_for(5_000).root.replies
    assert (reply.last, reply.facts) == (True, [m.Broken(1, 2), m.Alive(3)])


def test_a_branch_that_dies_with_the_order_is_waited_for_only_so_long_and_its_child_takes_a_detour():
    air = forked((4, 3)).dispatch(1, TREE)
    air.run_to(110_000, lambda: air.said(m.Dispatch, src=2)).crash(2)
    replies = [(reply.last, reply.facts) for reply in air.run_for(10_000).root.replies]
    assert (replies, air.root.facts) == ([(False, [m.Alive(3)]), (True, [])], [m.Alive(4)])


def test_a_source_sends_the_readings_of_the_span_or_says_that_they_lie_within_the_band():
    (logged,) = answer(forked(), 30_000, 60_000, ((0, 89),))
    readings = series.decode(logged.series, 30_000, 60_000, usual_shape(SETTINGS))
    assert readings == [(ts, (90,)) for ts in range(30_701, 60_000, PERIOD_MS)]
    assert answer(forked(), 30_000, 60_000, ((0, 90),)) == [m.Bounded(1, 30_000, 60_000, ((0, 90),))]


def test_a_source_does_not_vouch_for_the_future_or_for_a_time_when_it_was_down():
    (air := forked()).crash(1)
    air.run_to(150_000).boot(1)
    before, hole, after = answer(air.run_to(200_000), 60_000, 300_000, ((0, 90),))
    assert hole == m.Hole(1, before.end_ms, after.start_ms, rebooted=True)
    assert before.end_ms <= 100_000 and 150_000 <= after.start_ms < after.end_ms < 201_000


def test_a_long_answer_begins_with_the_newest_and_leaves_the_rest_to_be_asked_again():
    air = Air((0, 1))
    air.measure = lambda node, now_ms: (now_ms**2 % 30_011,)
    facts = answer(air.run_to(8_000_000), 0, 7_000_000)
    assert facts[0].start_ms > 0 and [fact.end_ms for fact in facts] == [
        *(f.start_ms for f in facts[1:]),
        7_000_000,
    ]


@pytest.mark.parametrize("ram_bytes", [2_048, 32_768])
@pytest.mark.parametrize("reboots", [1, 100])
def test_to_ask_again_for_whatever_is_still_lacking_brings_every_reading_in_the_end(ram_bytes, reboots):
    """The newest readings lie within the band, and bounds leave a span lacking."""
    air = Air((0, 1), settings=replace(SETTINGS, hardware=Hardware(ram_bytes=ram_bytes)))
    air.measure = lambda node, now_ms: (100 + now_ms**2 % 30_011 if now_ms < 7_000_000 else 0,)
    for reboot in range(reboots):
        air.run_to(7_010_000 + 20_000 * reboot).boot(1)
    end_ms, times = air.run_for(60_000).now_ms, set()
    while len(times) < 700:
        air.root.replies.clear()
        facts = answer(air, 0, end_ms, ((0, 90),))
        for fact in (fact for fact in facts if isinstance(fact, m.Logged)):
            readings = series.decode(fact.series, fact.start_ms, fact.end_ms, usual_shape(SETTINGS))
            times |= {ts for ts, _ in readings if ts < 7_000_000}
        assert facts and facts[0].start_ms < end_ms
        assert len(times) == 700 or not any(isinstance(fact, m.Bounded) for fact in facts)
        end_ms = facts[0].start_ms


def test_a_reply_that_is_too_long_for_one_packet_still_reaches_the_base():
    air = forked().dispatch(1, TREE)
    air.run_to(110_000, lambda: air.said(m.Dispatch, src=1))
    wide = tuple((-20_000, 20_000) for _ in range(32))
    facts = [m.Bounded(2, start_ms, start_ms + 1, wide) for start_ms in range(30)]
    air.programs[1]._replies.add(air.now_ms, 2, m.Reply(100_000, False, facts))
    assert sorted(fact for fact in air.run_for(20_000).root.facts if type(fact) is m.Bounded) == facts


def test_a_relay_whose_queue_has_no_room_for_a_reply_to_wait_passes_it_on_at_once():
    air = forked().order([1, 2], m.Order(request=m.Request(0, 90_000, band.NOTHING)))
    air.run_to(110_000, lambda: air.said(m.Dispatch, src=1))
    (queue := air.programs[1].memory.queue).take(queue.capacity_bytes - queue.used_bytes)
    replies = air.run_for(5_000).root.replies
    assert [type(fact) for reply in replies for fact in reply.facts] == [m.Logged]


def test_an_answer_that_is_nothing_but_holes_and_short_stretches_is_cut_too():
    air = Air((0, 1))
    air.measure = lambda node, now_ms: (0,)
    for reboot in range(1, 100):
        air.run_to(20_000 * reboot).boot(1)
    facts = answer(air.run_for(60_000), 0, air.now_ms, ((0, 90),))
    assert facts and sum(map(held_bytes, facts)) < 2 * ANSWER_BYTES
