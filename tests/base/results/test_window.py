"""The states that a window goes through."""

from meshjoin.base.results.window import TRANSITIONS, State
from tests.support.mesh import FLASH_FLOOD
from tests.support.offline import Offline

GAUGE, PROBE, OTHER = 1, 2, 3


def test_every_state_can_be_reached_and_leads_to_the_end():
    def reached_from(state):
        found = {state}
        for _ in State:
            found |= {after for (before, _), after in TRANSITIONS.items() if before in found}
        return found

    assert reached_from(State.UNREPORTED) == set(State)
    assert all(State.CLOSED in reached_from(state) for state in State)


def test_an_incomplete_window_sleeps_until_a_source_that_it_waits_for_speaks(tmp_path):
    base = Offline(tmp_path, ("rain soil soil",), FLASH_FLOOD)
    base.take_batch([GAUGE, PROBE])
    base.step()
    window = next(base.windows.unreported)
    assert window.state is State.UNREPORTED
    base.step(cut_off=[OTHER])
    judged_at = window.judged_at
    base.take_log(PROBE)
    base.step(cut_off=[OTHER])
    assert (window.state, window.judged_at) == (State.INCOMPLETE, judged_at)
    base.take_log(OTHER)
    base.step()
    assert window.state is State.CLOSED and not window.latest.missing
