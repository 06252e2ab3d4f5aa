from contextlib import closing

import pytest

from tests.support.served import WARMUP_S, VirtualMesh, live_mesh


@pytest.fixture
def mesh(tmp_path):
    with closing(VirtualMesh(tmp_path)) as mesh:
        yield mesh


@pytest.fixture
def client(mesh):
    with mesh.client() as client:
        yield client


@pytest.fixture
def flooded(mesh):
    """With a few windows reported, all of them full of matches."""
    mesh.rain()
    mesh.advance(WARMUP_S + 170)
    return mesh


@pytest.fixture
def revised(flooded, client):
    """The first and the last report on a window that lacked a gauge, and later got it."""
    [latest] = client.latest()
    flooded.cut_off(next(client.rows(latest.report))["gauge"], for_s=180)
    flooded.advance(780)
    reports = list(client.reports())
    first = next(r for r in reports if r.missing and r.rows)
    return first, [r for r in reports if r.window_start_ms == first.window_start_ms][-1]


@pytest.fixture
def live(tmp_path):
    with live_mesh(tmp_path) as mesh:
        yield mesh
