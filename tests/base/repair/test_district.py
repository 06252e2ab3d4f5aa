"""A zone's source routes are sought in it and its neighbours, unless they must lead farther."""

import numpy as np

from meshjoin.base.health.ways import Ways
from meshjoin.base.repair.district import District
from meshjoin.base.repair.routing import routes_to
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of

REACH = "rain soil", "rain soil", "rain soil", "rain soil", "relay gateway"
TARGETS = [1, 3]


def first_district(reaches):
    """Of a river with a gateway at the end of each reach."""
    mesh = columns_of("base", *REACH * reaches).in_zones_of(4).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    base, zone_of = mesh.base, mesh.base.workload.zones.of
    return mesh, District(base.repair.zones[0].monitor, Ways(base.monitor, zone_of), zone_of)


def zones_in(mesh, reach):
    return set(mesh.base.workload.zones.of[reach.mesh.src].tolist())


def routes(reach):
    return routes_to(reach, TARGETS, np.ones(reach.mesh.size))


def test_it_holds_two_zones_of_a_long_river_and_gives_the_routes_that_the_whole_mesh_does():
    mesh, district = first_district(5)
    reach = district.around(TARGETS)
    assert zones_in(mesh, reach) == {1, 2}
    assert routes(reach) == routes(mesh.base.monitor.reach) and routes(reach).keys() == set(TARGETS)


def test_it_reaches_as_far_as_the_nearest_gateway_that_works():
    mesh, district = first_district(5)
    mesh.base.monitor.set_roots(mesh.simulation.now_ms, [30, 40, 50])
    reach = district.around(TARGETS)
    assert zones_in(mesh, reach) == {1, 2, 3, 4}
    assert routes(reach).keys() == set(TARGETS)
