from collections import Counter
from contextlib import suppress
from random import Random
from typing import get_args

import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshjoin.net.timing import PACKET_LIFE_MS
from meshjoin.wire import codec
from meshjoin.wire import messages as m
from meshjoin.wire.bits import Malformed
from meshjoin.wire.frame import CLOCK_SKEW_MS
from tests.support.messages import END_MS, MESSAGES, NOW_MS, SHAPE, damaged, messages, noise, notes, patiently


def carried(message, delay_ms=0):
    return codec.decode(codec.encode(message, NOW_MS), NOW_MS + delay_ms, SHAPE)


def meaning(message):
    """Facts may come in any order. Tuples of different types are equal, so their text is compared."""
    parts = (sorted(map(repr, part)) if isinstance(part, list) else repr(part) for part in message)
    return type(message), *parts


@pytest.mark.parametrize("kind", get_args(m.Message))
@patiently
@given(data=st.data(), delay_ms=st.integers(-CLOCK_SKEW_MS, 2 * PACKET_LIFE_MS))
def test_a_message_means_the_same_however_long_it_was_on_its_way(kind, data, delay_ms):
    message = data.draw(MESSAGES[kind])
    assert meaning(carried(message, delay_ms)) == meaning(message)
    assert codec.encode(message, NOW_MS)[0] < 0x80, "the link layer needs the first bit"


@patiently
@given(st.lists(notes, max_size=2), st.integers(0, 10**6), st.integers(0, 200), st.data())
def test_a_relative_wave_hands_on_its_batch_with_only_padding_after_it(facts, number, length, data):
    bits = data.draw(st.integers(0, 2**length - 1))
    arrived = carried(m.Wave(None, facts, None, (number, bits, length)))
    low_bits, padded, padded_length = arrived.relative
    assert 0 <= padded_length - length < 8 and padded == bits << padded_length - length
    assert low_bits == number % (1 << codec.ROUND_BITS)
    assert sorted(map(repr, arrived.notes)) == sorted(map(repr, facts))


def test_a_band_that_came_just_after_the_end_of_its_first_round_can_be_confirmed():
    upward = m.Upward(0, [m.Confirm(7, issued_ms=END_MS + 1_000, end_ms=END_MS)])
    assert carried(upward) == upward


def test_a_span_of_readings_cannot_end_before_it_starts():
    with pytest.raises(Malformed):
        carried(m.Upward(0, [m.Hole(7, END_MS + 1_000, END_MS, False)]))


def test_a_spoilt_hole_is_told_from_a_reboot_of_the_same_span():
    holes = [m.Hole(node, 0, END_MS - 1_234, True, is_spoilt=node == 8) for node in (7, 8, 9)]
    assert sorted(carried(m.Upward(0, holes)).facts) == holes


def test_a_fact_in_a_crowd_takes_about_a_byte():
    crowd = [m.Bounded(node, END_MS - 30_000, END_MS, ((0, 79),)) for node in range(100, 900, 8)]
    assert len(codec.encode(m.Upward(0, crowd), NOW_MS)) < 1.25 * len(crowd)


def test_an_order_for_many_nodes_is_spelt_out_once():
    def size_bytes(nodes):
        order = m.Order(request=m.Request(END_MS - 30_000, END_MS, ((0, 79),)))
        branch = m.Branch(None, dict.fromkeys(range(nodes), m.Branch(order, {})))
        return len(codec.encode(m.Dispatch(END_MS, 0, False, branch), NOW_MS))

    assert size_bytes(21) - size_bytes(1) <= 20 * 2


def survives_a_relay(data):
    """Whatever can be read can be written again."""
    message = codec.decode(data, NOW_MS, SHAPE)
    codec.encode(message, NOW_MS + 5_000)
    return type(message)


@patiently
@given(messages, st.randoms(use_true_random=True))
def test_a_damaged_message_is_a_message_or_malformed(message, random):
    data = codec.encode(message, NOW_MS)
    for _ in range(40):
        with suppress(Malformed):
            survives_a_relay(damaged(data, random))


def test_random_bytes_are_a_message_or_malformed():
    random, outcomes = Random(1), Counter()
    for data in (b"", *(noise(random) for _ in range(20_000))):
        try:
            outcomes[survives_a_relay(data)] += 1
        except Malformed:
            outcomes[Malformed] += 1
    assert outcomes.keys() == {*get_args(m.Message), Malformed}


def test_a_route_cannot_be_deep_enough_to_overflow_the_stack():
    branch = m.Branch(m.Order(ping=True), {})
    for _ in range(250):
        branch = m.Branch(None, {1: branch})
    with pytest.raises(Malformed):
        carried(m.Dispatch(END_MS, 0, False, branch))


def test_a_few_bytes_cannot_stand_for_more_facts_than_they_have_bits():
    data = codec.encode(m.Upward(0, [m.Alive(1)] * 4_000), NOW_MS)
    assert 8 * len(data) >= 4_000
    with pytest.raises(Malformed):
        codec.decode(data[:40], NOW_MS, SHAPE)
