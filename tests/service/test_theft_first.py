"""A stolen node is shut out before anything else is done about it."""

from contextlib import closing

import pytest
from fastapi import HTTPException

from meshjoin.base.fleet_change import Proposal
from meshjoin.gateway import messages as g
from meshjoin.serve.backend import Backend
from meshjoin.serve.fleet_schemas import FleetOrder
from meshjoin.serve.routes import fleet
from meshjoin.service.loop import STOLEN
from tests.support import site_changes
from tests.support.served import WARMUP_S, VirtualMesh
from tests.support.sites import Gateway, life_of, new_site

THEFT = {"do": "retire", "node": 4, "stolen": True}


@pytest.fixture
def backend(tmp_path, monkeypatch):
    monkeypatch.setattr(fleet, "FOR_EVER_MS", 0)
    with closing(VirtualMesh(tmp_path)) as mesh:
        mesh.advance(WARMUP_S)
        yield Backend(mesh, mesh.access, None)


def stolen(backend):
    return backend.host.call(lambda base, _: base.keys.change.stolen)


def test_it_waits_neither_for_planning_nor_for_another_change_and_outlasts_an_objection(backend, monkeypatch):
    monkeypatch.setattr(Proposal, "objection", lambda _: f"no, though {stolen(backend)} is out")
    with backend.judging, pytest.raises(HTTPException) as refusal:
        fleet.change_fleet(backend, FleetOrder(steps=[THEFT]))
    assert refusal.value.detail.startswith("no, though (4,) is out")
    assert refusal.value.detail.endswith("shut out as stolen: 4")


@pytest.mark.parametrize(
    "mistake", [THEFT | {"node": 0}, THEFT | {"node": 999}, {"do": "battery", "node": 0}]
)
def test_a_mistake_in_another_step_revokes_nothing_more_and_nothing_less(backend, mistake):
    with pytest.raises(HTTPException, match="step 1"):
        fleet.change_fleet(backend, FleetOrder(steps=[mistake, THEFT]))
    assert stolen(backend) == (4,)


def test_a_stolen_gateway_loses_its_wire_before_it_is_retired(tmp_path):
    with life_of(new_site(tmp_path), 20, Gateway()) as life:
        site_changes.change(life, lambda edits: edits.add(60, "gateway", (50, 50)))
        life.meet(gateway := Gateway(60))
        hello = g.Hello(g.VERSION, 1, 60, 1, 0, life.now_ms, life._credentials[60].token.encode())
        assert isinstance(life.judge(hello), g.Welcome)
        life.base.keys.revoke(life.now_ms, [60])
        life._speak()
        assert STOLEN in gateway.endings and life.judge(hello) == g.Goodbye(STOLEN.encode())
