from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.seal import COUNTS_PER_MS, FRESH_MS, Seal

KEY, SECRET, NOW_MS = bytes(range(16)), b"nine millimetres", 500_000
WRAP_MS = (1 << 32) // COUNTS_PER_MS


def sealed(now_ms=NOW_MS, src=1, dst=2, key=KEY):
    seal = Seal(src, key, now_ms, 8)
    return seal.close(dst, seal.reserve(now_ms, 1), SECRET)


def receiver(booted_ms=0, senders=8):
    return Seal(2, KEY, booted_ms, senders)


def accepts(seal, now_ms, frame):
    opened = seal.open(now_ms, frame)
    return bool(opened and opened.is_new)


@pytest.mark.parametrize("dst", [2, BROADCAST])
def test_a_frame_is_unreadable_on_the_air_and_accepted_once(dst):
    frame, seal = sealed(dst=dst), receiver()
    assert len(frame.payload) == len(SECRET) and frame.payload != SECRET
    assert seal.open(NOW_MS, frame).payload == SECRET
    assert not accepts(seal, NOW_MS, frame)


def test_no_bit_can_be_changed_and_no_byte_cut_off():
    frame = sealed()
    forgeries = [
        sealed(key=bytes(16)),
        sealed(dst=3),
        sealed(dst=3)._replace(dst=2),
        frame._replace(dst=BROADCAST),
    ]
    forgeries += [frame._replace(src=frame.src ^ 1 << bit) for bit in range(17)]
    forgeries += [frame._replace(counter=frame.counter ^ 1 << bit) for bit in range(32)]
    for name, data in (("payload", frame.payload), ("tag", frame.tag)):
        flips = [(int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)) for bit in range(8 * len(data))]
        forgeries += [frame._replace(**{name: bad}) for bad in flips + [data[:n] for n in range(len(data))]]
    seal = receiver()
    assert [forgery for forgery in forgeries if seal.open(NOW_MS, forgery)] == []
    assert accepts(seal, NOW_MS, frame)


@given(st.integers(), st.integers(-2, 3), st.integers(), st.binary(max_size=40), st.binary(max_size=8))
def test_any_other_frame_is_turned_away(src, dst, counter, payload, tag):
    assert receiver().open(NOW_MS, Frame(src, dst, counter, payload, tag)) is None


@pytest.mark.parametrize("later_ms", [FRESH_MS + 1, WRAP_MS - 1, WRAP_MS, WRAP_MS + 1, 2 * WRAP_MS])
def test_a_recorded_frame_is_useless_later_even_when_the_counter_has_come_round(later_ms):
    assert receiver().open(NOW_MS + later_ms, sealed()) is None


def test_a_replay_is_turned_away_by_a_receiver_that_has_rebooted():
    assert not accepts(receiver(booted_ms=NOW_MS + 1), NOW_MS + 2, sealed())


def test_a_replay_is_turned_away_after_its_sender_has_been_forgotten():
    seal, frames = receiver(senders=2), [sealed(NOW_MS + src, src) for src in range(3, 9)]
    assert all(accepts(seal, NOW_MS + 10, frame) for frame in frames)
    assert not any(accepts(seal, NOW_MS + 10, frame) for frame in frames)


def test_frames_go_on_being_accepted_as_the_counter_wraps():
    seal, frames = receiver(), [sealed(ms) for ms in range(WRAP_MS - 3, WRAP_MS + 3)]
    assert frames[-1].counter < frames[0].counter
    assert all(accepts(seal, WRAP_MS + 50, frame) for frame in frames)


def test_no_counter_is_used_twice_by_a_node_that_keeps_losing_all_that_it_knows():
    random, now_ms, used = Random(1), 0, []
    for _ in range(300):
        seal = Seal(1, KEY, now_ms, 8)  # it has no flash, so a wipe or a rollback is a reboot like any other
        for _ in range(random.randrange(6)):
            now_ms, frames = now_ms + random.randrange(2), random.randint(1, 32)
            first = seal.reserve(now_ms, frames)
            used += range(first, first + frames)
        now_ms += 5  # to boot
    assert len(used) == len(set(used))
