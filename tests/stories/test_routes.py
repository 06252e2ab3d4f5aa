"""The ways down to a source, when the ones that the base knows have gone stale."""

import pytest

from meshjoin.deployment import Radio
from meshjoin.wire.messages import Dispatch
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of, complete, line_of

CLEAR_AIR = Radio(loss=0)


def is_request(message):
    return isinstance(message, Dispatch) and message.branch.wants_reply


def test_readings_are_fetched_over_a_link_that_the_base_has_never_heard_of():
    mesh = line_of("base", "relay", "relay", "relay", "soil", "rain", radio=CLEAR_AIR).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(410).fault("crash", 2)
    mesh.fault("crash", 0, for_s=15)  # it misses the round, and with it any news of the damage
    for link in ((1, 3), (3, 1)):
        mesh.set_link(*link, delivers=1)
    mesh.run_until(lambda: mesh.reports(390))
    assert mesh.story_of(390) == [complete(rows=9)]


def with_a_probe_to_ask():
    """It rains, and the gauge's call to wake the probe is lost. With a list of all that is said next."""
    mesh = line_of("base", "relay", "relay", "soil", "rain", radio=CLEAR_AIR).running(FLASH_FLOOD)
    mesh.run_to(390).measure(**STORM)
    mesh.set_link(4, 3, delivers=0)
    mesh.run_to(405).set_link(4, 3, delivers=1)
    return mesh, mesh.transcript()


def test_a_relay_that_reboots_under_a_request_costs_no_answer():
    mesh, said = with_a_probe_to_ask()
    mesh.fault("crash", 2, for_s=0.001, when=lambda: any(is_request(m) and f.dst == 2 for f, m in said))
    mesh.keeps_every_promise()
    assert mesh.story_of(390) == [complete(rows=9)]


@pytest.mark.parametrize("kind", ["crash", "sleep"])
@pytest.mark.parametrize(
    ("hops", "first_s", "gap_s"), [(1, 3, 1), (6, 5, 2), (6, 8, 2), (12, 6, 1), (12, 8, 2)]
)
def test_two_relays_that_are_never_down_together_get_nobody_behind_them_named(kind, hops, first_s, gap_s):
    mesh = columns_of("base", "relay relay", *["relay"] * hops, "rain soil", radio=CLEAR_AIR)
    mesh.running(FLASH_FLOOD).run_to(330).measure(**STORM)
    first = mesh.run_to(359).parent_of(3)
    mesh.fault(kind, first, for_s=first_s)
    mesh.run_to(359 + first_s + gap_s).fault(kind, 3 - first, for_s=90)
    mesh.keeps_every_promise()
    assert not any(report.missing for report in mesh.reports())


def test_a_round_that_comes_back_from_the_parent_takes_a_detour_instead_of_going_round_and_round():
    mesh = columns_of("base", "relay", "relay relay", "rain soil", radio=CLEAR_AIR).running(FLASH_FLOOD)
    parent = mesh.run_to(355).parent_of(4)
    other = 5 - parent
    mesh.node(parent).collection.parent, mesh.node(other).collection.parent = other, parent
    said = mesh.transcript()
    mesh.run_until(lambda: mesh.reports(330))
    assert sum({frame.src, frame.dst} == {2, 3} for frame, _ in said) < 10
    assert not any(is_request(m) for _, m in said)
    mesh.keeps_every_promise()


def test_the_only_link_to_a_source_is_tried_again_in_the_round_in_which_it_failed():
    mesh, said = with_a_probe_to_ask()
    mesh.run_until(lambda: any(is_request(m) for _, m in said))
    mesh.set_link(1, 2, delivers=0)
    mesh.run_until(lambda: not mesh.base.monitor.reach.reachable[2])
    mesh.set_link(1, 2, delivers=1)
    mesh.run_until(lambda: mesh.reports(390))
    assert mesh.story_of(390) == [complete(rows=9)] and mesh.now_s < 430


@pytest.mark.parametrize(
    "deaf_way", [lambda far, near: (far, near), lambda far, near: (near, far)], ids=["up", "down"]
)
def test_a_link_that_works_one_way_is_never_used(deaf_way):
    """Of each node's two ways toward the base, one works in one direction only."""
    one_way = [(3, 1), (4, 1), (5, 3), (6, 3)]
    mesh = columns_of("base", "relay relay", "relay relay", "rain soil", seconds=900)
    mesh.with_links({deaf_way(*link): 0 for link in one_way}).running(FLASH_FLOOD).measure(**STORM)
    frames = []
    mesh.simulation.eavesdrop(frames.append)
    mesh.keeps_every_promise()
    assert {(r.rows, r.status, r.revision) for r in mesh.reports()} == {(9, "complete", 0)}
    assert not [f for f in frames if (f.src, f.dst) in one_way or (f.dst, f.src) in one_way]


def test_a_mast_that_everyone_hears_but_nobody_reaches_draws_no_traffic():
    mesh = columns_of("base", "relay relay", "relay relay", "relay relay", "rain soil", seconds=900)
    mesh.with_links({(0, node): 1.0 for node in range(3, 9)}).running(FLASH_FLOOD).measure(**STORM)
    frames = []
    mesh.simulation.eavesdrop(frames.append)
    mesh.run_to(500).fault("crash", mesh.parent_of(mesh.parent_of(7)), for_s=200)  # so that there are detours
    mesh.keeps_every_promise()
    assert {(r.rows, r.status, r.revision) for r in mesh.reports()} == {(9, "complete", 0)}
    assert {frame.src for frame in frames if frame.dst == 0} <= {1, 2}


@pytest.mark.parametrize("is_up", [True, False], ids=["up", "down"])
def test_a_link_that_becomes_one_way_is_given_up(is_up):
    mesh = columns_of("base", "relay relay", "relay relay", "relay", "rain soil", seconds=1_500)
    mesh.running(FLASH_FLOOD).measure(**STORM)
    link = 5, mesh.run_to(500).parent_of(5)
    mesh.set_link(*(link if is_up else link[::-1]), delivers=0)
    frames = []
    mesh.run_to(1_300).simulation.eavesdrop(frames.append)
    mesh.keeps_every_promise()
    assert {(r.rows, r.status, r.revision) for r in mesh.reports()} == {(9, "complete", 0)}
    assert not [frame for frame in frames if (frame.src, frame.dst) == link and frame.wants_ack]
