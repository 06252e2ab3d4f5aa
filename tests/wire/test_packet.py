from collections import Counter
from contextlib import suppress
from random import Random

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from meshjoin.deployment import MAX_NODE_ID
from meshjoin.wire import packet
from meshjoin.wire.bits import Malformed
from meshjoin.wire.cadence import PACKET_LIFE_MS
from meshjoin.wire.messages import Branch, Bundle, Claim, Dispatch, Lane, Order, Topic, Watch
from tests.wire.strategies import CADENCE, NOW_MS, ROUND_END_MS, TICK_MS, bundles, dispatches, greetings

delays_ms = st.integers(0, 2 * PACKET_LIFE_MS)
patiently = settings(deadline=None, suppress_health_check=[HealthCheck.too_slow])


def carried(message, delay_ms=0):
    return packet.decode(packet.encode(message, NOW_MS, CADENCE), NOW_MS + delay_ms, CADENCE)


@patiently
@given(dispatches | greetings, delays_ms)
def test_a_message_means_the_same_however_long_it_was_on_its_way(message, delay_ms):
    assert repr(carried(message, delay_ms)) == repr(message)


@patiently
@given(bundles(), delays_ms)
def test_a_bundle_keeps_its_facts_in_whatever_order(bundle, delay_ms):
    arrived = carried(bundle, delay_ms)
    assert arrived._replace(facts=[]) == bundle._replace(facts=[])
    assert Counter(map(repr, arrived.facts)) == Counter(set(map(repr, bundle.facts)))  # each once


def test_the_quiet_sources_under_one_relay_take_a_few_bytes():
    topic = Topic(ROUND_END_MS, TICK_MS)
    bundle = Bundle(Lane.ROUND, [Claim(topic, slot) for slot in range(300, 340)], topic)
    assert len(packet.encode(bundle, NOW_MS, CADENCE)) <= 8


@patiently
@given(bundles() | dispatches, st.randoms(use_true_random=True))
def test_a_damaged_message_is_a_message_or_malformed(message, random):
    data = packet.encode(message, NOW_MS, CADENCE)
    for _ in range(20):
        flipped = (int.from_bytes(data) ^ 1 << random.randrange(8 * len(data))).to_bytes(len(data))
        for damaged in (flipped, data[: random.randrange(len(data))]):
            with suppress(Malformed):
                packet.decode(damaged, NOW_MS, CADENCE)


def test_random_bytes_are_a_message_or_malformed():
    random, outcomes = Random(1), Counter()
    for _ in range(10_000):
        alphabet = random.choice([range(256), (0, 255), (0, 0, 1, 128), (255, 255, 255, 170)])
        data = bytes(random.choices(alphabet, k=random.choice([0, 1, 3, 10, 39, 312])))
        try:
            outcomes[type(packet.decode(data, NOW_MS, CADENCE)).__name__] += 1
        except Malformed:
            outcomes["malformed"] += 1
    assert outcomes.keys() >= {"Bundle", "Dispatch", "Beacon", "malformed"}


def test_a_few_bytes_cannot_stand_for_more_claims_than_a_mesh_has_nodes():
    topics = [Topic(ROUND_END_MS, TICK_MS, cell) for cell in (1, 2)]
    bundle = Bundle(Lane.TREE, [Claim(topic, slot) for topic in topics for slot in range(MAX_NODE_ID)])
    with pytest.raises(Malformed):
        carried(bundle)


def test_a_route_cannot_be_deep_enough_to_overflow_the_stack():
    branch = Branch(Order(ping=True), {})
    for _ in range(250):
        branch = Branch(None, {1: branch})
    with pytest.raises(Malformed):
        carried(Dispatch(ROUND_END_MS, branch))


def test_a_band_cannot_end_at_an_earlier_bound_that_lies_below_its_start():
    """A relay that passed it on without that earlier bound would have no way to write it."""
    upside_down = Branch(Order(watch=Watch(((500, 0),), TICK_MS)), {})
    with pytest.raises(Malformed):
        carried(Dispatch(ROUND_END_MS, Branch(Order(watch=Watch(((0, 9),), TICK_MS)), {1: upside_down})))
