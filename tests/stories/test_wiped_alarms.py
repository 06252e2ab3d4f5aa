"""After a wipe, a rule counts only the windows that are reported from then on."""

import pytest

from meshjoin.alarms import records
from meshjoin.alarms.model import Rule
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import STORM, columns_of, query, summary
from tests.support.watched import story

WET = "SELECT node, mm FROM rain WHERE mm > 8"


def watched(**rule):
    mesh = columns_of("base", "rain rain", seconds=1_200).running(summary("wet", WET))
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"], **rule))
    return mesh


def rain(mesh, from_s, until_s, gauge=1):
    mesh.run_to(from_s).measure(at=[gauge], **STORM)
    mesh.run_to(until_s).measure(rain=0)


def raisings(mesh):
    events = mesh.archive.read(records.events)
    return [each for each in events if each.alarm.rule == "wet" and each.change == "raised"]


def test_two_showers_do_not_make_a_run_because_the_calm_between_was_lost():
    """A probe elsewhere has slept through a shower, so one old window is open."""
    mesh = columns_of("base", "rain soil", "rain soil", seconds=1_200).running(query("wet", within_m=50))
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["gauge"], raise_after=3))
    mesh.measure(soil=97)
    mesh.run_to(400).fault("partition", 4, for_s=600)
    rain(mesh, 420, 450, gauge=3)
    rain(mesh, 450, 510)
    rain(mesh, 720, 780)
    assert not raisings(mesh.run_to(795))
    mesh.fault("wipe", 0, for_s=10)
    assert not raisings(mesh.run_to(1_200))


def test_a_flood_that_had_cleared_is_not_told_again_because_another_node_is_dead():
    (mesh := watched()).fault("crash", 2)
    rain(mesh, 330, 420)
    assert len(raisings(mesh.run_to(600))) == 1
    mesh.fault("wipe", 0, for_s=10)
    assert not raisings(mesh.run_to(1_200))


def test_nor_because_a_rollback_has_its_windows_reported_again():
    rain(mesh := watched(), 450, 540)
    assert len(raisings(mesh.run_to(900))) == 1
    mesh.fault("rollback", 0, for_s=10)
    assert not raisings(mesh.run_to(1_200)) and story(mesh) == ["cleared"]


def test_a_flood_that_was_never_told_is_raised_after_a_rollback():
    """It leaves the same store and logs as that one."""
    mesh = watched()
    mesh.run_to(440).fault("crash", 0, for_s=465)
    rain(mesh, 450, 540)
    assert not raisings(mesh.run_to(890))
    mesh.run_to(900).fault("rollback", 0, for_s=10)
    [again] = raisings(mesh.run_to(1_200))
    assert again.alarm.since_ms == 480_000 and story(mesh) == ["raised", "cleared"]


def test_so_is_one_that_had_not_ended():
    (mesh := watched()).run_to(450).measure(at=[1], **STORM)
    assert len(raisings(mesh.run_to(900))) == 1
    mesh.fault("rollback", 0, for_s=10)
    assert raisings(mesh.run_to(1_200)) and story(mesh) == ["raised"]


@pytest.mark.parametrize(
    "is_wiped", [False, pytest.param(True, marks=known_issue("wipe-restarts-raise-after"))]
)
def test_matches_from_before_a_wipe_still_count_towards_an_alarm(is_wiped):
    """Three windows match before it, and two afterwards."""
    (mesh := watched(raise_after=4)).run_to(300).measure(at=[1], **STORM)
    assert not raisings(mesh.run_to(405))
    if is_wiped:
        mesh.fault("wipe", 0, for_s=10)
    mesh.run_to(450).measure(rain=0)
    promised(len(raisings(mesh.run_to(1_200))) == 1, "the flood was never raised")
