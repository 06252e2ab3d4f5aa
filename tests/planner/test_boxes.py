import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from meshjoin.planner import boxes as box
from tests.support.mesh import deployment_of, join_of, query
from tests.support.values import VALUE_MAX, VALUE_MIN

DEPLOYMENT = deployment_of("base", "rain soil")
GAUGE, PROBE = 1, 2
PAIRS = box.Pairs.of([join_of(query(where="r.mm >= s.saturation"), DEPLOYMENT)], 3)
ANY = box.of_bands([((VALUE_MIN, VALUE_MAX),)] * 3, 1)


def widened(gauge, probe, movers, limit=ANY):
    boxes = box.of_bands([(), (gauge,), (probe,)], 1)
    wider = box.widen(boxes, np.isin(range(3), movers), limit, PAIRS.clashing, np.arange(3) == GAUGE)
    return [box.band_of(wider, index, 1)[0] for index in (GAUGE, PROBE)]


@given(st.lists(st.integers(-2_000, 2_000), min_size=4, max_size=4, unique=True).map(sorted))
def test_partners_that_widen_together_keep_what_they_had_and_never_meet(edges):
    gauge, probe = widened(tuple(edges[:2]), tuple(edges[2:]), [GAUGE, PROBE])
    assert edges[1] <= gauge[1] < probe[0] <= edges[2]
    assert (gauge[0], probe[1]) == (VALUE_MIN, VALUE_MAX), "an edge that faces away can go all the way"


def test_a_lone_mover_takes_the_room_up_to_its_partner():
    gauge, probe = widened((0, 10), (100, 110), [GAUGE])
    assert gauge[0] == VALUE_MIN and 95 <= gauge[1] < 100 and probe == (100, 110)


def test_the_partner_that_is_expected_to_move_more_gets_more_of_the_room():
    gauge, probe = widened((0, 2), (200, 260), [GAUGE, PROBE])
    assert 200 - probe[0] > 2 * (gauge[1] - 2)


def test_no_edge_passes_the_limit():
    assert widened((0, 10), (100, 110), [GAUGE], box.of_bands([((-5, 20),)] * 3, 1))[0] == (-5, 20)
