"""One child and its parent: a wave is sent once, and what is lost is asked for."""

from itertools import count
from random import Random

import pytest

from meshjoin.net.children import NACKS, Children
from meshjoin.net.pools import Memory
from meshjoin.net.ports import Outbox
from meshjoin.net.transport import Transport
from meshjoin.wire import messages as m
from meshjoin.wire.batch import Batch, write_batch
from meshjoin.wire.bits import BitWriter
from tests.support.basin import ROUND_MS, SETTINGS, compiled
from tests.support.channel import KEY, first
from tests.support.in_step import END_MS, in_step


def transcript(air):
    """Of the round, which must have brought the parent one batch."""
    air.run_to(END_MS + 20_000)
    assert [batch.end_ms for batch in air.root.batches] == [END_MS]
    return [(type(sent.message), sent.frame.wants_ack) for sent in air.log]


def test_in_clear_air_a_round_is_one_short_frame_and_no_acknowledgement():
    air = in_step()
    assert transcript(air) == [(m.Wave, False)]
    assert len(air.log[0].frame.payload) < 5


def test_a_lost_wave_is_nacked_and_the_same_frame_comes_again():
    (air := in_step()).lose = first(1, m.Wave)
    assert transcript(air) == [(m.Wave, False), (m.Nack, False), (m.Wave, False)]
    assert air.log[0].frame == air.log[2].frame and air.log[2].at_ms < END_MS + 1_000


def test_when_the_nacks_are_lost_too_the_parent_polls():
    (air := in_step()).lose = lambda sent: not sent.frame.wants_ack
    assert transcript(air) == [(m.Wave, False), *[(m.Nack, False)] * NACKS, (m.Poll, True), (m.Wave, True)]


def test_whichever_of_the_first_frames_are_lost_the_round_arrives_once_and_the_next_is_short_again():
    air = in_step()
    for pattern in range(1 << 6):
        air.log.clear()
        air.lose = lambda sent, lost=pattern: lost >> len(air.log) - 1 & 1
        air.run_for(ROUND_MS).lose = lambda sent: False
        air.run_for(ROUND_MS)
        assert air.said(m.Wave)[-1].message.relative, f"{pattern:06b}"
    assert [batch.end_ms for batch in air.root.batches] == list(range(END_MS, air.now_ms, ROUND_MS))


@pytest.mark.parametrize("lost", [0, 1, -1])
def test_of_a_long_wave_only_the_frame_that_was_lost_is_repeated(lost):
    def after_a_wild_round():
        air, random = in_step({1: 0, 3: 1, 5: 1, 7: 1, 9: 1, 11: 1, 13: 1}), Random(1)
        air.measure = lambda node, now_ms: (random.randrange(1, 30_000),)
        return air.run_for(2 * ROUND_MS)

    def frames_up(air):
        air.log.clear()
        return [sent.frame for sent in air.run_for(ROUND_MS).log if sent.frame[:2] == (1, 0)]

    frames, air = frames_up(after_a_wild_round()), after_a_wild_round()
    tries = count()
    air.lose = lambda sent: sent.frame == frames[lost] and not next(tries)
    assert len(frames) > 2 and frames_up(air) == [*frames, frames[lost]]
    assert air.root.batches[-1].covered.bit_count() == 7


def test_a_child_that_has_died_is_given_up_within_seconds_and_then_costs_nothing():
    (air := in_step()).crash(1)
    assert air.run_to(END_MS + 5_000, lambda: air.root.given_up).now_ms < END_MS + 5_000
    air.run_for(5 * ROUND_MS)
    assert air.root.given_up == [(1, m.Poll)] * 2 and air.log[-1].at_ms < END_MS + 5_000
    assert air.root.transport.memory.contexts.used_bytes == 0


def test_a_parent_that_has_forgotten_the_round_before_is_sent_this_one_in_full():
    air = in_step()
    air.root.children = Children(air.root.transport)
    assert transcript(air) == [(m.Wave, False), (m.Poll, True), (m.Wave, True)]
    assert air.log[0].message.relative and air.log[2].message.packed


