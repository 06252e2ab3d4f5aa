import numpy as np

from meshjoin.net.discovery import MOST_LISTED
from meshjoin.planner.mesh import NO_PARENT, WEAK, Mesh, depths, route
from meshjoin.wire.messages import Hello
from tests.stories.mesh import deployment_of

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
    assert not quality[3].any(), "it is only on the map"


def test_the_map_stands_in_for_a_silent_node_and_answers_to_a_late_joiner_count_both_ways():
    counted = {0: {1: 16}, 1: {0: 16, 2: 16}, 2: {1: 16}}
    assert surveyed(counted).quality[3].tolist() == [0, 0, np.float32(WEAK), 0]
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


def test_links_to_a_node_whose_hello_was_lost_are_ranked_by_its_neighbours_counts_but_trusted_less():
    quality = surveyed({0: {1: 16}, 1: {0: 16, 2: 16}, 3: {2: 8}}).quality
    assert np.float32(WEAK) < quality[3, 2] < quality[1, 2] == quality[2, 1] < 0.7 * quality[0, 1]


def test_a_mast_is_not_linked_to_the_many_that_only_hear_it():
    def linked_to_the_far(count):
        deployment = deployment_of("base", "relay", "relay", "rain " * count)
        hellos = {node: Hello(node, True, ((0, 16), (2, 16))) for node in range(3, 3 + count)}
        hellos |= {0: Hello(0, True, ((1, 16),)), 1: Hello(1, True, ((0, 16), (2, 16)))}
        quality = Mesh.surveyed(deployment, hellos).quality
        assert quality[0, 1] > 0.9
        return np.count_nonzero(quality[0, 3:])

    assert (linked_to_the_far(MOST_LISTED), linked_to_the_far(MOST_LISTED + 1)) == (MOST_LISTED, 0)
