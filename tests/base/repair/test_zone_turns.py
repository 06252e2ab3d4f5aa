"""A turn of the loop steps only as many zones as it has time for, and none is passed over."""

from itertools import count

from meshjoin.base.repair.needs import NOTHING_LACKING, Need
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of

REACH = "rain soil", "rain soil", "rain soil", "rain soil", "relay gateway"


def test_zones_that_each_take_a_whole_share_have_their_steps_in_turn(monkeypatch):
    mesh = columns_of("base", *REACH * 3).in_zones_of(4).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    repair, now_ms, stepped = mesh.base.repair, mesh.simulation.now_ms, []
    for zone in repair.zones:
        monkeypatch.setattr(zone.scheduler, "step", lambda *_, own=zone.monitor.zone: stepped.append(own))
    mesh.base.turn.clock = count().__next__
    needs = dict.fromkeys(range(len(mesh.base.deployment.stations)), Need(0, 1, frozenset()))
    for turn in range(2 * len(repair.zones)):
        repair.step(now_ms + 200 * turn, NOTHING_LACKING._replace(urgent=needs), dict)
        assert len(stepped) == turn + 1
    assert len(repair.zones) > 2 and stepped == [zone.monitor.zone for zone in repair.zones] * 2
