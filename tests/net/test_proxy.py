"""A node that hardly hears its own zone gets its plan through a neighbour across the border."""

import pytest

from meshjoin.scenario.model import ScheduledQuery
from meshjoin.wire import messages as m
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of, query

WARD, HOME = 9, range(4, 9)
LATER = [
    ScheduledQuery(f"q{n}", query(f"q{n}", within_m=200 + 90 * n), 300_000 + 60_000 * n) for n in range(4)
]


@pytest.fixture(autouse=True)
def without_the_courier(monkeypatch):
    """In so small a mesh, the base's own parcels would come first."""
    monkeypatch.setattr("meshjoin.base.repair.courier.Courier.step", lambda *_: None)


def border(seed):
    mesh = columns_of("base", *["rain soil rain"] * 6, "gateway", seconds=600).in_zones_of(4)
    mesh.with_links({(node, WARD): 0.1 for node in HOME}).running(FLASH_FLOOD, *LATER, seed=seed)
    mesh.measure(**STORM)
    return mesh


def held(mesh, node):
    return mesh.node(node)._plans.held


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_it_keeps_up_with_its_zone_and_asks_only_across_the_border(seed):
    mesh = border(seed).run_to(350)
    said = mesh.transcript()
    assert held(mesh.run_to(560), WARD) == held(mesh, 8) and held(mesh, 8).zone != held(mesh, 10).zone
    assert not [f for f, message in said if isinstance(message, m.Fetch) and f.src == WARD and f.dst in HOME]
    assert any(isinstance(message, m.Chunk) and frame.dst == WARD for frame, message in said)
    mesh.keeps_every_promise()


def test_it_turns_to_another_when_its_proxy_dies():
    said = (mesh := border(1)).transcript()
    mesh.run_until(lambda: any(isinstance(each, m.Chunk) and f.dst == WARD for f, each in said), within_s=200)
    mesh.fault("crash", first := mesh.node(WARD)._plans._proxy)
    assert held(mesh.run_to(800), WARD) == held(mesh, 8) and mesh.node(WARD)._plans._proxy != first
    mesh.keeps_every_promise()
