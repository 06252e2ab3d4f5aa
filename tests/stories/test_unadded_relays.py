"""A relay is switched on, and has not been added to the fleet. A gauge has no other way to the base."""

from dataclasses import replace

import pytest

from meshjoin.base.results.published import Published
from meshjoin.emulator.board import MESHJOIN
from tests.support.fleet import change
from tests.support.mesh import STORM, Mesh, deployment_of, summary


def behind_the_last(*columns):
    """The gauge and the last relay change places, and the base does not know that relay."""
    deployment = deployment_of("base", "relay", *columns, "rain", "relay", seconds=2_400)
    *others, gauge, last = deployment.stations
    stations = *others, replace(gauge, x=last.x), replace(last, x=gauge.x)
    mesh = Mesh(replace(deployment, stations=stations))
    mesh.with_software(replace(MESHJOIN, base="tests.support.fleet:WithoutTheLast"))
    mesh.running(summary("q", "SELECT node, count(*) FROM rain GROUP BY 1")).measure(**STORM)
    return mesh, stations[-2], stations[-1]


def lacking_at(mesh, at_s):
    archive = Published(mesh.simulation.store_path, mesh.run_to(at_s).base.deployment)
    newest = {report.window_start: report for report in archive.reports(limit=1_000)}
    assert len(newest) > 30
    return [start_ms for start_ms, report in newest.items() if report.missing]


@pytest.mark.parametrize("is_added", [True, False])
def test_the_gauge_catches_up_after_a_partition(is_added):
    mesh, gauge, relay = behind_the_last()
    if is_added:
        change(mesh.run_to(200), lambda fleet: fleet.add(relay.node, relay.kind, (relay.x, relay.y)))
    mesh.run_to(400).fault("partition", gauge.node, for_s=200)
    assert lacking_at(mesh, 1_400) == []


def test_it_catches_up_within_ten_minutes_after_a_long_one():
    mesh, gauge, _ = behind_the_last("relay")
    mesh.run_to(400).fault("partition", gauge.node, for_s=1_200)
    assert lacking_at(mesh, 2_200) == []
