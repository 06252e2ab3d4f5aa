"""Two links, and air between them that loses, repeats and reorders frames as each test likes."""

from random import Random

import pytest

from meshjoin.deployment import Radio
from meshjoin.node.link import Link
from meshjoin.net.pools import Memory
from meshjoin.net.ports import NEVER
from meshjoin.wire.frame import BROADCAST
from meshjoin.wire.seal import COUNTS_PER_MS

KEY, RADIO, FRAME_MS = bytes(16), Radio(), 30
BURSTY = Radio(loss_burst_ms=1_000)
SENDER, RECEIVER = 1, 2
TRAIN = bytes(range(4 * (RADIO.payload_bytes - 1)))
MINUTE_MS = 60_000


class Pair:
    """`lose` and `lose_ack` are asked about each frame, by its place in the order of transmission."""

    def __init__(
        self, lose=lambda number: False, lose_ack=lambda number: False, ram_bytes=32_768, radio=RADIO
    ):
        self.radio = radio
        self.now_ms, self.lose, self.lose_ack, self.ram_bytes = 1_000, lose, lose_ack, ram_bytes
        self.links, self.memories, self.sent, self.given_up = {}, {}, [], []
        self.delivered = {SENDER: [], RECEIVER: []}
        self.boot(SENDER)
        self.boot(RECEIVER)

    def boot(self, node):
        self.now_ms += 10
        self.memories[node] = Memory(self.ram_bytes)
        self.links[node] = Link(node, KEY, self.radio, self.memories[node], self.now_ms)

    def send(self, data, src=SENDER):
        return self.links[src].send(self.now_ms, SENDER + RECEIVER - src, data)

    def hear(self, frame):
        node = SENDER + RECEIVER - frame.src
        self.delivered[node] += self.links[node].on_frame(self.now_ms, frame)

    def step(self):
        """Each radio sends one frame, if it has any. False once there is nothing left to do."""
        for link in self.links.values():
            if link.wake_at_ms <= self.now_ms:
                link.on_timer(self.now_ms)
            self.now_ms += FRAME_MS
            if link.outbox:
                frame, number = link.outbox.pop(0), len(self.sent)
                self.sent.append(frame)
                if heard := not self.lose(number):
                    self.hear(frame)
                acked = heard and frame.wants_ack and not self.lose_ack(number)
                self.given_up += link.on_sent(self.now_ms, frame.dst, acked)
        return any(link.outbox or link.wake_at_ms != NEVER for link in self.links.values())

    def settle(self):
        while self.step():
            pass
        return self.delivered[RECEIVER]

    def held_bytes_after_a_rest(self):
        """Old trains and parts are let go when the link is next used."""
        self.now_ms, self.lose, self.lose_ack = self.now_ms + MINUTE_MS, *[lambda number: False] * 2
        for src in self.links:
            self.send(b"!", src)
        self.settle()
        return sum(
            memory.queue.used_bytes + memory.reassembly.used_bytes for memory in self.memories.values()
        )

    def nonces_reused(self):
        first = {}
        return [
            f
            for f in self.sent
            if first.setdefault((f.src, f.counter), f.payload + f.tag) != f.payload + f.tag
        ]


def test_a_train_in_clear_air_is_acknowledged_once():
    pair = Pair()
    pair.send(TRAIN)
    assert pair.settle() == [TRAIN]
    assert [frame.wants_ack for frame in pair.sent] == [False, False, False, True]


@pytest.mark.parametrize("radio", [RADIO, BURSTY])
@pytest.mark.parametrize("acks_lost", [0, 3])
def test_a_train_arrives_once_whichever_of_the_first_frames_are_lost(acks_lost, radio):
    for pattern in range(1 << 8):
        pair = Pair(
            lambda number, lost=pattern: lost >> number & 1,
            lambda number: number < 4 + acks_lost,
            radio=radio,
        )
        pair.send(TRAIN)
        assert pair.settle() == [TRAIN], f"{pattern:08b}"
        assert pair.held_bytes_after_a_rest() == 0


