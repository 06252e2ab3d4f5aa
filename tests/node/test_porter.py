"""A child and its parent, and air that may do anything to the rounds between them."""

from random import Random

import pytest

from meshjoin.node.porter import Porter
from meshjoin.wire import series
from meshjoin.wire.messages import Bundle, Claim, Lane, Topic
from tests.node.test_link import RECEIVER, SENDER, Pair
from tests.wire.strategies import CADENCE, TICK_MS

SCATTERED = range(0, 400, 20)


class Porters(Pair):
    def __init__(self, **options):
        self.porters, self.said, self.heard = {}, [], []
        super().__init__(**options)

    def boot(self, node):
        super().boot(node)
        self.porters[node] = Porter(self.links[node], self.memories[node], CADENCE, self.now_ms)

    def say(self, topic, slots, sending=(), on_trust=True):
        """As a relay does. Those that are `sending` have a reading that tells them apart."""
        porter, start_ms, end_ms = self.porters[SENDER], topic.start_ms, topic.end_ms
        coded = {slot: series.encode([(start_ms, (slot,))], start_ms, end_ms, CADENCE) for slot in sending}
        facts = [Claim(topic, slot, coded.get(slot)) for slot in slots]
        self.said += facts
        self.now_ms = max(self.now_ms, end_ms)
        while facts:
            part, facts = porter.cut(self.now_ms, RECEIVER, Bundle(Lane.ROUND, facts, topic))
            porter.send(self.now_ms, RECEIVER, part, on_trust=on_trust)

    def prod(self):
        self.links[SENDER].repeat_trusted(self.now_ms, RECEIVER, until_acknowledged=False)

    def hear(self, frame):
        node = SENDER + RECEIVER - frame.src
        for data in self.links[node].on_frame(self.now_ms, frame):
            message = self.porters[node].read(self.now_ms, frame.src, data)
            self.heard += message.facts if isinstance(message, Bundle) else []

    def step(self):
        is_busy, self.given_up = super().step(), []
        return is_busy

    def round_bytes(self, number, slots):
        before = len(self.sent)
        self.say(round_of(number), slots)
        self.settle()
        return sum(len(frame.payload) for frame in self.sent[before:] if frame.src == SENDER)


def round_of(number, ticks=1):
    return Topic(number * TICK_MS, ticks * TICK_MS)


def test_sources_that_spoke_in_the_round_before_are_not_named_again():
    pair = Porters()
    first, second = (pair.round_bytes(number, SCATTERED) for number in (1, 2))
    assert 4 * second < first and pair.heard == pair.said


def test_a_parent_that_has_rebooted_loses_one_round_and_is_then_told_in_full():
    pair = Porters()
    pair.round_bytes(1, SCATTERED)
    pair.boot(RECEIVER)
    for number in (2, 3, 4):
        pair.round_bytes(number, SCATTERED)
    assert pair.heard == [claim for claim in pair.said if claim.topic != round_of(2)]


def test_the_tail_of_a_round_that_overtakes_the_next_is_not_taken_for_its_roster():
    pair = Porters(lose=lambda number: number < 2)
    pair.say(round_of(1), [7])
    pair.settle()
    pair.say(round_of(2), [7], sending=[7])
    pair.settle()
    pair.say(round_of(1), [8], on_trust=False)
    pair.settle()
    pair.prod()
    pair.settle()
    assert pair.heard == [Claim(round_of(1), 8)]


@pytest.mark.parametrize("seed", range(40))
def test_no_air_and_no_reboot_makes_a_parent_hear_a_claim_that_its_child_did_not_send(seed):
    """Few slots and small packets, so that rosters which differ are often of one size."""
    random = Random(seed)
    loss = random.choice([0.1, 0.3, 0.5])
    pair = Porters(lose=lambda _: random.random() < loss, ram_bytes=random.choice([1_024, 32_768]))
    for number in range(3, 400):
        for _ in range(random.randint(1, 3)):
            topic = round_of(number - (random.random() < 0.3), random.choice([1, 1, 1, 2]))
            slots = random.sample(range(12), random.choice([1, 1, 1, 2]))
            pair.say(topic, slots, slots[: random.randrange(3)], on_trust=random.random() < 0.7)
            for _ in range(random.randrange(6)):
                pair.step()
            if (chance := random.random()) < 0.4:
                pair.prod()
            elif chance < 0.6 and pair.sent:
                pair.hear(random.choice(pair.sent[-5:]))  # a copy, or a lost frame that comes out of turn
            elif chance < 0.61:
                pair.boot(random.choice([SENDER, RECEIVER]))
        pair.settle()
    assert len(pair.heard) > 100 and set(pair.heard) <= set(pair.said)
    assert pair.nonces_reused() == []