def varied(node, now_ms):
    return (50 + now_ms // 10_000 * 7 % 40,)


def assert_read_as_measured(air):
    for batch in air.root.batches:
        times = range(batch.end_ms - ROUND_MS + 701, batch.end_ms, 10_000)
        assert [[values for _, values in kept] for kept in batch.tuples.values()] == [
            [varied(1, ts) for ts in times]
        ]


def learnt():
    (air := in_step()).measure = varied
    air.run_for(3 * ROUND_MS).root.batches.clear()
    air.log.clear()
    return air


def test_after_a_poll_both_ends_learn_afresh_from_the_full_batch():
    air = learnt()
    air.root.children = Children(air.root.transport)
    air.run_for(4 * ROUND_MS)
    assert (len(air.said(m.Poll)), len(air.root.batches)) == (1, 4)
    assert_read_as_measured(air)


def test_a_child_that_starts_afresh_while_its_parent_goes_on_costs_one_poll_and_no_wrong_reading():
    """The parent has read the wave by the time that its poll arrives, so it ignores the full one."""
    air = learnt().run_for(5_000)
    air.root.transport.deliver(air.now_ms, 1, m.Poll(packed=True))
    air.run_for(4 * ROUND_MS)
    assert (len(air.said(m.Poll)), len(air.root.batches)) == (2, 5)
    assert_read_as_measured(air)


def test_a_batch_is_never_read_against_any_but_the_one_that_it_was_coded_against():
    """The child promised to skip a round, spoke in it after all, and that wave was lost."""
    plan = compiled("totals").plan
    children = Children(Transport(0, SETTINGS, KEY, Outbox(), Memory(32_768), Random(1)))
    heard, lost, latest = (
        Batch(n * ROUND_MS, covered) for n, covered in ((1, 0b111), (2, 0b001), (3, 0b001))
    )
    write_batch(out := BitWriter(), heard, plan)
    wave = m.Wave((2, 400), [], m.Packed(0, heard.end_ms, plan.checksum, out.to_bytes()))
    assert children.on_wave(heard.end_ms + 100, heard.end_ms, 1, wave, plan, plan.checksum) == heard
    write_batch(out := BitWriter(), latest, plan, write_batch(BitWriter(), lost, plan))
    wave = m.Wave(None, [], None, (3, out.bits, out.length))
    assert children.on_wave(latest.end_ms + 100, latest.end_ms, 1, wave, plan, plan.checksum) is None


def test_a_child_that_was_given_up_in_a_burst_is_polled_once_more_and_its_wave_arrives():
    (air := in_step()).lose = lambda sent: not air.root.given_up
    assert transcript(air)[-2:] == [(m.Poll, True), (m.Wave, True)] and air.root.given_up == [(1, m.Poll)]


def refusing_once(monkeypatch, transport, kind):
    """As a full queue would. Returns a list that takes what was refused."""
    refused, deliver = [], transport.deliver

    def deliver_unless_first(now_ms, dst, message, *options):
        if isinstance(message, kind) and not refused:
            refused.append(message)
            return False
        return deliver(now_ms, dst, message, *options)

    monkeypatch.setattr(transport, "deliver", deliver_unless_first)
    return refused


def test_a_poll_that_the_link_refuses_is_tried_again(monkeypatch):
    (air := in_step()).lose = lambda sent: not sent.frame.wants_ack
    refused = refusing_once(monkeypatch, air.root.transport, m.Poll)
    assert transcript(air)[-2:] == [(m.Poll, True), (m.Wave, True)] and refused


def test_after_an_enrolment_that_the_link_refuses_the_wave_is_acknowledged(monkeypatch):
    air = in_step().run_to(END_MS + 5_000)
    refused = refusing_once(monkeypatch, air.programs[1]._transport, m.Enrol)
    air.programs[1].collection.on_reboot(air.now_ms, 0)
    waves = air.run_for(ROUND_MS).said(m.Wave, since_ms=END_MS + ROUND_MS)
    assert refused and [sent.frame.wants_ack for sent in waves] == [True]


def test_a_second_poll_that_finds_the_link_busy_is_only_put_off():
    transport = Transport(0, SETTINGS, KEY, Outbox(), Memory(4_096), Random(1))
    (children := Children(transport)).enrol(0, 1, END_MS, 200)
    children.give_up(END_MS + 3_000, 1)
    transport.deliver(END_MS + 3_000, 1, m.Wake())
    children.on_timer(due_ms := children.wake_at_ms)
    assert due_ms < children.wake_at_ms < due_ms + 1_000


def test_a_relay_that_has_failed_both_polls_is_polled_once_more_when_its_link_works():
    transport = Transport(0, SETTINGS, KEY, Outbox(), Memory(4_096), Random(1))
    (children := Children(transport)).enrol(0, 1, END_MS, 200)
    for after_ms in (3_000, 6_000):
        children.give_up(END_MS + after_ms, 1)
    children.on_contact(END_MS + 9_000, 1)
    children.on_timer(children.wake_at_ms)
    assert transport.holds(1, m.Poll)
    children.give_up(END_MS + 12_000, 1)
    children.on_contact(END_MS + 13_000, 1)
    assert 1 not in children