def test_only_the_lost_frame_is_repeated_and_later_packets_wait_for_it():
    pair = Pair(lose=lambda number: number == 1)
    pair.send(TRAIN)
    pair.send(b"after")
    assert pair.settle() == [TRAIN, b"after"]
    assert len([frame for frame in pair.sent if frame.src == SENDER]) == 4 + 1 + 1


def test_in_bursty_air_a_long_packet_arrives_while_nothing_at_all_gets_back():
    pair = Pair(lose=lambda number: number in (1, 2), lose_ack=lambda number: True, radio=BURSTY)
    pair.send(2 * TRAIN)
    assert pair.settle() == [2 * TRAIN]
    assert {frame.src for frame in pair.sent} == {SENDER}
    assert pair.links[RECEIVER].rejected_frames == 0


def test_in_bursty_air_a_neighbour_is_not_given_up_for_a_spell_six_times_the_usual():
    pair = Pair(radio=BURSTY)
    pair.lose = lambda number: pair.now_ms < 7_000
    pair.send(TRAIN)
    assert pair.settle() == [TRAIN] and pair.given_up == []


def test_packets_for_a_dead_neighbour_are_handed_back_within_seconds():
    pair = Pair(lose=lambda number: True)
    pair.send(TRAIN)
    pair.send(b"after")
    assert pair.settle() == [] and pair.given_up == [TRAIN, b"after"]
    assert pair.now_ms < 5_000 and pair.memories[SENDER].queue.used_bytes == 0


def test_a_broadcast_is_not_repeated():
    pair = Pair(lose=lambda number: True)
    pair.links[SENDER].send(pair.now_ms, BROADCAST, b"beacon")
    pair.settle()
    assert (len(pair.sent), pair.given_up) == (1, [])


def test_a_full_queue_turns_the_newcomer_away_and_delivers_the_rest():
    pair = Pair(ram_bytes=4_096)
    taken = [data for number in range(40) if pair.send(data := bytes([number]) + TRAIN)]
    assert 0 < len(taken) < 40 and pair.settle() == taken


def test_a_gap_list_is_never_sealed_again_as_data():
    """Gap lists name packets by the low bits of their counters, which those of a gap list may share."""
    pair = Pair()
    for src in (SENDER, RECEIVER):
        pair.send(TRAIN, src)
    for link in pair.links.values():
        *_, last = train = [link.outbox.pop(0) for _ in range(4)]
        for frame in train:
            link.on_sent(pair.now_ms, frame.dst, frame is last)
        pair.sent.append(last)
    pair.now_ms += (1 << 16) // COUNTS_PER_MS
    for last in pair.sent:
        pair.hear(last)
    pair.settle()
    assert pair.nonces_reused() == []


@pytest.mark.parametrize("radio", [RADIO, BURSTY])
@pytest.mark.parametrize("seed", range(30))
def test_no_air_and_no_reboot_can_corrupt_or_repeat_a_packet(seed, radio):
    random = Random(seed)
    loss = random.choice([0.05, 0.15, 0.4, 0.7])
    pair = Pair(
        *[lambda number: random.random() < loss] * 2, ram_bytes=random.choice([2_048, 32_768]), radio=radio
    )
    sent = {SENDER: [], RECEIVER: []}
    for _ in range(1_500):
        node, chance = random.choice([SENDER, RECEIVER]), random.random()
        if chance < 0.1:
            sent[node].append(random.randbytes(random.choice([8, 39, 40, 78, 200])))
            pair.send(sent[node][-1], node)
        elif chance < 0.3 and pair.sent:
            pair.hear(random.choice(pair.sent[-20:]))  # a copy, or a lost frame that comes out of turn
        elif chance < 0.305:
            pair.boot(node)
        pair.step()
    for node, packets in pair.delivered.items():
        assert packets and len(packets) == len(set(packets))
        assert set(packets) <= set(sent[SENDER + RECEIVER - node])
    pair.settle()
    assert pair.nonces_reused() == []
    assert pair.held_bytes_after_a_rest() == 0
