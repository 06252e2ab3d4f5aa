"""On the wall clock, the checks of two rounds are never exactly a round apart."""

from unittest.mock import Mock

from meshjoin.base.alarms.equipment import LOST_GATEWAY, Equipment
from tests.support.mesh import deployment_of


def test_a_check_that_comes_a_moment_sooner_puts_no_alarm_off_by_a_round():
    register = Mock(of=lambda _: {})
    equipment = Equipment(deployment_of("base", "rain"), Mock(state=lambda _: None), register, Mock(), 0)
    for now_ms in 30_040, 60_010:
        equipment._check_peers(now_ms, LOST_GATEWAY, {"0": False})
    assert not register.begin.called
    equipment._check_peers(90_005, LOST_GATEWAY, {"0": False})
    assert register.begin.called
