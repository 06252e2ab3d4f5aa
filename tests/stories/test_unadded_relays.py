"""A relay is switched on, and has not been added to the fleet. A gauge has no other way to the base."""

from dataclasses import replace

import pytest

from meshjoin.base.results.archive import Archive
from meshjoin.emulator.board import MESHJOIN
from tests.support.fleet import change
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import STORM, Mesh, deployment_of, summary


@pytest.mark.parametrize(
    "is_added", [True, pytest.param(False, marks=known_issue("unadded-relay-is-no-route"))]
)
def test_the_gauge_catches_up_after_a_partition(is_added):
    deployment = deployment_of("base", "relay", "rain", "relay", seconds=1_320)
    base, near, gauge, last = deployment.stations
    stations = base, near, replace(gauge, x=last.x), replace(last, x=gauge.x)
    mesh = Mesh(replace(deployment, stations=stations))
    mesh.with_software(replace(MESHJOIN, base="tests.support.fleet:WithoutTheLast"))
    mesh.running(summary("q", "SELECT node, count(*) FROM rain GROUP BY 1")).measure(**STORM)
    if is_added:
        change(mesh.run_to(200), lambda fleet: fleet.add(last.node, last.kind, (gauge.x, gauge.y)))
    mesh.run_to(400).fault("partition", gauge.node, for_s=200)
    archive = Archive(mesh.simulation.store_path, mesh.run_to(1_400).base.deployment)
    newest = {report.window_start: report for report in archive.reports(limit=1_000)}
    assert len(newest) > 30
    promised(not (lacking := [ms for ms, report in newest.items() if report.missing]), lacking)
