from meshjoin.net.ports import NEVER
from meshjoin.station.gateway.in_flight import InFlight


def test_a_report_that_skips_frames_fails_those_for_the_same_addressee_first():
    frames = InFlight()
    first, other, last = frames.add(7, 100), frames.add(8, 200), frames.add(7, 300)
    assert frames.report(last, True) == [(7, False), (7, True)]
    assert frames.report(first, True) == []
    assert frames.report(other, True) == [(8, True)]
    assert frames.next_overdue_ms == NEVER


def test_a_frame_whose_report_is_overdue_fails_once():
    frames = InFlight()
    first, _ = frames.add(7, 100), frames.add(8, 200)
    assert (frames.expire(99), frames.expire(100), frames.next_overdue_ms) == ([], [(7, False)], 200)
    assert frames.report(first, True) == []
