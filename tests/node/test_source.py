"""Gauges lead, and probes follow."""

from meshjoin.wire import messages as m
from meshjoin.wire.band import NOTHING
from meshjoin.wire.sets import members
from tests.support.basin import ROUND_MS, compiled
from tests.support.channel import Air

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


def test_a_follower_stays_awake_until_the_join_is_due():
    air = dry(sizes_s=(60,), round_ms=10_000).run_to(172_000).order([GAUGE, PROBE], m.Order(awake=True))
    air.run_to(194_000).order([GAUGE, PROBE], m.Order(awake=False)).run_to(235_000)
    assert (speakers(air), speakers(air)) == ([GAUGE, PROBE], [GAUGE])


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


def test_a_round_with_a_hole_in_the_log_is_not_covered_and_its_readings_wait_to_be_asked_for():
    air = dry()
    air.frozen.add(GAUGE)
    air.run_for(25_000).frozen.clear()
    air.root.facts.clear()
    assert speakers(air) == []
    [hole] = air.root.facts
    air.order([GAUGE], m.Order(request=m.Request(hole.start_ms - 1, hole.end_ms + 1, NOTHING)))
    answer = [fact for reply in air.run_for(5_000).root.replies for fact in reply.facts]
    assert [type(fact) for fact in answer] == [m.Logged, m.Hole, m.Logged]
