import numpy as np

from meshjoin.base.health.detector import Detector, Event
from meshjoin.base.repair.needs import Need, Rechecks, orders_for
from meshjoin.planner.workload import Workload
from meshjoin.wire.band import NOTHING
from meshjoin.wire.messages import Order
from tests.base.health.road import DEPLOYMENT, GAUGE, monitor
from tests.support.mesh import join_of, query

WORKLOAD = Workload(DEPLOYMENT)
FLOOD, DRIZZLE = (join_of(query(where=f"r.mm > {mm} AND s.saturation >= 95"), DEPLOYMENT) for mm in (8, 2))
NEED = Need(0, 30_000, frozenset([FLOOD]))


def orders(need=NEED, **trouble):
    return orders_for({GAUGE: need}, monitor(**trouble).reach, WORKLOAD)


def test_a_source_may_keep_back_only_what_fails_every_join_that_needs_it():
    both = NEED.along_with(Need(60_000, 90_000, frozenset([DRIZZLE])))
    assert [orders(need)[GAUGE].request.band[0][1] for need in (NEED, both)] == [80, 20]
    assert orders(both)[GAUGE].request[:2] == (0, 90_000)
    assert orders(Need(0, 30_000, frozenset()))[GAUGE].request.band == NOTHING


def test_the_suspects_in_the_way_are_pinged_until_the_source_is_found_to_be_cut_off():
    for trouble, in_the_way in (({"suspect": [3, 4]}, [3, 4]), ({"down": [3], "suspect": [4]}, [4])):
        pings = {index: order for index, order in orders(**trouble).items() if index != GAUGE}
        assert pings == dict.fromkeys(in_the_way, Order(ping=True))
    assert orders(down=[3, 4]) == {}


def test_a_suspect_that_is_not_in_the_way_is_left_alone():
    assert orders(suspect=[3]).keys() == {GAUGE}


def tries_s(is_owing, is_missed=True):
    rechecks, detector, times_s = Rechecks(2, 0), Detector(2), []
    detector.apply(0, [1], Event.MISSED if is_missed else Event.HEARD)
    for now_s in range(0, 6 * 3_600, 10):
        if rechecks.due(1000 * now_s, detector, np.array([False, is_owing]))[1]:
            rechecks.note_try(1000 * now_s, [1])
            times_s.append(now_s)
    return np.diff([0, *times_s])


def test_a_source_that_owes_readings_is_tried_well_within_ten_minutes():
    assert tries_s(is_owing=True).max() <= 300


def test_any_other_is_tried_ever_more_rarely_but_at_least_hourly():
    gaps_s = tries_s(is_owing=False)
    assert gaps_s.tolist() == sorted(gaps_s) and gaps_s[0] <= 300 and 1_800 < gaps_s[-1] <= 3_600
    assert 1_800 < tries_s(is_owing=False, is_missed=False).min() <= 3_600
