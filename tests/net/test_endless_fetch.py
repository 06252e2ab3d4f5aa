"""A request of one frame costs its server up to 256 broadcasts, so a fetch that gets nowhere must change."""

from random import Random

import pytest

from meshjoin.wire import messages as m
from meshjoin.wire.codec import CHUNK_HEADER_BYTES
from tests.support.basin import SETTINGS
from tests.support.channel import Air
from tests.support.dissemination import booted, held_by_all
from tests.support.known_issues import known_issue, promised

LONG_PLAN = Random(5).randbytes(8_000)
CHUNKS = -(-len(LONG_PLAN) // (SETTINGS.radio.payload_bytes - CHUNK_HEADER_BYTES))


class Lopsided(set):
    """Links of which one delivers only a share of its frames."""

    def __init__(self, links, weak, share, seed):
        super().__init__(links)
        self._weak, self._share, self._random = weak, share, Random(seed)

    def __contains__(self, link):
        return super().__contains__(link) and (link != self._weak or self._random.random() < self._share)


def fetching_from_a_relay_that_it_hardly_hears(seed, *other_ways):
    """Node 3 has heard of the plan only from relay 1, which hears it well."""
    air = Air((0, 1, 3), *other_ways).surveyed()
    air.lose = lambda sent: sent.frame.src not in (0, 1, 3) and isinstance(sent.message, m.Beacon)
    air.publish(LONG_PLAN).run_to(100_000, lambda: air.said(m.Fetch, src=3, dst=1))
    air.links = Lopsided(air.links, (1, 3), 0.1, seed)
    air.run_for(40_000).lose = lambda sent: False
    assert booted(air.chips[1]).read() == LONG_PLAN
    return air


@known_issue("lopsided-fetch-drains-a-relay")
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("other_way", [(0, 2, 3), (0, 4, 5, 2, 3)], ids=["as near", "farther"])
def test_a_node_that_gets_few_of_its_servers_chunks_turns_to_a_better_holder(other_way, seed):
    air = fetching_from_a_relay_that_it_hardly_hears(seed, other_way)
    assert held_by_all(air.run_for(1_800_000)) == LONG_PLAN
    promised(len(air.said(m.Chunk, src=1)) < 4 * CHUNKS, len(air.said(m.Chunk, src=1)))
