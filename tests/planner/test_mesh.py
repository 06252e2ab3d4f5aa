import numpy as np

from meshjoin.planner.mesh import NO_PARENT, WEAK, Mesh, depths, route
from meshjoin.wire.messages import Hello
from tests.support.mesh import deployment_of

DEPLOYMENT = deployment_of("base", "relay", "relay", "rain")


def surveyed(heard, solicited=()):
    hellos = {
        node: Hello(node, node not in solicited, tuple(counts.items())) for node, counts in heard.items()
    }
    return Mesh.surveyed(DEPLOYMENT, hellos)


def test_a_link_is_believed_only_if_both_its_ends_have_counted_it():
    quality = surveyed({0: {1: 16}, 1: {0: 16, 2: 16}, 2: {0: 16, 1: 16}, 3: {}}).quality
    assert min(quality[0, 1], quality[1, 2]) > 0.9
    assert quality[0, 2] == quality[2, 0] == np.float32(WEAK / 2), "out of range, it may work one way only"
    assert not quality.toarray()[3].any(), "it is only on the map"


def test_the_map_stands_in_for_a_silent_node_and_answers_to_a_late_joiner_count_both_ways():
    counted = {0: {1: 16}, 1: {0: 16, 2: 16}, 2: {1: 16}}
    assert surveyed(counted).quality.toarray()[3].tolist() == [0, 0, np.float32(WEAK), 0]
    quality = surveyed(counted | {3: {2: 16, 77: 16}}, solicited=[3]).quality
    assert quality[2, 3] == quality[3, 2] > 0.7


def test_counts_that_differ_by_chance_are_pulled_together():
    quality = surveyed({0: {1: 12}, 1: {0: 15, 2: 13}, 2: {1: 14}, 3: {}}).quality
    assert 0 < quality[0, 1] - quality[1, 0] < 1 / 16


def test_routes_and_depths():
    mesh = Mesh.mapped(DEPLOYMENT)
    assert (route(mesh.shortest, 3), depths(np.array(mesh.shortest)).tolist()) == ([3, 2, 1, 0], [0, 1, 2, 3])
    assert mesh.link_index(0, 2) is None and mesh.dst[mesh.link_index(2, 3)] == 3
    assert mesh.tree(0, np.where(mesh.dst == 2, np.inf, 1))[1].tolist() == [
        NO_PARENT,
        0,
        NO_PARENT,
        NO_PARENT,
    ]
