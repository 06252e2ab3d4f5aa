from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshjoin.deployment import MAX_NODE_ID
from meshjoin.net.pools import Memory
from meshjoin.net.ports import Outbox
from meshjoin.net.transport import Transport
from meshjoin.wire.frame import BROADCAST, CLOCK_SKEW_MS, Frame
from meshjoin.wire.seal import COUNT_BITS, FRESH_MS, SECOND_MS, WINDOW_FRAMES, Seal, overhear
from tests.support.basin import SETTINGS

KEY, SECRET, NOW_MS = bytes(range(16)), b"nine millimetres", 500_000
WRAP_MS = SECOND_MS << 32 - COUNT_BITS


def sender(src=1, first_count=5_000_000, key=KEY):
    return Seal(src, key, first_count, 8)


def sealed(now_ms=NOW_MS, dst=2, **options):
    return sender(**options).close(now_ms, dst, SECRET, True)


def receiver(booted_ms=0, senders=8):
    return Seal(2, KEY, 0, senders, booted_ms)


def accepts(seal, now_ms, frame):
    return seal.open(now_ms, frame) is not None and seal.is_new(now_ms, frame)


@pytest.mark.parametrize("dst", [2, BROADCAST])
def test_a_frame_is_unreadable_on_the_air_and_accepted_once(dst):
    frame, seal = sealed(dst=dst), receiver()
    assert len(frame.payload) == len(SECRET) and frame.payload != SECRET
    assert seal.open(NOW_MS, frame) == SECRET
    assert [accepts(seal, NOW_MS, frame) for _ in range(2)] == [True, False]


@pytest.mark.parametrize("version", [1, 2, 4])
def test_a_frame_of_an_earlier_version_is_rejected_and_only_a_trace_reads_it(monkeypatch, version):
    with monkeypatch.context() as patch:
        patch.setattr("meshjoin.wire.seal._flags", lambda wants_ack: bytes(version - 1) + b"\x01" * wants_ack)
        patch.setattr("meshjoin.wire.seal.TAG_BYTES", 4)
        frame = sealed()
    assert receiver().open(NOW_MS, frame) is None and overhear(KEY, NOW_MS, frame, version) == SECRET


def test_no_bit_can_be_changed_and_no_byte_cut_off():
    frame = sealed()
    forgeries = [
        sealed(key=bytes(16)),
        sealed(dst=3),
        sealed(dst=3)._replace(dst=2),
        frame._replace(dst=BROADCAST),
        frame._replace(wants_ack=False),
        sender().close(NOW_MS, 2, SECRET, False)._replace(wants_ack=True),
    ]
    forgeries += [frame._replace(src=frame.src ^ 1 << bit) for bit in range(17)]
    forgeries += [frame._replace(counter=frame.counter ^ 1 << bit) for bit in range(32)]
    for name, data in (("payload", frame.payload), ("tag", frame.tag)):
        flips = [(int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)) for bit in range(8 * len(data))]
        forgeries += [frame._replace(**{name: bad}) for bad in flips + [data[:n] for n in range(len(data))]]
    for forgery in forgeries:
        assert (seal := receiver()).open(NOW_MS, forgery) is None and accepts(seal, NOW_MS, frame)


def test_one_who_guesses_at_tags_as_fast_as_the_radio_allows_makes_nobody_deaf_and_needs_millennia():
    seal = receiver()
    for now_ms in range(NOW_MS, NOW_MS + 60_000, 10):
        frame = sealed(now_ms)
        assert seal.open(now_ms, frame._replace(tag=bytes(byte ^ 1 for byte in frame.tag))) is None
        assert seal.open(now_ms, frame) == SECRET
    shortest_s = SETTINGS.radio.airtime_us(1) / 1e6
    assert 256 ** len(frame.tag) * shortest_s > 70_000 * 365 * 86_400


