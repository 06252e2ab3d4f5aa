"""What the base concludes from failures and from roll calls."""

import numpy as np
import pytest

from meshjoin.base.health.detector import ALIVE, GONE, SUSPECT
from meshjoin.base.health.monitor import (
    FAILED_LINK_ETX,
    FAILURES_KEPT_MS,
    FALSE_ALARM_MS,
    LONG_SILENCE_MS,
    Monitor,
)
from meshjoin.base.health.topology import DOUBTED_MS, Topology
from meshjoin.wire.messages import Hello
from tests.base.health.road import DEPLOYMENT, GAUGE, PROBE, SIZE, hello_of, members, monitor, topology

NOBODY = np.zeros(SIZE, bool)


def test_a_suspect_is_routed_round_but_cuts_nobody_off():
    reach = monitor(suspect=[3, 4]).reach
    assert (members(reach.reachable), members(reach.border), members(reach.cut_off)) == (
        [0, 1, 2],
        [3, 4],
        [],
    )


def test_an_area_is_cut_off_only_when_every_way_into_it_has_failed_a_probe():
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
        watching.broken(now_ms, 1, 3, probed=False)
    reach = watching.reach
    assert reach.reachable.all() and reach.link_etx[reach.mesh.link_index(1, 3)] == np.inf


@pytest.mark.parametrize(("was_heard", "state"), [(True, ALIVE), (False, SUSPECT)])
def test_a_link_from_the_map_alone_tells_only_against_a_node_that_was_never_heard(was_heard, state):
    watching = Monitor(Topology(DEPLOYMENT), SIZE)
    watching.heard(60_000, [3] * was_heard)
    watching.broken(61_000, 1, 3, probed=False)
    assert watching.detector.state[3] == state


def test_a_link_that_failed_although_its_far_end_is_alive_is_thought_less_of():
    watching = monitor(suspect=[3])
    watching.heard(62_000, [3])
    quality = watching.topology.mesh.quality
    assert quality[1, 3] < quality[2, 3]


@pytest.mark.parametrize("why_not", ["long ago", "rebooted", "harsh air", "another is heard"])
def test_but_not_if_the_failure_has_another_explanation(why_not):
    watching = monitor(suspect=[3])
    watching.air.is_harsh = why_not == "harsh air"
    now_ms, heard = 61_000 + FALSE_ALARM_MS * (why_not == "long ago"), 3 + (why_not == "another is heard")
    watching.heard(now_ms, [heard], rebooted=[3] * (why_not == "rebooted"))
    quality = watching.topology.mesh.quality
    assert quality[1, 3] == quality[2, 3]


def test_one_false_alarm_counts_once_and_what_is_held_against_a_link_lapses():
    def etx():
        return watching.reach.link_etx[watching.reach.mesh.link_index(1, 3)]

    watching = monitor()
    usual = etx()
    watching.broken(61_000, 1, 3, probed=False)
    watching.heard(62_000, [3])
    doubted = etx()
    watching.heard(63_000, [3])
    watching.begin_round(90_000, NOBODY)
    assert etx() == doubted
    watching.begin_round(61_000 + FAILURES_KEPT_MS, NOBODY)
    assert usual < etx() == pytest.approx(doubted - FAILED_LINK_ETX)
    watching.begin_round(62_000 + DOUBTED_MS, NOBODY)
    assert etx() == usual


def test_a_poor_link_leads_nowhere_once_it_has_failed_twice():
    """The base has the hellos from its store, and has yet to hear anyone."""
    watching = Monitor(topology(), SIZE)
    watching.topology.add_hello(3, hello_of(DEPLOYMENT.stations[3], deaf_to=[1, 2]))
    watching.end_roll_call(60_000, np.array([4]))
    for now_ms in (61_000, 62_000):
        assert watching.reach.reachable[GAUGE]
        for relay in (1, 2):
            watching.broken(now_ms, relay, 3, probed=False)
    assert members(watching.reach.reachable) == [0, 1, 2] and watching.detector.state[3] == ALIVE
    watching.end_roll_call(63_000, np.array([3, GAUGE]))
    assert members(watching.reach.border) == [4]


def test_nodes_are_given_up_only_after_a_long_silence_and_then_cut_off_what_lies_behind_them():
    for after_ms, cut_off in ((LONG_SILENCE_MS, []), (LONG_SILENCE_MS + 1, [3, 4, GAUGE, PROBE])):
        watching = monitor(down=[3, 4])
        watching.begin_round(61_000 + after_ms, speaks_unasked=~NOBODY)
        assert members(watching.reach.cut_off) == cut_off


@pytest.mark.parametrize(
    ("trouble", "unreachable", "doubted"),
    [
        ({"suspect": [3, 4]}, [], [3, 4, GAUGE, PROBE]),
        ({"down": [3, 4]}, [3, 4, GAUGE, PROBE], [3, 4, GAUGE, PROBE]),
        ({"down": [1], "suspect": [PROBE]}, [1], [1, PROBE]),
    ],
    ids=str,
)
def test_the_status_page_does_not_flicker_when_a_verdict_lapses(trouble, unreachable, doubted):
    watching = monitor(**trouble)
    for now_ms in (90_000, 120_000):
        presence = watching.presence()
        assert (members(presence.is_unreachable), members(presence.is_doubted)) == (unreachable, doubted)
        watching.begin_round(now_ms, NOBODY)


def test_a_suspect_is_not_shown_as_unreachable_for_lying_next_to_a_node_that_is_down():
    assert members(monitor(down=[3], suspect=[GAUGE]).presence().is_unreachable) == [3]


def test_failures_are_new_until_the_node_is_heard_or_the_next_round_begins():
    watching = monitor(suspect=[3, 4])
    assert watching.new_failures == watching.recent_failures(62_000) == 2
    watching.heard(61_000, [3])
    assert watching.new_failures == watching.recent_failures(62_000) == 1
    watching.begin_round(61_000, NOBODY)
    assert (watching.new_failures, watching.recent_failures(62_000)) == (0, 1)
