from meshjoin.base.health.roll_call import RollCall
from meshjoin.net.timing import Timing

TIMING = Timing(try_ms=80, survey_ms=16_000)


def called(nodes=100, hops=5, wants_hellos=False):
    roll_call = RollCall(TIMING, nodes, first_at_ms=0)
    roll_call.begin(0, hops, wants_hellos)
    return roll_call


def ends_ms(roll_call, last_frame_ms=lambda now_ms: 0):
    return next(
        ms for ms in range(0, 600_000, 100) if roll_call.end(ms, last_frame_ms(ms), False) is not None
    )


def test_it_is_called_at_the_start_and_after_that_only_for_wide_damage():
    roll_call = RollCall(TIMING, 900, first_at_ms=1_000)
    assert roll_call.is_pending and not roll_call.is_due(999, 900) and roll_call.is_due(1_000, 0)
    roll_call.begin(1_000, 5, False)
    assert not roll_call.is_due(1_100, 900), "one at a time"
    assert roll_call.end(1_200, 1_200, have_all_answered=True) == 1_000 and not roll_call.is_pending
    assert not roll_call.is_due(60_000, 1) and roll_call.is_due(60_000, 90)


def test_a_deeper_mesh_and_hellos_are_given_longer():
    assert ends_ms(called()) < ends_ms(called(hops=25)) < ends_ms(called(900, 25, wants_hellos=True))


def test_it_goes_on_while_answers_come_but_not_for_ever():
    quiet_ms = ends_ms(called())
    assert quiet_ms < ends_ms(called(), last_frame_ms=lambda now_ms: now_ms) <= 3 * quiet_ms
