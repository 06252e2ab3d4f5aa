"""Packets over one link, through loss, repeats and reordering."""

from dataclasses import replace
from random import Random

import pytest

from meshjoin.net.link import MAX_FRAMES, PACKETS_IN_FLIGHT, PING_TRIES
from meshjoin.net.timing import PACKET_LIFE_MS
from meshjoin.wire.frame import BROADCAST
from meshjoin.wire.seal import WINDOW_FRAMES
from tests.support.basin import SETTINGS
from tests.support.link_pair import LONG, PAYLOAD_BYTES, RECEIVER, SENDER, Pair


@pytest.mark.parametrize("payload_bytes", [20, PAYLOAD_BYTES])
def test_a_packet_of_any_length_arrives_in_the_fewest_frames(payload_bytes):
    settings, room = (
        replace(SETTINGS, radio=replace(SETTINGS.radio, payload_bytes=payload_bytes)),
        payload_bytes - 1,
    )
    for size in (1, room, room + 1, room + 2, 2 * room, 2 * room + 1, MAX_FRAMES * room):
        pair, data = Pair(settings=settings), b"\0" + Random(size).randbytes(size - 1)
        assert pair.send(data) and pair.settle() == [data]
        assert len(pair.sent) == (1 if size <= payload_bytes else -(-size // room))
        assert max(len(frame.payload) for frame in pair.sent) <= payload_bytes
    assert not pair.send(bytes(MAX_FRAMES * room + 1))


@pytest.mark.parametrize("acks_lost", [0, 3])
def test_a_long_packet_arrives_once_whichever_of_the_first_frames_are_lost(acks_lost):
    for pattern in range(1 << 8):
        pair = Pair(lambda number, lost=pattern: lost >> number & 1, lambda number: number < 4 + acks_lost)
        pair.send(LONG)
        assert (pair.settle(), pair.given_up, pair.held_bytes()) == ([LONG], [], 0), f"{pattern:08b}"


def test_only_the_lost_frame_is_repeated_and_later_packets_wait_for_it():
    pair = Pair(lose=lambda number: number == 1)
    pair.send(LONG)
    pair.send(b"after")
    assert pair.settle() == [LONG, b"after"]
    assert pair.sent[4] == pair.sent[1] and len(pair.sent) == 4 + 1 + 1


def test_a_long_packet_arrives_once_while_nothing_at_all_gets_back():
    pair = Pair(lose=lambda number: number in (1, 2), lose_ack=lambda number: True)
    pair.send(2 * LONG)
    assert pair.settle() == [2 * LONG]
    assert pair.links[RECEIVER].rejected_frames == 0


def test_packets_for_a_dead_neighbour_are_handed_back_within_seconds():
    pair = Pair(lose=lambda number: True)
    began_ms = pair.now_ms
    pair.send(LONG)
    pair.send(b"after")
    assert pair.settle() == [] and pair.given_up == [LONG, b"after"]
    assert pair.now_ms - began_ms < 4_000 and pair.held_bytes() == 0
    assert not pair.links[SENDER].is_busy(RECEIVER)


def test_a_ping_outlasts_a_burst_in_which_other_packets_are_given_up():
    pair = Pair()
    pair.lose = lambda number: not pair.given_up
    pair.send(b"hasty")
    pair.send(b"ping", tries=PING_TRIES)
    assert (pair.settle(), pair.given_up) == ([b"ping"], [b"hasty"])


def test_a_packet_that_has_waited_out_its_life_is_not_sent():
    pair = Pair()
    pair.send(b"first")
    pair.send(b"stale")
    pair.now_ms += PACKET_LIFE_MS
    pair.settle()
    assert len(pair.sent) == 1 and pair.held_bytes() == 0


def test_a_broadcast_is_not_repeated():
    pair = Pair(lose=lambda number: True)
    pair.links[SENDER].send_once(pair.now_ms, BROADCAST, b"beacon")
    pair.settle()
    assert (len(pair.sent), pair.given_up) == (1, [])


def test_the_receiver_of_an_unacknowledged_packet_knows_which_frames_it_lacks():
    pair = Pair(lose=lambda number: number == 1)
    frames = pair.links[SENDER].send_once(pair.now_ms, RECEIVER, LONG)
    pair.send(2 * LONG)
    while not pair.delivered[RECEIVER]:
        pair.step()
    assert pair.delivered[RECEIVER] == [2 * LONG] and pair.links[RECEIVER].received_from(SENDER) == (
        0b1101,
        True,
    )
    pair.links[SENDER].repeat(0, frames[1:2])
    assert pair.settle() == [2 * LONG, LONG] and pair.held_bytes() == 0


def test_a_full_queue_turns_the_newcomer_away_and_delivers_the_rest():
    pair = Pair(ram_bytes=4_096)
    taken = [data for number in range(40) if pair.send(data := bytes([number]) + LONG)]
    assert 0 < len(taken) < 40 and pair.settle() == taken


@pytest.mark.parametrize("seed", range(30))
def test_no_air_and_no_reboot_can_corrupt_or_repeat_a_packet(seed):
    random = Random(seed)
    loss = random.choice([0.05, 0.15, 0.4, 0.7])
    pair = Pair(*[lambda number: random.random() < loss] * 2, ram_bytes=random.choice([2_048, 32_768]))
    sent = {SENDER: [], RECEIVER: []}
    for _ in range(1_500):
        node, chance = random.choice([SENDER, RECEIVER]), random.random()
        if chance < 0.1:
            sent[node].append(b"\0" + random.randbytes(random.choice([8, 38, 39, 40, 77, 200])))
            if chance < 0.02:
                pair.links[node].send_once(pair.now_ms, SENDER + RECEIVER - node, sent[node][-1])
            else:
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
    pair.lose = pair.lose_ack = lambda number: False
    for node, link in pair.links.items():  # a packet that was left unfinished makes way for the next
        pair.send(LONG, node)
        link.send_once(pair.now_ms, SENDER + RECEIVER - node, LONG)
    pair.settle()
    assert (pair.nonces_reused(), pair.held_bytes()) == ([], 0)


def test_a_packet_that_is_never_finished_gives_its_memory_back_though_nothing_more_is_heard():
    pair = Pair(lose=lambda number: number == 1)
    pair.links[SENDER].send_once(pair.now_ms, BROADCAST, LONG)
    assert (pair.settle(), pair.held_bytes()) == ([], 0)


def arrived_before_any_acknowledgement(packets, **how):
    pair = Pair(lose_ack=lambda number: True)
    for data in packets:
        pair.links[SENDER].send(pair.now_ms, RECEIVER, data, data, PING_TRIES, **how)
    return pair.settle()


def test_lost_acknowledgements_hold_up_none_of_the_first_few_packets_unless_they_must_keep_their_order():
    packets = [bytes([number]) for number in range(2 * PACKETS_IN_FLIGHT)]
    assert arrived_before_any_acknowledgement(packets) == packets[:PACKETS_IN_FLIGHT]
    assert arrived_before_any_acknowledgement(packets, in_order=True) == packets[:1]


def test_later_packets_never_push_a_lost_frame_out_of_the_replay_window():
    """It would then be acknowledged by the radio, and dropped as a replay."""
    pair, packets = Pair(), [bytes([number]) + bytes(30 * (PAYLOAD_BYTES - 1) - 1) for number in range(4)]
    pair.lose = lambda number: pair.sent[number] == pair.sent[0] and pair.sent.count(pair.sent[0]) < 14
    pair.send(b"first", tries=WINDOW_FRAMES)
    for data in packets:
        pair.send(data, tries=WINDOW_FRAMES)
    assert sorted(pair.settle()) == sorted([b"first", *packets]) and pair.given_up == []


def test_frames_that_wait_for_the_radio_are_charged_to_ram_and_are_lost_when_it_is_full():
    pair = Pair(ram_bytes=4_096)
    for _ in range(200):
        pair.links[SENDER].send_once(pair.now_ms, BROADCAST, bytes(PAYLOAD_BYTES))
    assert 0 < PAYLOAD_BYTES * len(pair.outboxes[SENDER]) < pair.held_bytes() < 4_096
    pair.settle()
    assert pair.held_bytes() == 0


def test_a_packet_that_has_expired_behind_one_that_has_not_is_never_sealed():
    link = (pair := Pair(lose=lambda number: number < 4)).links[SENDER]
    pair.send(b"\1first")
    link.send(pair.now_ms, RECEIVER, b"\1old", None, expires_ms=pair.now_ms + 1)
    assert pair.settle() == [b"\1first"] and pair.held_bytes() == 0


def test_no_part_of_a_broadcast_that_is_too_long_to_number_is_taken_for_a_packet():
    pair = Pair()
    pair.links[SENDER].send_once(pair.now_ms, BROADCAST, bytes(70 * PAYLOAD_BYTES))
    assert pair.settle() == []


def test_a_busy_link_that_loses_every_other_frame_is_known_to_cost_two_transmissions():
    pair = Pair(lose=lambda number: number % 2 == 0)
    for _ in range(20):
        pair.send(LONG)
        pair.settle()
    assert pair.links[SENDER].neighbours.etx(RECEIVER) == pytest.approx(2, abs=0.05)


@pytest.mark.parametrize("times_given_up", [1, 5])
def test_a_neighbour_that_returns_after_a_long_absence_has_not_come_out_of_a_burst(times_given_up):
    (pair := Pair()).send(b"\1")
    pair.settle()
    pair.lose = lambda number: True
    for _ in range(times_given_up):
        pair.send(b"\1")
        pair.settle()
    pair.lose = lambda number: False
    pair.send(b"\1")
    pair.settle()
    assert pair.links[SENDER].has_seen_burst == (times_given_up == 1)
