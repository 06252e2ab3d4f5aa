"""A standby's wires are open before it takes over, so a gateway that does not speak at once is down."""

import pytest

from tests.support.failovers import fail_over
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of
from tests.support.wired import WITH_A_STANDBY

GATEWAY = 9


def valley():
    columns = "base", "rain soil", "soil soil", "rain rain", "rain soil", "gateway"
    mesh = columns_of(*columns, seconds=330).noisy(3).with_software(WITH_A_STANDBY)
    mesh.running(FLASH_FLOOD).measure(**STORM)
    return mesh.run_to(419)


@pytest.mark.parametrize("is_warm", [True, False])
def test_a_successor_fetches_what_a_window_lacks_without_waiting_for_that_gateway(is_warm):
    """The base has lost its wire to the other gateway too, and fails with 22 s left."""
    mesh = valley()
    mesh.fault("crash", GATEWAY)
    mesh.base.cut()
    left = mesh.run_to(458).base.beliefs.dump(458_000)
    assert fail_over(mesh, 458, left if is_warm else left + b"!") == is_warm
    [report] = mesh.run_to(480).reports(390)
    assert report.rows and not report.missing


def test_a_gateway_that_is_only_slow_to_speak_is_a_root_again_and_costs_no_window():
    mesh = valley()
    mesh.fault("backhaul", GATEWAY, for_s=12)
    assert fail_over(mesh, 419, mesh.base.beliefs.dump(419_000))
    assert mesh.run_to(540).base.base.topology.roots == [0, GATEWAY]
    assert mesh.reports(480) and not any(report.missing for report in mesh.reports())
