"""What the base concludes from failures and from roll calls."""

import numpy as np
import pytest

from meshjoin.base.health.detector import ALIVE, GONE, SUSPECT
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.health.topology import Topology
from meshjoin.wire.messages import Hello
from tests.base.health.road import DEPLOYMENT, GAUGE, PROBE, SIZE, hello_of, members, monitor

NOBODY = np.zeros(SIZE, bool)


def test_a_suspect_is_routed_round_but_cuts_nobody_off():
    reach = monitor(suspect=[3, 4]).reach
    assert (members(reach.reachable), members(reach.border), members(reach.cut_off)) == (
        [0, 1, 2],
        [3, 4],
        [],
    )


def test_an_area_is_cut_off_only_when_every_way_into_it_has_failed_a_ping():
    assert members(monitor(down=[3]).reach.cut_off) == [3]
    assert members(monitor(down=[3], suspect=[4]).reach.cut_off) == [3]
    assert members(monitor(down=[3, 4]).reach.cut_off) == [3, 4, GAUGE, PROBE]


def test_a_verdict_lasts_for_one_round():
    watching = monitor(down=[3, 4])
    watching.begin_round(120_000, NOBODY)
    assert not watching.reach.cut_off.any() and members(watching.reach.border) == [3, 4]


def test_links_that_failed_cut_nobody_off_once_their_far_ends_are_heard():
    watching = monitor(down=[1, 2])
    assert members(watching.reach.cut_off) == [*range(1, SIZE)]
    watching.heard(66_000, [1])
    assert members(watching.reach.cut_off) == [2] and watching.reach.reachable[GAUGE]


def test_missing_a_roll_call_is_never_enough_to_be_named():
    watching = monitor()
    watching.heard(61_000, [1, 2])
    watching.end_roll_call(70_000, silent=np.arange(3, SIZE))
    assert (
        watching.detector.state.tolist() == [ALIVE] * 3 + [SUSPECT] * 4 and not watching.reach.cut_off.any()
    )


def test_only_a_node_that_would_announce_its_return_is_given_up_for_good():
    watching = monitor(down=[GAUGE, PROBE])
    watching.begin_round(3_600_000, speaks_unasked=np.arange(SIZE) == GAUGE)
    assert watching.detector.state[[GAUGE, PROBE]].tolist() == [GONE, SUSPECT]


def test_a_failure_on_a_link_that_may_work_one_way_only_tells_against_the_link():
    watching = monitor()
    watching.topology.add_hello(3, Hello(*hello_of(DEPLOYMENT.stations[3], deaf_to=[1])))
    for now_ms in (61_000, 62_000):
        watching.broken(now_ms, 1, 3, pinged=False)
    reach = watching.reach
    assert reach.reachable.all() and reach.link_etx[reach.mesh.link_index(1, 3)] == np.inf


@pytest.mark.parametrize(("was_heard", "state"), [(True, ALIVE), (False, SUSPECT)])
def test_a_link_from_the_map_alone_tells_only_against_a_node_that_was_never_heard(was_heard, state):
    watching = Monitor(Topology(DEPLOYMENT), SIZE)
    watching.heard(60_000, [3] * was_heard)
    watching.broken(61_000, 1, 3, pinged=False)
    assert watching.detector.state[3] == state


def test_a_link_that_failed_although_its_far_end_is_alive_is_thought_less_of():
    watching = monitor(suspect=[3])
    watching.heard(62_000, [3])
    quality = watching.topology.mesh.quality
    assert quality[1, 3] < quality[2, 3]
