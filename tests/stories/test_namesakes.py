"""A gauge and the one that replaces it have one name, and both are in the window of the change."""

from dataclasses import replace

import pytest

from meshjoin.base.results.published import Published
from meshjoin.emulator.board import MESHJOIN
from tests.support.fleet import change
from tests.support.mesh import Mesh, deployment_of, summary

WETTEST = "SELECT name, sum(mm) AS mm FROM rain GROUP BY name ORDER BY mm DESC, name LIMIT 1"
STEPS = """SELECT name, mm - lag(mm) OVER (PARTITION BY name ORDER BY ts) AS step FROM rain
    QUALIFY step <> 0"""


@pytest.mark.parametrize(("select", "value"), [(WETTEST, 10 * 20 + 20 * 1), (STEPS, 1 - 20)])
def test_a_query_whose_ties_the_name_settles_counts_both(select, value):
    plain, names = deployment_of("base", "rain rain rain"), (None, "Weir", "Mill", "Weir")
    mesh = Mesh(
        replace(plain, stations=tuple(replace(s, static={"name": names[s.node]}) for s in plain.stations))
    )
    mesh.with_software(replace(MESHJOIN, base="tests.support.fleet:WithoutTheLast"))
    mesh.not_sampling(3, 0, 400).running(summary("q", select, "TUMBLING (SIZE 5 MINUTES)"))
    for node, mm in (1, 20.0), (2, 2.0), (3, 1.0):
        mesh.measure([node], rain=mm)
    change(mesh.run_to(400), lambda fleet: fleet.replace(1, 3))
    report = mesh.run_to(720).reports(300)[-1]
    [row] = Published(mesh.simulation.store_path, mesh.base.deployment).rows(report).to_pylist()
    assert (report.status, *row.values()) == ("complete", "Weir", value, False)