@given(st.integers(), st.integers(-2, 3), st.integers(), st.binary(max_size=40), st.binary(max_size=8))
def test_any_other_frame_is_turned_away(src, dst, counter, payload, tag):
    assert receiver().open(NOW_MS, Frame(src, dst, counter, payload, tag)) is None


@pytest.mark.parametrize("sent_ms", [0, NOW_MS, NOW_MS + SECOND_MS - 1])
@pytest.mark.parametrize("later_ms", [-CLOCK_SKEW_MS, 0, FRESH_MS])
def test_a_frame_is_good_from_a_clock_that_is_a_little_ahead_and_through_its_retries(sent_ms, later_ms):
    assert accepts(receiver(), max(sent_ms + later_ms, 0), sealed(sent_ms, src=MAX_NODE_ID))


@pytest.mark.parametrize("later_ms", [FRESH_MS + SECOND_MS, WRAP_MS - 1, WRAP_MS, WRAP_MS + 1, 2 * WRAP_MS])
def test_a_recorded_frame_is_useless_later_even_when_the_epoch_has_come_round(later_ms):
    assert receiver().open(NOW_MS + later_ms, sealed()) is None


def test_frames_may_overtake_each_other_and_each_is_still_accepted_once():
    seal, source, random = receiver(), sender(first_count=-20), Random(1)
    frames = [source.close(NOW_MS + 100 * n, 2, SECRET, True) for n in range(WINDOW_FRAMES)]
    assert frames[-1].counter % (1 << COUNT_BITS) < WINDOW_FRAMES, "the count has wrapped"
    accepted = [f for f in random.sample(3 * frames, 3 * len(frames)) if accepts(seal, NOW_MS + 7_000, f)]
    assert sorted(accepted) == sorted(frames)


def test_a_replay_is_turned_away_by_a_receiver_that_has_rebooted():
    seal = receiver(booted_ms=NOW_MS + 1_000)
    assert not accepts(seal, NOW_MS + 1_001, sealed())
    assert accepts(seal, NOW_MS + 1_001, sealed(NOW_MS + 1_000))


def test_a_replay_is_turned_away_after_its_sender_has_been_forgotten():
    seal, senders = receiver(senders=2), [sender(src) for src in range(3, 9)]
    frames = [each.close(NOW_MS + 1_000 * n, 2, SECRET, True) for n, each in enumerate(senders)]
    assert all(accepts(seal, NOW_MS + 6_000, frame) for frame in frames)
    assert not any(accepts(seal, NOW_MS + 6_000, frame) for frame in frames)
    for each, frame in zip(senders, frames, strict=True):
        assert accepts(seal, NOW_MS + 7_000, each.close(NOW_MS + 7_000, 2, SECRET, True))
        assert not accepts(seal, NOW_MS + 7_000, frame)


@pytest.mark.parametrize("jump", [-(10**6), -1_000, -3, 0, 3, 10**6])
def test_a_sender_that_has_rebooted_is_heard_at_any_count_and_its_earlier_life_is_not(jump):
    seal, before = receiver(), sealed()
    after = sealed(NOW_MS + 1_000, first_count=5_000_000 + jump)
    heard = [accepts(seal, NOW_MS + 1_000, frame) for frame in (before, after, before, after)]
    assert heard == [True, True, False, False]


def test_no_nonce_is_used_twice_by_a_node_that_keeps_rebooting_with_its_clock_set_back():
    """It has no flash, so a wipe or a rollback is a reboot like any other."""
    chip, used = Random(1), []
    for _ in range(300):
        transport = Transport(
            1, SETTINGS, KEY, outbox := Outbox(), Memory(4_096), Random(chip.random()), NOW_MS
        )
        for _ in range(10):
            transport.send_once(NOW_MS, 2, SECRET)
        used += [frame.payload for frame in outbox]
    assert len(used) == len(set(used)) == 3_000, "the same words under the same nonce give the same bytes"
