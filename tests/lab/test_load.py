"""Only that the benchmark works. Its figures mean nothing on a machine that is running other tests."""

import pytest

from meshjoin.lab.load import HEAVY, ORDINARY_PER_S, measure
from tests.serve.meshes import DOWNPOUR, eventually, live_mesh


@pytest.mark.slow
def test_every_kind_of_request_is_timed_and_the_reports_meanwhile_are_judged(tmp_path):
    with live_mesh(tmp_path) as mesh, mesh.client() as client:
        client.storm(0, 0, 1e6, 1e6, DOWNPOUR)
        eventually(lambda: any(report.rows for report in client.latest()))
        figures = measure(mesh.run, clients=3, seconds=5)
    assert figures.heavy.keys() == HEAVY.keys()
    assert sum(map(len, figures.ordinary.values())) == 5 * ORDINARY_PER_S
    assert figures.delays_ms and figures.rows
