"""The nodes of one site, with claims carried between them by hand."""

from random import Random

import pytest

from meshjoin.net.pools import Memory
from meshjoin.node.site import TO_BASE, Share, batch_bytes
from meshjoin.query.compile import compile_predicate
from meshjoin.query.parse import parse
from meshjoin.wire import series
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.duty import Hold, Match, Timing
from meshjoin.wire.frame import BROADCAST
from meshjoin.wire.messages import ROUTED, STORED, Claim, Topic
from tests.stories.mesh import deployment_of, query

DEPLOYMENT = deployment_of("base", "rain", "soil")
CADENCE = Cadence.of(DEPLOYMENT.settings)
EQUAL = compile_predicate(parse(query(where="r.mm = s.saturation"), DEPLOYMENT).joint, ())
TIMING = Timing(round_ms=60_000, size_ms=30_000, advance_ms=30_000, probe_ms=5_000, close_ms=15_000)
START_MS, END_MS = SPAN = 60_000, 120_000
ROUND = Topic(END_MS, TIMING.round_ms, cell=1)
STORING_MS, PROBING_MS = END_MS + 1_000, END_MS + 6_000
HOLD = Hold((Match(EQUAL, True, 30_000, 30_000),), dict.fromkeys(range(20), ()), 4, batch_bytes(6, 1))
"""Four sources are routed, and each node has room for one source's round."""

PATH = [HOLD._replace(successor=1), HOLD._replace(successor=2), HOLD]
REGION = [HOLD._replace(members=(1, 2, 3)), *[HOLD._replace(hub=0)] * 3]  # half a hub's room holds none
CENTROID = [HOLD]
SHAPES = pytest.mark.parametrize("holds", [PATH, REGION, CENTROID], ids=["path", "region", "centroid"])


def readings(*values):
    return [(START_MS + 10_000 * position, (value,)) for position, value in enumerate(values)]


class Site:
    def __init__(self, holds, lose=lambda dst: False):
        self.pools = [Memory(32_768).tuples for _ in holds]
        self.shares = [
            Share(ROUND, TIMING, h, pool, CADENCE) for h, pool in zip(holds, self.pools, strict=True)
        ]
        self.lose, self.at_base = lose, {}

    def feed(self, side, slot, batch, now_ms=None):
        claim = Claim(ROUND._replace(side=side), slot, series.encode(batch, *SPAN, CADENCE))
        self.carry(now_ms or (STORING_MS, PROBING_MS)[side], 99, [(0, claim)])

    def carry(self, now_ms, src, outgoing):
        for dst, claim in outgoing:
            if dst == TO_BASE:
                self.at_base[claim.slot] = series.decode(claim.series, *SPAN, CADENCE) if claim.series else []
                continue
            for node in range(1, len(self.shares)) if dst == BROADCAST else [dst]:
                if not self.lose(dst):
                    self.carry(now_ms, node, self.shares[node].on_claim(now_ms, src, claim))

    def close(self):
        self.carry(PROBING_MS, 0, self.shares[0].remind(PROBING_MS))
        for node, share in enumerate(self.shares):
            self.carry(END_MS + TIMING.close_ms, node, share.close())
        assert [pool.used_bytes for pool in self.pools] == [0] * len(self.pools)
        return self.at_base


@pytest.mark.parametrize("holds", [PATH, REGION], ids=["path", "region"])
def test_each_node_holds_a_share_and_only_matches_leave(holds):
    site = Site(holds)
    for slot in range(3):
        site.feed(STORED, slot, readings(*range(100 * slot, 100 * slot + 6)))
    assert all(pool.used_bytes for pool in site.pools[-3:])
    site.feed(ROUTED, 10, readings(200, -1, -1, -1, -1, -1))
    site.feed(ROUTED, 11, readings(-1, -1, -1, -1, -1, 100))  # equal, but in the next window
    assert site.close() == {0: [], 1: [], 2: readings(200), 10: readings(200), 11: []}


@SHAPES
def test_what_fits_nowhere_goes_to_the_base_and_takes_the_routed_operand_with_it(holds):
    site, batch, room = Site(holds), readings(1, 2, 3, 4, 5, 6), len(holds[-3:])
    for slot in range(room + 1):
        site.feed(STORED, slot, batch)
    site.feed(ROUTED, 10, readings(-1, -2))
    assert site.close() == {slot: [] for slot in range(room)} | {
        room: batch,
        10: readings(-1, -2),
    }


def test_a_batch_out_of_its_time_is_not_claimed():
    site = Site(CENTROID)
    site.feed(ROUTED, 10, readings(1), now_ms=STORING_MS)
    site.feed(STORED, 0, readings(1), now_ms=PROBING_MS)
    assert site.close() == {}


@pytest.mark.parametrize("holds", [PATH, CENTROID], ids=["path", "centroid"])
def test_all_claims_leave_together_when_the_last_routed_source_has_passed(holds):
    site = Site(holds)
    site.feed(STORED, 0, readings(1, 2))
    for slot in (10, 11, 11, 12):
        site.feed(ROUTED, slot, readings(-1))
    assert site.at_base == {}
    site.carry(PROBING_MS, 99, [(0, Claim(ROUND._replace(side=ROUTED), 13))])
    assert site.at_base == {0: [], 10: [], 11: [], 12: [], 13: []}
    site.feed(ROUTED, 14, readings(1))
    assert 14 not in site.close(), "it has met nothing, since the stored operand is gone"


def test_a_hub_repeats_a_probe_to_the_member_that_missed_its_broadcast():
    site = Site(REGION, lose=lambda dst: dst == BROADCAST)
    for slot in range(2):
        site.feed(STORED, slot, readings(*[slot] * 6))
    site.feed(ROUTED, 10, readings(1))
    assert 10 not in site.at_base
    assert site.close()[10] == readings(1)


@SHAPES
def test_whatever_is_lost_two_sources_that_are_both_claimed_have_all_their_matches_at_the_base(holds):
    random, checked = Random(1), 0
    for _ in range(300):
        site = Site(holds, lose=lambda dst: random.random() < 0.15)
        slots = [*range(random.randint(1, 6)), *range(10, 14)]
        fed = {slot: readings(*random.choices(range(12), k=random.randint(1, 6))) for slot in slots}
        for slot in sorted(slots + random.choices(slots, k=2)):
            site.feed(int(slot >= 10), slot, fed[slot])
        at_base = site.close()
        assert all(set(at_base[slot]) <= set(fed[slot]) for slot in at_base)
        for stored, routed in ((a, b) for a in at_base for b in at_base if a < 10 <= b):
            for one, other in ((x, y) for x in fed[stored] for y in fed[routed]):
                if one[1] == other[1] and one[0] // 30_000 == other[0] // 30_000:
                    assert one in at_base[stored] and other in at_base[routed]
                    checked += 1
    assert checked > 500
