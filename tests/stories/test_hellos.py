"""A base that has lost the survey of a large mesh goes by the map, and fetches hellos when it has room."""

from meshjoin.base.health import roll_call
from meshjoin.deployment import Radio
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.wire.messages import Beacon, Hello
from tests.support.admission import PROBES
from tests.support.mesh import columns_of, summary

REBOOTED = 75
DRIEST = summary("driest", "SELECT min(saturation) AS saturation FROM soil")


def large_mesh(seconds):
    """With its slow radio, the hellos take more than a round."""
    return columns_of("base", *["soil " * 10] * 14, seconds=seconds, radio=Radio(hop_latency_ms=250))


def parents_in(mesh):
    return [mesh.node(node).collection.parent for node in range(1, len(mesh.deployment.stations))]


def test_a_node_that_needs_a_parent_gets_one_before_the_hellos_and_a_whole_tree_follows_them():
    mesh = large_mesh(900).running(PROBES).run_to(275)
    before, said = parents_in(mesh), mesh.transcript()
    mesh.fault("wipe", 0, for_s=5)
    mesh.fault("crash", REBOOTED, for_s=20)
    mesh.run_to(296).run_until(lambda: mesh.node(REBOOTED).collection.parent is not None)
    assert not mesh.base.topology.is_mostly_known
    moved = sum(old != new for old, new in zip(before, parents_in(mesh), strict=True))
    assert moved <= 14  # those on its way
    assert mesh.base.store.state("parents") is None  # a restart must not take the guess for the nodes' tree
    mesh.run_until(lambda: mesh.base.controller.parent and not mesh.base.controller.reconciler.repairs, 800)
    assert mesh.base.topology.is_known.all()
    mesh.run_until(lambda: mesh.base.controller.parent[1:] == parents_in(mesh))
    floods = {each.flood for _, each in said if isinstance(each, Beacon) and each.flood.stamp_s > 275}
    assert floods and not any(flood.hellos_over_s for flood in floods)
    mesh.keeps_every_promise()


def test_hellos_that_cannot_be_fetched_are_called_for_after_all(monkeypatch):
    monkeypatch.setattr(roll_call, "LONGEST_REPEAT_MS", 120_000)
    monkeypatch.setattr("meshjoin.base.repair.backlog.Backlog.serve", lambda *_: None)
    mesh = large_mesh(600).running(PROBES).run_to(275)
    mesh.fault("wipe", 0, for_s=5)
    said = mesh.transcript()
    mesh.run_to(390)
    assert not any(isinstance(fact, Hello) for _, each in said for fact in getattr(each, "facts", ()))
    mesh.run_until(lambda: mesh.base.topology.is_known.all(), 400)


def test_an_empty_base_that_is_cut_off_waits_for_the_plan_that_the_mesh_runs():
    mesh = columns_of("base", "relay relay", "soil soil", seconds=300)
    mesh.running(PROBES, ScheduledQuery("driest", DRIEST, 250_000, 280_000)).run_to(335)
    plan = mesh.base.controller.log  # with a history that a fresh one would lack
    mesh.fault("partition", 0, for_s=100)
    mesh.fault("wipe", 0, for_s=5)
    assert mesh.run_to(430).base.controller.plan is None
    assert mesh.run_to(470).base.controller.log == plan
    mesh.keeps_every_promise()
