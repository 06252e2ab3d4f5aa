"""A request of one frame costs its server up to 256 broadcasts, so a fetch that gets nowhere must change."""

from random import Random

import pytest

from meshjoin.wire import messages as m
from meshjoin.wire.codec import CHUNK_HEADER_BYTES, CHUNK_STAMP_BITS
from tests.support.basin import SETTINGS
from tests.support.channel import Air
from tests.support.dissemination import booted, held_by_all

LONG_PLAN = Random(5).randbytes(8_000)
CHUNKS = -(-len(LONG_PLAN) // (SETTINGS.radio.payload_bytes - CHUNK_HEADER_BYTES))


class Lopsided(set):
    """Links of which one delivers only a share of its frames."""

    def __init__(self, links, weak, share, seed):
        super().__init__(links)
        self._weak, self._share, self._random = weak, share, Random(seed)

    def __contains__(self, link):
        return super().__contains__(link) and (link != self._weak or self._random.random() < self._share)


def paused_as_it_asks_relay_1(*other_ways):
    """Node 3 sleeps through all the other advertisements."""
    air = Air((0, 1, 3), *other_ways).surveyed()
    air.lose = lambda sent: sent.frame.src == 2 and isinstance(sent.message, m.Beacon)
    air.publish(LONG_PLAN).run_to(100_000, lambda: air.said(m.Fetch, src=3, dst=1))
    air.frozen = {3}
    air.run_for(60_000).lose = lambda sent: False
    return air


def fetching_from_a_relay_that_it_hardly_hears(seed, *other_ways):
    air = paused_as_it_asks_relay_1(*other_ways)
    air.frozen, air.log, air.links = set(), [], Lopsided(air.links, (1, 3), 0.1, seed)
    return air


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("other_way", [(0, 2, 3), (0, 4, 5, 2, 3)], ids=["as near", "farther"])
def test_a_node_that_gets_few_of_its_servers_chunks_turns_to_a_better_holder(other_way, seed):
    air = fetching_from_a_relay_that_it_hardly_hears(seed, other_way)
    assert held_by_all(air.run_for(1_800_000)) == LONG_PLAN
    assert len(air.said(m.Chunk, src=1)) < 4 * CHUNKS


@pytest.mark.parametrize("seed", range(3))
def test_it_goes_back_to_that_server_if_the_other_holder_has_only_what_it_passed_on_itself(seed):
    air = fetching_from_a_relay_that_it_hardly_hears(seed, (3, 4))
    assert held_by_all(air.run_for(1_800_000)) == LONG_PLAN
    assert air.said(m.Fetch, src=3, dst=4)


def behind_a_server_whose_later_version_it_never_hears_of(*other_ways):
    air = paused_as_it_asks_relay_1(*other_ways)
    air.run_for(10_000).publish(LONG_PLAN[::-1]).run_for(120_000).log.clear()
    air.frozen, air.lose = set(), lambda sent: sent.frame.src == 1 and isinstance(sent.message, m.Beacon)
    return air.run_for(1_800_000)


def test_a_node_that_is_sent_another_versions_chunks_learns_of_it_from_other_neighbours():
    assert held_by_all(behind_a_server_whose_later_version_it_never_hears_of((0, 2, 3))) == LONG_PLAN[::-1]


def test_with_no_other_neighbour_it_asks_for_little_until_it_hears_of_that_version():
    air = behind_a_server_whose_later_version_it_never_hears_of()
    assert len(air.said(m.Chunk, src=1)) < 10 * CHUNKS
    air.lose = lambda sent: False
    assert held_by_all(air.run_for(120_000)) == LONG_PLAN[::-1]


def test_a_node_that_slept_through_a_later_plan_gets_it_though_its_chunks_pass_for_the_earlier_ones():
    air = paused_as_it_asks_relay_1()
    air.run_to(1000 * (air.root.plans.held.stamp_s + (2 << CHUNK_STAMP_BITS)))
    air.publish(LONG_PLAN[::-1]).run_for(120_000)
    air.frozen, air.log = set(), []
    assert held_by_all(air.run_for(600_000)) == LONG_PLAN[::-1]
    assert len(air.said(m.Chunk, src=1)) < 4 * CHUNKS


def test_nodes_get_a_plan_whose_only_holder_has_gone_back_to_an_earlier_stamp():
    air = Air((0, 1, 2)).surveyed().publish(LONG_PLAN)
    air.run_to(100_000, lambda: len(air.said(m.Chunk)) == 3)
    air.root.plans.publish(air.root.plans.held.stamp_s - 5, LONG_PLAN)
    assert held_by_all(air.run_for(300_000)) == LONG_PLAN


@pytest.mark.parametrize("seed", range(3))
def test_a_slow_fetch_keeps_what_it_has_while_the_plan_grows(seed):
    air, plan = fetching_from_a_relay_that_it_hardly_hears(seed), LONG_PLAN
    for _ in range(20):
        air.run_for(60_000).publish(plan := plan + Random(len(plan)).randbytes(10))
    assert len(held := booted(air.chips[3]).read()) > len(LONG_PLAN) and plan.startswith(held)
    assert len(air.said(m.Chunk, src=1)) < 15 * CHUNKS


def test_a_server_that_is_asked_but_never_heard_sends_a_few_plans_and_then_a_chunk_at_a_time():
    air = paused_as_it_asks_relay_1()
    air.frozen, air.log, air.links = set(), [], air.links - {(1, 3)}
    since_ms = air.run_for(300_000).now_ms
    assert len(air.said(m.Chunk, src=1)) < 6 * CHUNKS
    air.run_for(1_800_000)
    assert (
        len(air.said(m.Chunk, src=1, since_ms=since_ms))
        <= len(air.said(m.Fetch, since_ms=since_ms))
        < 1_800 / 10
    )
