from dataclasses import replace

import numpy as np
import pytest

from meshjoin.planner.mesh import NO_PARENT, Mesh
from meshjoin.planner.regions import regions_of
from meshjoin.planner.zones import divide
from tests.support.mesh import deployment_of

LINE = "base", "rain", "rain", "gateway", "rain", "rain", "rain", "rain", "gateway", "rain", "rain"


def mesh_of(*columns, zone_nodes):
    deployment = deployment_of(*columns)
    return replace(deployment, settings=replace(deployment.settings, zone_nodes=zone_nodes))


@pytest.mark.parametrize(
    ("zone_nodes", "zones"),
    [
        (8, [0] * 11),
        (7, [1] * 6 + [3] * 5),
        (4, [1] * 6 + [3] * 5),
        (3, [1] * 2 + [2] * 4 + [3] * 5),
        (1, [1] * 2 + [2] * 4 + [3] * 5),
    ],
)
def test_a_zone_is_a_district_or_as_many_neighbouring_ones_as_fit(zone_nodes, zones):
    assert divide(mesh_of(*LINE, zone_nodes=zone_nodes)).tolist() == zones


def test_a_mesh_with_one_gateway_is_not_divided():
    assert not divide(mesh_of("base", "rain", "rain", "rain", zone_nodes=1)).any()


def test_a_node_with_no_way_on_the_map_joins_the_nearest():
    mesh = mesh_of("base", "rain", "rain", "gateway", "", "", "rain", zone_nodes=1)
    assert divide(mesh).tolist() == [1, 1, 2, 2, 2]


def test_zones_are_searched_apart_unless_one_has_to_leave_by_the_other():
    deployment = mesh_of(*LINE, zone_nodes=1)
    quality, no_tree = Mesh.mapped(deployment).quality, np.full(len(LINE), NO_PARENT)

    def regions(*roots):
        found = regions_of(Mesh(deployment, quality, roots), divide(deployment), no_tree, ())
        return [sorted(region.indexes.tolist()) for region in found]

    assert regions(0, 3, 8) == [[0, 1], [2, 3, 4, 5], [6, 7, 8, 9, 10]]
    assert regions(0, 3) == [[0, 1], [*range(2, 11)]]
