"""A place that no made-up flood suits gets no all-clear when a source that it may need is lost."""

from dataclasses import replace

import pytest

from meshjoin.alarms import records
from meshjoin.alarms.model import Rule
from tests.support.fleet import change
from tests.support.mesh import DRY, Mesh, deployment_of, summary

RATIO = """WITH t AS (SELECT node, x, sum(mm) AS total FROM rain GROUP BY ALL)
    SELECT a.node AS p FROM t a JOIN t b ON a.x = b.x WHERE a.total > 3 * b.total AND b.total > 1"""
SPREAD = "SELECT x AS p FROM rain GROUP BY x HAVING max(mm) = 30 * min(mm) AND min(mm) > 0"
NARROW = "SELECT node AS p, arg_max(ts, mm) FROM rain GROUP BY node HAVING max(mm) = 30"


def flooded(select, deployment=None):
    """At node 2, which stands beside node 1."""
    deployment = deployment or deployment_of("base", "rain rain", "rain rain", seconds=900)
    mesh = Mesh(deployment).running(summary("wet", select))
    mesh.measure(rain=1)
    mesh.measure(at=[2], rain=30)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["p"]))
    return mesh.run_to(400)


def story(mesh):
    return [each.change for each in mesh.base.store.read(records.events) if each.alarm.rule == "wet"]


@pytest.mark.parametrize("how", ["retired", "moved"])
@pytest.mark.parametrize("select", [RATIO, SPREAD], ids=["untraced", "traced"])
def test_a_ratio_is_not_cleared_by_the_loss_of_the_gauge_that_it_compares_with(select, how):
    mesh = flooded(select)
    change(mesh, lambda fleet: fleet.retire(1) if how == "retired" else fleet.move(1, (150, 0), {}))
    assert story(mesh.run_to(800)) == ["raised", "unknown"]


@pytest.mark.parametrize("select", [RATIO, SPREAD], ids=["untraced", "traced"])
def test_nor_if_the_two_stood_on_one_spot(select):
    deployment = deployment_of("base", "rain rain", "rain rain", seconds=900)
    stations = [replace(s, y=deployment.stations[2].y) if s.node == 1 else s for s in deployment.stations]
    mesh = flooded(select, replace(deployment, stations=tuple(stations)))
    change(mesh, lambda fleet: fleet.retire(1))
    assert story(mesh.run_to(800)) == ["raised", "unknown"]


def test_a_real_match_shows_that_the_lost_gauge_was_a_stranger():
    change(mesh := flooded(RATIO), lambda fleet: fleet.retire(3))
    mesh.run_to(600).measure(**DRY)
    assert story(mesh.run_to(800))[-1] == "cleared"


@pytest.mark.parametrize("select", [SPREAD, NARROW], ids=["traced", "by node"])
def test_and_none_is_needed_if_the_text_shows_that(select):
    (mesh := flooded(select)).run_to(415).measure(**DRY)
    change(mesh.run_to(440), lambda fleet: fleet.retire(3))
    assert story(mesh.run_to(800))[-1] == "cleared"
