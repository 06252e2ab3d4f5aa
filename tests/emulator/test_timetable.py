from itertools import combinations

from hypothesis import given
from hypothesis import strategies as st

from meshjoin.emulator.timetable import Timetable
from meshjoin.wire.frame import BROADCAST

ACK_US, FRAME_US = 8, 24
NODES = range(7)


def chain(length):
    return {n: {m: 1.0 for m in (n - 1, n + 1) if 0 <= m < length} for n in range(length)}


def starts(links, *frames):
    timetable = Timetable(links, ACK_US)
    return [timetable.book(src, dst, FRAME_US, 0, 0) for src, dst in frames]


def test_frames_for_one_receiver_go_back_to_back_in_the_order_they_came():
    assert starts(chain(3), (0, 1), (2, 1), (0, 1)) == [0, 32, 64]


def test_distant_frames_share_the_air():
    assert starts(chain(6), (0, 1), (5, 4)) == [0, 0]


def test_neighbours_may_receive_side_by_side_when_their_acknowledgements_line_up():
    assert starts(chain(4), (0, 1), (3, 2)) == [0, 0]


def test_a_later_frame_uses_air_that_an_earlier_one_could_not():
    assert starts(chain(6), (0, 1), (2, 1), (4, 3)) == [0, 32, 0]


def test_a_link_too_weak_to_use_still_interferes():
    links = chain(6)
    links[5][1] = 0.01
    assert starts(links, (0, 1), (5, 4)) == [0, 24]


@given(
    st.sets(st.tuples(st.sampled_from(NODES), st.sampled_from(NODES))),
    st.lists(st.tuples(st.sampled_from(NODES), st.integers(-1, 6), st.integers(8, 24), st.integers(0, 20))),
)
def test_nothing_booked_collides_on_any_map(pairs, frames):
    links = {a: {b: 1.0 for src, b in pairs if src == a and a != b} for a in NODES}
    timetable, bursts, now_us = Timetable(links, ACK_US), [], 0
    for src, dst, airtime_us, gap_us in frames:
        now_us += gap_us
        start = timetable.book(src, dst, airtime_us, now_us + 5, now_us)
        assert start >= now_us + 5
        bursts.append((start, start + airtime_us, src, set(links[src]) if dst == BROADCAST else {dst}))
        if dst != BROADCAST:
            bursts.append((start + airtime_us, start + airtime_us + ACK_US, dst, {src}))
    for a, b in combinations(bursts, 2):
        if a[0] < b[1] and b[0] < a[1]:
            for (*_, speaker, _), (*_, other_speaker, listeners) in ((a, b), (b, a)):
                assert speaker != other_speaker
                assert not listeners & {speaker, *links[speaker]}
