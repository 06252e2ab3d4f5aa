"""What the base concludes from failures and from rallies."""

import numpy as np

from meshjoin.base.reach import Reach
from meshjoin.planner.mesh import Mesh
from tests.stories.mesh import deployment_of

NEAR, FAR = [1, 2], [3, 4, 5, 6]


def road():
    return Reach(Mesh.surveyed(deployment_of("base", "relay relay", "relay relay", "rain soil"), {}))


def rally(reach, at_s, answering):
    """At the start of a round. Returns whom the base then holds to be out of reach."""
    reach.begin_round(at_s * 1000)
    reach.called[1:] = True
    for station in answering:
        reach.heard(at_s * 1000 + 1_000, station)
    reach.count_absent(at_s * 1000, certain_ms=at_s * 1000 + 9_000)
    return out_of_reach(reach, at_s)


def out_of_reach(reach, round_s):
    return np.flatnonzero(reach.out_of_reach(round_s * 1000 + 10_000) >= round_s * 1000).tolist()


def partitioned():
    reach = road()
    assert rally(reach, 60, NEAR) == []
    for station in (3, 4):
        reach.broken(65_000, 1, station, is_evidence=True)
    assert out_of_reach(reach, 60) == FAR
    return reach


def test_a_missed_rally_is_enough_for_nodes_that_were_down_before():
    assert rally(partitioned(), 120, NEAR) == FAR


def test_but_not_when_their_neighbours_have_just_come_back():
    assert rally(partitioned(), 120, [*NEAR, 3, 4]) == []


def test_links_that_failed_cut_nobody_off_once_their_far_ends_are_heard():
    reach = road()
    reach.begin_round(60_000)
    for station in (1, 2, 1):  # the first might have come back before the second failed
        reach.broken(61_000, 0, station, is_evidence=True)
    assert out_of_reach(reach, 60) == NEAR + FAR
    reach.heard(62_000, 1)
    assert set(out_of_reach(reach, 60)).isdisjoint([1, *FAR])
