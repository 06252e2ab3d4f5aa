"""A flood reaches every node that has a working route, and leaves a gradient that is true."""

from itertools import combinations

from meshjoin.net.flooding import MOST_COPIES
from meshjoin.wire import band
from meshjoin.wire import messages as m
from tests.support.basin import compiled
from tests.support.channel import Air, first

FLOOD_S = 100


def quiet(*chains, one_way=()):
    air = Air(*chains)
    air.links.update(one_way)
    air.surveyed().run_to(1000 * FLOOD_S).log.clear()
    air.root.facts.clear()
    return air


def reached(air):
    return {sent.frame.src for sent in air.said(m.Beacon) if sent.message.flood.stamp_s >= FLOOD_S}


def next_hop(air, node):
    return air.programs[node]._transport.neighbours.best(air.now_ms)[1]


def test_in_clear_air_each_node_passes_a_flood_on_once():
    air = quiet((0, 1, 2, 3), (0, 4, 3)).flood().run_for(20_000)
    assert sorted(sent.frame.src for sent in air.log) == [0, 1, 2, 3, 4]


def test_a_flood_that_is_lost_in_a_bottleneck_is_repeated_there():
    (air := quiet((0, 1, 2, 3))).lose = first(MOST_COPIES - 1, m.Beacon, src=1)
    assert reached(air.flood().run_for(20_000)) == {0, 1, 2, 3}


def test_but_only_a_few_times_for_a_neighbour_that_is_dead():
    (air := quiet((0, 1, 2))).crash(2)
    assert len(air.flood().run_for(60_000).said(m.Beacon, src=1)) == MOST_COPIES


def test_in_a_crowd_most_keep_quiet_unless_the_flood_is_thorough():
    def copies(is_thorough):
        air = quiet((0, 1), *combinations(range(1, 16), 2)).flood(is_thorough=is_thorough).run_for(20_000)
        assert {air.programs[node]._flooding.flood.stamp_s for node in range(1, 16)} == {FLOOD_S}
        return len(air.log)

    assert copies(is_thorough=False) < 10 < 16 <= copies(is_thorough=True)


def test_a_way_that_missed_the_flood_never_beats_one_that_brought_it_however_much_longer():
    air = quiet((0, 1, 2), (0, 3, 4, 5, 6, 7, 8, 9, 2))
    assert next_hop(air, 2) == 1
    air.crash(1)
    assert next_hop(air.flood().run_for(20_000), 2) == 9


def test_a_flood_from_a_mast_is_taken_only_when_it_comes_by_a_link_that_works_both_ways():
    air = quiet((0, 1, 2, 3), one_way=[(0, 2), (0, 3)]).flood().run_for(20_000)
    assert [(s.frame.src, s.message.cost // m.COST_STEPS) for s in air.log] == [(n, n) for n in range(4)]
    assert next_hop(air, 3) == 2


def test_a_link_that_nobody_has_tried_is_proved_before_a_flood_is_taken_from_it():
    (air := quiet((0, 1, 2), (0, 3))).crash(1)
    air.links |= {(2, 3), (3, 2)}
    air.flood().run_for(30_000)
    hail, following, *_ = (sent for sent in air.log if sent.frame.src == 2)
    assert hail.message.hailed == 3 and hail.message.flood != air.root.flooding.flood
    assert air.said(m.Beacon, src=3, dst=2)[0].at_ms < following.at_ms
    assert 2 in reached(air) and next_hop(air, 2) == 3


def test_and_if_it_works_one_way_only_it_is_never_taken():
    (air := quiet((0, 1, 2), (0, 3))).crash(1)
    air.links.add((3, 2))
    assert reached(air.flood().run_for(30_000)) == {0, 3} and next_hop(air, 2) != 3
    assert not [sent for sent in air.log if sent.frame[:2] == (2, 3)]


def test_a_flooded_request_is_answered_once_by_each_source_that_it_names_whichever_way_works():
    query = compiled("totals")
    air = Air((0, 2, 4, 6), (0, 8, 10, 6)).surveyed().publish(query.log, query.plan).run_to(1000 * FLOOD_S)
    air.crash(2)
    flood, sources = m.Flood(FLOOD_S), sum(1 << query.plan.number_of[node] for node in (4, 10))
    segment = m.FloodedRequest(0, flood, 0, 60_000, 90_000, (None, band.NOTHING), sources)
    air.root.flooding.start(air.now_ms, flood, [segment])
    answers = [fact for fact in air.run_for(15_000).root.facts if isinstance(fact, m.Logged)]
    assert sorted(fact[:3] for fact in answers) == [(4, 60_000, 90_000), (10, 60_000, 90_000)]
    assert not air.said(m.Detour, dst=2, since_ms=1000 * FLOOD_S), (
        "the request itself has renewed the gradient"
    )
    assert [air.programs[node].memory.queue.used_bytes for node in (4, 6, 8, 10)] == [0] * 4
