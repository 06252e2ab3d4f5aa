"""A standby takes over each zone's repair, and that goes on through the successor's own gateways."""

import pytest

from meshjoin.base.beliefs import Beliefs
from tests.support.failovers import fail_over
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of
from tests.support.wired import WITH_A_STANDBY

REACH = "rain soil", "rain soil", "relay relay", "relay gateway"


def test_zones_flood_and_fetch_through_the_successors_gateways():
    mesh = columns_of("base", *REACH * 2, seconds=330).in_zones_of(4).with_software(WITH_A_STANDBY)
    mesh.running(FLASH_FLOOD).measure(**STORM)
    mesh.run_to(400).fault("sleep", 3, 4, 11, 12, for_s=70)
    left = mesh.run_to(440).base.beliefs.dump(440_000)
    assert b"meshjoin.planner.mesh" not in left
    mesh.fault("backhaul", 8, 16, for_s=6)  # so that they dial the successor
    assert fail_over(mesh, 440, left)
    base = mesh.run_to(560).base.base
    own = list(base.roots.gateways.members.values())
    assert len(base.repair.zones) > 1
    assert all(gateway in own for zone in base.repair.zones for gateway in zone.radio.serving)
    assert all(list(zone.radio.members.values()) == own for zone in base.repair.zones)
    assert mesh.reports(420)[-1].final and mesh.verdict().violations == ()


@pytest.mark.parametrize("zone_nodes", [4, 100])
def test_beliefs_whose_parts_were_listed_after_a_step_can_be_taken_up(zone_nodes):
    """As they are after a change of the fleet."""
    mesh = columns_of("base", *REACH * 2).in_zones_of(zone_nodes).with_software(WITH_A_STANDBY)
    wired = mesh.running(FLASH_FLOOD).run_to(440).base
    assert fail_over(mesh, 440, Beliefs(wired.base, wired._arguments[1]).dump(440_000))
