"""What a base does between the loss of its store and the last hello."""

import pytest

from meshjoin.deployment import Radio
from meshjoin.scenario.model import ScheduledQuery
from tests.support.admission import PROBES
from tests.support.mesh import columns_of, summary

REBOOTED = 75
DRIEST = summary("driest", "SELECT min(saturation) AS saturation FROM soil")


def parents_in(mesh):
    return [mesh.node(node).collection.parent for node in range(1, 141)]


@pytest.mark.parametrize("far_end", ["soil", "gateway"])
def test_a_node_that_needs_a_parent_gets_one_before_the_hellos_and_a_whole_tree_follows_them(far_end):
    """With the slow radio, the hellos take more than a round. A second gateway brings a second zone."""
    mesh = columns_of("base", *["soil " * 10] * 14, far_end, seconds=420, radio=Radio(hop_latency_ms=250))
    mesh.in_zones_of(100).running(PROBES).run_to(275)
    before = parents_in(mesh)
    mesh.fault("wipe", 0, for_s=5)
    mesh.fault("crash", REBOOTED, for_s=20)
    mesh.run_to(296).run_until(lambda: mesh.node(REBOOTED).collection.parent is not None)
    assert mesh.base.repair.is_calling_roll
    moved = sum(old != new for old, new in zip(before, parents_in(mesh), strict=True))
    assert moved <= 14  # those on its way
    assert mesh.base.store.state("parents") is None  # a restart must not take the guess for the nodes' tree
    mesh.run_until(lambda: mesh.base.controller.parent and not mesh.base.controller.reconciler.repairs, 400)
    assert mesh.base.topology.is_known.all()
    mesh.run_until(lambda: mesh.base.controller.parent[1:141] == parents_in(mesh))
    mesh.keeps_every_promise()


def test_an_empty_base_that_is_cut_off_waits_for_the_plan_that_the_mesh_runs():
    mesh = columns_of("base", "relay relay", "soil soil", seconds=300)
    mesh.running(PROBES, ScheduledQuery("driest", DRIEST, 250_000, 280_000)).run_to(335)
    plan = mesh.base.controller.log  # with a history that a fresh one would lack
    mesh.fault("partition", 0, for_s=100)
    mesh.fault("wipe", 0, for_s=5)
    assert mesh.run_to(430).base.controller.plan is None
    assert mesh.run_to(470).base.controller.log == plan
    mesh.keeps_every_promise()
