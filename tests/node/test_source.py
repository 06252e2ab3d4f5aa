"""Gauges lead, and probes follow."""

import pytest

from meshjoin.wire import messages as m
from meshjoin.wire.batch import read_batch
from meshjoin.wire.bits import BitReader
from meshjoin.wire.sets import members
from tests.net.air import Air
from tests.node.basin import ROUND_MS, compiled

GAUGE, PROBE = 1, 10


def dry(**options):
    query, air = compiled("totals", **options), Air((0, GAUGE, PROBE))
    air.measure = lambda node, now_ms: (0,)
    air.surveyed().publish(query.log, query.plan).run_to(65_000)
    return air.order([GAUGE], m.Order(0)).order([GAUGE, PROBE], m.Order(GAUGE)).run_to(130_000)


def speakers(air):
    """In the next round."""
    air.root.batches.clear()
    air.run_for(air.root.plan.round_ms)
    return sorted(
        air.root.plan.nodes[source] for batch in air.root.batches for source in members(batch.covered)
    )


def test_a_follower_is_silent_until_its_lead_passes_its_predicate_and_then_joins_that_very_round():
    air = dry()
    assert speakers(air) == [GAUGE]
    air.measure = lambda node, now_ms: (90,)
    assert speakers(air) == [GAUGE, PROBE] and air.root.batches[-1].totals
    assert m.Status(GAUGE, (90,)) in air.root.facts
    assert speakers(air) == [GAUGE, PROBE] and len(air.said(m.Wake)) == 1


def test_a_follower_that_is_sent_to_sleep_keeps_the_promise_that_it_has_made():
    air = dry().order([GAUGE, PROBE], m.Order(awake=True))
    assert speakers(air) == speakers(air) == [GAUGE, PROBE]
    air.order([GAUGE, PROBE], m.Order(awake=False))
    assert (speakers(air), speakers(air)) == ([GAUGE, PROBE], [GAUGE])
    assert air.said(m.Nack) == []


def test_rain_in_the_first_round_of_a_window_is_joined_in_the_second():
    air = dry(sizes_s=(60,), round_ms=30_000).run_to(185_000)
    air.measure = lambda node, now_ms: (90 if (node == GAUGE) == (now_ms < 210_000) else 0,)
    assert speakers(air) == [GAUGE, PROBE] and not air.root.batches[-1].totals
    assert speakers(air) == [GAUGE, PROBE]
    ((output, groups),) = air.root.batches[-1].totals.items()
    assert output[1] == 180_000 and [row[1] > 0 for row in groups.values()] == [True]


def test_a_follower_that_is_woken_with_a_band_just_after_a_round_still_speaks_in_it():
    air = dry().run_to(3 * ROUND_MS + 1_500).order([GAUGE, PROBE], m.Order(awake=True, band=((0, 5),)))
    air.run_for(5_000)
    assert sum(batch.covered.bit_count() for batch in air.root.batches if batch.end_ms == 3 * ROUND_MS) == 2


def test_a_round_with_a_hole_in_the_log_is_not_covered_and_its_readings_go_as_they_are():
    air = dry()
    air.frozen.add(GAUGE)
    air.run_for(25_000).frozen.clear()
    air.root.facts.clear()
    assert speakers(air) == []
    assert sorted(type(fact).__name__ for fact in air.root.facts) == ["Hole", "Logged", "Logged"]


def answer(air, request):
    air.root.replies.clear()
    air.order([GAUGE], m.Order(request=request)).run_for(2_000)
    return [fact for reply in air.root.replies for fact in reply.facts]


def test_a_source_that_is_asked_for_its_batch_sends_a_digest_of_the_whole_window():
    air = dry(sizes_s=(240,))
    air.measure = lambda node, now_ms: (90,)
    [packed] = answer(air.run_to(490_000), m.Request(420_000, 480_000, ((0, 0),), as_batches=True))
    batch = read_batch(BitReader.of(packed.data), packed.end_ms, air.root.plan, None)
    assert (packed.node, packed.end_ms, batch.tuples) == (GAUGE, 480_000, {})
    assert [(slot[1], *bags.values()) for slot, bags in batch.digests.items()] == [(240_000, (((90,), 24),))]


def test_if_the_whole_window_lies_within_the_band_it_says_only_that():
    request = m.Request(420_000, 480_000, ((0, 0),), as_batches=True)
    assert answer(dry(sizes_s=(240,)).run_to(490_000), request) == [
        m.Bounded(GAUGE, 240_000, 480_000, ((0, 0),))
    ]


def test_if_its_log_has_a_hole_in_the_window_it_sends_no_batch():
    air = dry(sizes_s=(240,)).run_to(300_000)
    air.frozen.add(GAUGE)
    air.run_for(25_000).frozen.clear()
    facts = answer(air.run_to(490_000), m.Request(420_000, 480_000, (), as_batches=True))
    assert [(type(fact), fact.start_ms, fact.end_ms) for fact in facts] == [(m.Logged, 420_000, 480_000)]


@pytest.mark.parametrize(("is_harsh", "end_ms"), [(False, 180_000), (True, 200_000)])
def test_in_harsh_air_an_answer_goes_on_to_the_present(is_harsh, end_ms):
    air = dry().run_to(190_000).flood(is_harsh=is_harsh).run_to(201_000)
    assert [fact.end_ms for fact in answer(air, m.Request(150_000, 180_000, ()))] == [end_ms]
