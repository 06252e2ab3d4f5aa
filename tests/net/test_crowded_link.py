"""A link near a busy base, where each train of frames waits for seconds."""

from meshjoin.net.coalescing import MOST_FRAMES, deliver_coalesced
from meshjoin.net.link import FRAMES_IN_FLIGHT
from meshjoin.net.timing import PACKET_LIFE_MS
from meshjoin.wire import messages as m
from meshjoin.wire.seal import FRESH_MS
from tests.net.test_link import LONG, PAYLOAD_BYTES, RECEIVER, SENDER, Pair


def after_a_train(pair, wait_ms):
    """The frames of the next."""
    pair.now_ms += wait_ms
    pair.links[SENDER].on_timer(pair.now_ms)
    for _ in range(len(pair.outboxes[SENDER])):
        pair.step()
    return pair.outboxes[SENDER]


def test_a_packet_that_keeps_its_order_holds_up_none_behind_it():
    link = (pair := Pair(lose=lambda number: number == 0)).links[SENDER]
    for data in (b"\1first", b"\1second", b"\1third"):
        link.send(pair.now_ms, RECEIVER, data, None, in_order=True)
    pair.send(LONG)
    assert pair.settle() == [b"\1first", LONG, b"\1second", b"\1third"]


def test_a_dead_neighbour_is_given_up_before_the_frames_for_it_are_too_old():
    (pair := Pair(lose=lambda number: True)).send(3 * LONG)
    for _ in range(4):
        after_a_train(pair, 4_000)
    assert pair.given_up == [3 * LONG]


def test_a_packet_whose_frames_are_acknowledged_but_too_old_to_be_taken_is_handed_back():
    pair, stale = Pair(), []
    pair.links[SENDER].on_stale = lambda now_ms, about: stale.append(about)
    pair.send(3 * LONG)
    after_a_train(pair, FRESH_MS - 2_000)
    after_a_train(pair, 4_000)
    assert (pair.settle(), stale, pair.given_up, pair.held_bytes()) == ([], [3 * LONG], [], 0)


def test_a_packet_that_has_queued_for_long_is_not_dropped_when_most_of_it_has_crossed():
    (pair := Pair()).send(b"\1first")
    pair.send(3 * LONG)
    after_a_train(pair, PACKET_LIFE_MS - 2_000)
    after_a_train(pair, 4_000)
    assert 3 * LONG in pair.settle()


def test_a_repeated_first_frame_still_shows_that_a_long_packet_is_arriving():
    (pair := Pair(lose=lambda number: number == 0)).send(3 * LONG)
    after_a_train(pair, 0)
    pair.step()
    assert pair.sent[-1] == pair.sent[0] and pair.links[RECEIVER].latest_part == FRAMES_IN_FLIGHT - 1


def coalesced(*messages):
    """What arrives of those that were queued behind another packet."""
    (pair := Pair()).send(b"\1first")
    assert all(deliver_coalesced(pair.links[SENDER], pair.now_ms, RECEIVER, each) for each in messages)
    began_ms, packets = pair.now_ms, pair.settle()[1:]
    assert pair.held_bytes() == 0 and max(map(len, packets)) <= (MOST_FRAMES + 1) * PAYLOAD_BYTES
    return [pair.links[RECEIVER].read(began_ms, began_ms, data) for data in packets]


def test_of_the_enrolments_for_one_round_that_wait_only_the_latest_is_sent():
    first, again, next_ = m.Enrol(30_000, 0), m.Enrol(30_000, 8 * m.DUE_STEP_MS), m.Enrol(60_000, 0)
    assert coalesced(first, again, next_) == [again, next_]


def test_replies_to_one_dispatch_share_a_packet_and_those_to_another_do_not():
    one, other, last = m.Reply(0, False, [m.Alive(3)]), m.Reply(1_000, True, []), m.Reply(0, True, [m.Alive(5)])
    assert [(each.last, each.facts) for each in coalesced(one, other, last)] == [
        (True, []),
        (True, [m.Alive(3), m.Alive(5)]),
    ]


def test_hundreds_of_single_facts_go_up_in_a_few_packets_and_none_is_lost():
    facts = [m.Alive(node) for node in range(1, 200)]
    packets = coalesced(*(m.Upward(0, [fact]) for fact in facts))
    assert sorted(fact for each in packets for fact in each.facts) == facts and len(packets) < 12
