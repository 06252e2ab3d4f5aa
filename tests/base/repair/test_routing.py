from itertools import pairwise

import numpy as np

from meshjoin.base.repair.routing import routes_to, tree_of
from meshjoin.wire.messages import Branch, Order
from tests.base.health.road import GAUGE, PROBE, SIZE, monitor

EVEN = np.ones(SIZE)


def test_routes_take_real_links_and_share_a_trunk():
    reach = monitor().reach
    routes = routes_to(reach, [GAUGE, PROBE], EVEN)
    assert all(reach.mesh.quality[link] for hops in routes.values() for link in pairwise([0, *hops]))
    assert [hops[-1] for hops in routes.values()] == [GAUGE, PROBE] and routes[GAUGE][:2] == routes[PROBE][:2]


def test_they_spare_the_nodes_whose_energy_is_dear():
    for dear, cheap in (([1, 3], [2, 4]), ([2, 3], [1, 4])):
        assert routes_to(monitor().reach, [GAUGE], EVEN + 5 * np.isin(range(SIZE), dear))[GAUGE][:2] == cheap


def test_a_suspect_is_pinged_from_a_neighbour_other_than_the_one_that_gave_it_up():
    assert routes_to(monitor(suspect=[3]).reach, [3], EVEN) == {3: [2, 3]}


def test_a_suspect_relays_only_where_there_is_no_other_way_and_a_node_that_is_down_never():
    def through(**trouble):
        dear = EVEN + 100 * (np.arange(SIZE) == 4)
        return [hops[1] for hops in routes_to(monitor(**trouble).reach, [GAUGE], dear).values()]

    assert through(suspect=[3]) == through(down=[3], suspect=[4]) == [4] and through(down=[3, 4]) == []


def test_a_tree_names_nodes_by_id_and_gives_orders_only_to_targets():
    ping, node_of = Order(ping=True), [10 * index for index in range(SIZE)]
    tree = tree_of({3: [1, 3], 5: [1, 3, 5], 2: [2]}, dict.fromkeys(range(SIZE), ping), node_of)
    assert tree == {10: Branch(None, {30: Branch(ping, {50: Branch(ping, {})})}), 20: Branch(ping, {})}


def test_on_bursty_links_no_route_takes_a_worse_way_to_share_it_with_another():
    reach, price = monitor().reach, EVEN + 0.2 * (np.arange(SIZE) == 3)
    assert [routes_to(reach, [3, GAUGE], price, is_bursty)[GAUGE][1] for is_bursty in (False, True)] == [3, 4]
