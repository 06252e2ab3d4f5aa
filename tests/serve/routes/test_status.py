"""Whoever polls the status gets only what has changed, and ends up with the same as one who asks for all."""

from contextlib import closing

import pytest

from meshjoin.serve import backend
from meshjoin.serve.processes import relay
from tests.support.served import WARMUP_S, VirtualMesh


@pytest.fixture
def mesh(tmp_path, monkeypatch):
    monkeypatch.setattr(backend, "STATUS_KEPT_S", 0)
    monkeypatch.setattr(relay, "SHARED_S", 0)
    with closing(VirtualMesh(tmp_path)) as mesh:
        mesh.advance(WARMUP_S + 100)
        yield mesh


def status(mesh, since=None):
    return mesh.http("GET", "/api/v1/status", params={"since": since} if since else {}).json()


def by_node(answer):
    return {node["node"]: node for node in answer["nodes"]}


def test_the_changes_add_up_to_the_whole_status_through_a_storm_and_a_fault(mesh):
    nodes, counts = by_node(last := status(mesh)), []
    mesh.rain()
    mesh.cut_off(3, for_s=100)
    for _ in range(40):
        mesh.advance(7)
        last = status(mesh, last["mark"])
        nodes |= by_node(last)
        counts.append(len(last["nodes"]))
        assert last["only_changes"] and nodes == by_node(status(mesh))
    assert min(counts) < len(nodes) / 2 and max(counts) > 0


def test_a_mark_from_before_a_restart_gets_every_node(mesh):
    before = status(mesh)
    mesh.strike_base("crash", for_s=5)
    mesh.advance(30)
    after = status(mesh, before["mark"])
    assert not after["only_changes"] and by_node(after).keys() == by_node(before).keys()


def test_a_client_that_has_had_a_newer_status_keeps_it(mesh):
    series, _, stamp = status(mesh)["mark"].rpartition("-")
    answer = status(mesh, newer := f"{series}-{int(stamp) + 500}")
    assert (answer["mark"], answer["nodes"], answer["only_changes"]) == (newer, [], True)


@pytest.mark.parametrize("mark", ["yesterday", "1-0-", "1-0-" + "9" * 5_000, "1-7-0"])
def test_what_is_no_mark_of_this_fleet_gets_every_node(mesh, mark):
    answer = status(mesh, mark)
    assert answer["nodes"] and not answer["only_changes"]
