"""What keeps a relative wave from being misread, with rounds so short that four fit the life of a frame."""

from dataclasses import replace

import pytest

from meshjoin.wire import messages as m
from meshjoin.wire.seal import sealed_ms
from tests.support.basin import SETTINGS, compiled
from tests.support.channel import Air

ROUND_MS, END_MS, GAUGE = 5_000, 120_000, 1
QUERY, SHORTER = (compiled("totals", sizes_s=(20,), round_ms=ms) for ms in (ROUND_MS, 4_000))


def in_step():
    """Just before the round that ends at END_MS."""
    air = Air((0, GAUGE), settings=replace(SETTINGS, deadline_ms=2 * ROUND_MS))
    air.collecting(QUERY, {GAUGE: 0}).run_to(END_MS - 1)
    assert air.said(m.Wave)[-1].message.relative
    air.log.clear()
    return air


def relative_sealed_ms(air):
    return [sealed_ms(sent.at_ms, sent.frame) for sent in air.said(m.Wave) if sent.message.relative]


def held_up(air):
    """The wave of that round waits in the queue, behind a packet that is tried again and again."""
    air.lose = lambda sent: sent.frame.src == GAUGE
    node = air.programs[GAUGE]
    node._transport.deliver(air.now_ms, 0, m.Wake(), tries=1_000)
    node._transport.neighbours.entry(0).etx = 3.5  # so waves are acknowledged
    return air


def test_a_lost_wave_that_is_replayed_four_rounds_later_is_not_taken_for_that_round():
    (air := in_step()).lose = lambda sent: sent.frame.src == GAUGE
    lost = air.run_for(100).said(m.Wave)[0]
    air.run_to(END_MS + 900).lose = lambda sent: sent.frame == lost.frame
    air.programs[GAUGE].collection.on_poll(air.now_ms, 0, packed=True)
    air.run_to(END_MS + 4 * ROUND_MS).root.batches.clear()
    air.root.on_frame(air.now_ms, lost.frame)
    assert lost.message.relative and not air.root.batches


def test_a_relative_wave_that_has_waited_four_rounds_in_the_queue_is_never_sealed():
    air = held_up(in_step()).run_for(100)
    air.frozen.add(GAUGE)
    air.run_to(END_MS + 4 * ROUND_MS).lose = lambda sent: False
    air.frozen.clear()
    assert not relative_sealed_ms(air.run_for(2_000))


def test_a_node_that_wakes_four_rounds_after_the_end_sends_that_round_in_full():
    air = in_step()
    air.programs[GAUGE].collection.children.enrol(air.now_ms, 3, END_MS, 2_000)
    air.run_for(100).frozen.add(GAUGE)
    air.run_to(END_MS + 4 * ROUND_MS).frozen.clear()
    assert air.run_for(500).said(m.Wave)[0].message.packed.end_ms == END_MS


@pytest.mark.parametrize("is_queued", [False, True])
def test_after_a_change_of_the_round_no_earlier_wave_is_sealed_as_a_relative_one(is_queued):
    air = (held_up(in_step()) if is_queued else in_step()).run_for(1_500)
    (collection := air.programs[GAUGE].collection).follow(air.now_ms, SHORTER.plan)
    collection.on_poll(air.now_ms, 0, packed=False)
    air.log.clear()
    air.lose = lambda sent: False
    assert not relative_sealed_ms(air.run_for(2_000))


def test_after_a_change_of_the_round_none_is_closed_that_had_already_ended():
    air = in_step().run_to(END_MS + 4_500)
    node = air.programs[GAUGE]
    node._plans.publish(air.now_ms // 1000, SHORTER.log)
    node._follow_plan(air.now_ms)
    batches = [sent.message.packed for sent in air.run_for(9_000).said(m.Wave) if sent.message.packed]
    assert min(each.end_ms for each in batches if each.checksum == SHORTER.plan.checksum) > END_MS + 4_500


def test_after_a_reboot_waves_are_full_for_five_of_the_longest_rounds_and_then_short_again():
    (air := in_step()).boot(GAUGE)
    air.run_for(3_000).order([GAUGE], m.Order(0)).run_for(60_000)
    assert END_MS + 5 * ROUND_MS <= min(relative_sealed_ms(air)) < END_MS + 7 * ROUND_MS


def test_a_poll_for_a_wave_that_may_no_longer_be_relative_gets_it_in_full():
    air = in_step().run_for(1_500)
    (collection := air.programs[GAUGE].collection).follow(air.now_ms, SHORTER.plan)
    collection.on_poll(air.now_ms, 0, packed=False)
    assert air.run_for(500).said(m.Wave)[-1].message.packed.end_ms == END_MS
