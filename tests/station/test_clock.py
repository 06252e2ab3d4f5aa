from datetime import UTC, datetime

import pytest

from meshjoin.scenario.model import Origin
from meshjoin.station.clock import WallClock

START = datetime(2027, 3, 28, tzinfo=UTC)
HOUR_S = 3_600


class Machine:
    """It is an hour after the start."""

    def __init__(self):
        self.wall_s, self.steady_s = START.timestamp() + HOUR_S, 5.0
        self.clock = WallClock(START, lambda: self.wall_s, lambda: self.steady_s)

    def after(self, seconds):
        self.wall_s, self.steady_s = self.wall_s + seconds, self.steady_s + seconds
        return self.clock.now_ms() / 1000 - HOUR_S

    def hear(self, seconds):
        self.clock.hear((HOUR_S + seconds) * 1000, self.steady_s)


@pytest.mark.parametrize("step_s", [-86_400, 365 * 86_400])
def test_a_step_of_the_wall_clock_alone_is_not_followed_but_is_told(step_s):
    machine = Machine()
    assert (machine.after(10), machine.clock.warnings()) == (10, [])
    machine.wall_s += step_s
    machine.hear(10)
    assert machine.after(10) == pytest.approx(20, abs=0.01)
    assert machine.clock.warnings() == [f"this machine's clock differs from the base's by {step_s:+,} s"]


def test_a_leap_second_is_slewed_away_and_time_never_goes_back():
    machine = Machine()
    machine.wall_s -= 1
    times = [machine.after(1) for _ in range(HOUR_S)]
    assert (times == sorted(times), times[0] > 0.99, times[-1]) == (
        True,
        True,
        pytest.approx(HOUR_S - 1, abs=0.01),
    )


def test_a_machine_that_was_suspended_jumps_once_the_mesh_agrees():
    machine = Machine()
    machine.wall_s += 600
    assert machine.after(0) == 0
    machine.hear(600)
    assert (machine.after(0), machine.clock.warnings()) == (600, [])


def test_a_gateway_cannot_move_the_clock_by_itself():
    machine = Machine()
    machine.hear(600)
    assert (machine.after(0), machine.clock.warnings()) == (
        0,
        ["the gateway's clock differs from the base's by +600 s"],
    )


def test_real_times_follow_the_zone_into_summer_time():
    origin = Origin(51, -2, START, "Europe/London")
    times = [origin.time_of(hours * HOUR_S * 1000) for hours in (0, 1)]
    assert [time.isoformat() for time in times] == ["2027-03-28T00:00:00+00:00", "2027-03-28T02:00:00+01:00"]
    assert origin.ts_ms_of(times[1]) == HOUR_S * 1000
