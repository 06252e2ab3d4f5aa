"""Which neighbour a detour goes to."""

from meshjoin.net.neighbours import SHUNNED_MS, Neighbours
from meshjoin.wire.messages import COST_STEPS, NO_ROUTE

NODE, BASE, GOOD, OTHER = 9, 0, 1, 2


def knowing(hops, capacity=8):
    """Neighbours on perfect links, by how many perfect links they are from the base."""
    neighbours = Neighbours(NODE, capacity)
    for node, count in hops.items():
        neighbours.on_beacon(node, count * COST_STEPS, 0)
        for _ in range(40):
            neighbours.on_delivered(node, tries=1)
    return neighbours


def test_a_cost_is_the_least_of_link_and_neighbour_together():
    assert knowing({GOOD: 2, OTHER: 5}).best(0) == (3 * COST_STEPS, GOOD)
    assert (knowing({}).best(0), Neighbours(BASE, 8).best(0)) == ((NO_ROUTE, None), (0, None))


def test_a_link_that_was_never_tried_does_not_come_to_look_good_over_many_floods():
    neighbours = knowing({GOOD: 1})
    for flood_s in range(1, 41):
        neighbours.flood_s = flood_s
        neighbours.on_beacon(GOOD, COST_STEPS, flood_s)
        neighbours.on_beacon(BASE, 0, flood_s)
    assert neighbours.best(0)[1] == GOOD


def test_a_link_that_takes_many_tries_loses_to_a_longer_way():
    neighbours = knowing({BASE: 0, GOOD: 1})
    assert neighbours.best(0)[1] == BASE
    for _ in range(5):
        neighbours.on_delivered(BASE, tries=10)
    assert neighbours.best(0)[1] == GOOD


def test_a_neighbour_that_has_failed_is_shunned_for_a_while_or_until_it_is_heard():
    neighbours = knowing({GOOD: 1, OTHER: 4})
    neighbours.on_failure(0, GOOD)
    assert [neighbours.best(now_ms)[1] for now_ms in (1, SHUNNED_MS)] == [OTHER, GOOD]
    assert neighbours.last_resort(1, even_if_failed=False) == OTHER
    neighbours.on_heard(1, GOOD)
    assert neighbours.best(1)[1] == GOOD


def test_a_neighbour_that_turns_back_from_a_dead_end_is_avoided_for_a_while():
    neighbours = knowing({GOOD: 1, OTHER: 4})
    neighbours.on_detour(0, GOOD, cost=9 * COST_STEPS)
    assert [neighbours.best(now_ms)[1] for now_ms in (1, SHUNNED_MS)] == [OTHER, GOOD]


def test_a_neighbour_that_missed_the_latest_flood_loses_to_one_that_took_part():
    neighbours = knowing({GOOD: 1, OTHER: 2})
    neighbours.flood_s = 60
    neighbours.on_beacon(OTHER, 2 * COST_STEPS, 60)
    assert neighbours.best(60_000)[1] == OTHER


def test_a_crowd_of_strangers_does_not_push_a_good_link_out_of_a_full_table():
    neighbours = knowing({GOOD: 1, OTHER: 2}, capacity=4)
    for stranger in range(100, 200):
        neighbours.on_beacon(stranger, 20 * COST_STEPS, 0)
    assert len(neighbours.table) == 4 and {GOOD, OTHER} <= neighbours.table.keys()
