from dataclasses import replace

from meshjoin.net.discovery import SOLICITS
from meshjoin.wire import messages as m
from tests.support.basin import SETTINGS
from tests.support.channel import SURVEYED_MS, Air


def costs(air):
    return {sent.frame.src: sent.message.cost / m.COST_STEPS for sent in air.said(m.Beacon)}


def test_a_flood_gives_every_node_its_distance_and_then_dies_down():
    air = Air((0, 1, 2, 3), (0, 4, 3)).surveyed()
    assert costs(air) == {0: 0, 1: 1, 4: 1, 2: 2, 3: 2}
    assert air.run_for(60_000).said(m.Beacon, since_ms=SURVEYED_MS + 10_000) == []
    assert {fact.node for fact in air.root.facts} == {1, 2, 3, 4}, "each answers the roll call"


def test_a_link_that_works_one_way_is_not_taken_for_a_short_cut():
    air = Air((0, 1, 2, 3))
    air.links.add((0, 3))
    assert costs(air.surveyed())[3] == 3
    assert air.said(m.Detour, src=3, dst=0) == []


def test_a_hello_says_how_many_beacons_came():
    air = Air((0, 1), (0, 2))
    air.lose = lambda sent: sent.frame.src == 2 and len(air.said(m.Survey, src=2)) % 2 == 0
    hello = air.run_to(SURVEYED_MS).root.discovery.hello()
    assert hello == m.Hello(0, True, ((1, m.QUALITY_STEPS), (2, m.QUALITY_STEPS // 2)))


def test_a_node_that_is_switched_on_late_finds_a_route_and_asks_for_a_parent():
    air = Air((0, 1, 2))
    air.crash(2)
    air.surveyed().run_to(200_000).boot(2)
    assert m.Unplaced(2) in [fact for fact in air.run_for(15_000).root.facts if type(fact) is m.Unplaced]
    ((hello,),) = (
        reply.facts for reply in air.order([1, 2], m.Order(introduce=True)).run_for(2_000).root.replies
    )
    assert hello == m.Hello(2, False, ((1, m.QUALITY_STEPS),))


def test_a_node_that_is_cut_off_calls_ever_more_rarely():
    air = Air((0, 1))
    air.links.clear()
    air.run_to(100_000).boot(1)
    air.run_for(1_800_000)
    early, late = (sum(0 <= s.at_ms - from_ms < 120_000 for s in air.log) for from_ms in (100_000, 1_700_000))
    assert 0 < late < early / 2 and late <= SOLICITS


def test_a_node_without_a_route_does_not_answer_a_solicitation():
    def answers(has_route):
        air = Air((0, 1, 2))
        air.lose = lambda sent: sent.frame.src == 0 and not has_route
        air.surveyed().run_to(100_000).boot(2)
        assert air.run_for(10_000).said(m.Solicit, src=2)
        return air.said(m.Beacon, src=1, since_ms=100_000)

    assert answers(has_route=True) and not answers(has_route=False)


def test_far_nodes_leave_a_base_on_a_mast_alone_when_they_have_no_route():
    air = Air((0, 1, 2, 3, 4, 5))
    air.links |= {(0, 3), (0, 4), (0, 5)}
    air.lose = lambda sent: sent.frame.src == 2 and sent.at_ms > SURVEYED_MS - 15_000
    air.surveyed().run_for(60_000)
    assert [sent for sent in air.log if sent.frame.src > 2 and sent.frame.dst == 0] == []


def test_nodes_that_are_installed_early_wait_for_the_survey():
    late_ms = 5_000_000
    settings = replace(SETTINGS, switched_on_ms=late_ms, warmup_ms=late_ms + SETTINGS.warmup_ms)
    air = Air((0, 1), (0, 2), settings=settings)
    assert air.run_to(late_ms - 1).said(m.Survey) == []
    hello = air.run_to(late_ms + SURVEYED_MS).root.discovery.hello()
    assert hello == m.Hello(0, True, ((1, m.QUALITY_STEPS), (2, m.QUALITY_STEPS)))
