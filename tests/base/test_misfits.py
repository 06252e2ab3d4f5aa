"""A change of the fleet is recorded whatever it costs, and the queries that no longer fit are named."""

from dataclasses import replace

import pytest

from meshjoin.deployment import Hardware
from tests.support.admission import PROBES, RAIN, behind_six_gauges, submit
from tests.support.fleet import change
from tests.support.mesh import Mesh, deployment_of, summary


def named(mesh):
    said = (warning.partition(" no longer fits the fleet: ") for warning in mesh.status()["warnings"])
    return {name: why for name, _, why in said if why}


def retiring(*nodes):
    return lambda edits: [edits.retire(node) for node in nodes]


def adding(count, kind, x):
    return lambda edits: [edits.add(100 + n, kind, (x, 5 + n), {}) for n in range(count)]


def test_a_query_is_named_when_too_few_relays_are_left_for_it_until_it_is_dropped():
    mesh = behind_six_gauges(heard=6).running(PROBES, RAIN)
    assert change(mesh, retiring(2, 3, 4, 5, 6)).version
    assert list(named(mesh)) == ["probes"] and named(mesh)["probes"].startswith("energy: node 1 would need")
    mesh.fault("crash", 0, for_s=5)
    assert list(named(mesh.run_to(300))) == ["probes"]
    assert {entry.record.name for entry in mesh.base.catalog.running} == {"probes", "wet"}
    mesh.base.drop(mesh.simulation.now_ms, "probes")
    assert not named(mesh)


def test_a_change_that_leaves_room_names_nothing():
    mesh = behind_six_gauges(heard=6).running(PROBES, RAIN)
    change(mesh, adding(1, "soil", 360))
    assert not named(mesh)


@pytest.mark.parametrize(("ram_bytes", "count", "budget"), [(2_048, 20, "memory"), (32_768, 80, "air time")])
def test_a_query_is_named_when_more_gauges_burst_than_the_road_can_carry(ram_bytes, count, budget):
    hardware = Hardware(ram_bytes=ram_bytes, battery_j=1e9)
    road = deployment_of("base", *["relay"] * 6, "rain soil", burst=50, hardware=hardware)
    mesh = Mesh(replace(road, settings=replace(road.settings, must_last_season=True)))
    mesh.running(summary("gauges", "SELECT node, ts, mm FROM rain"), PROBES)
    assert all(record.admitted for record in mesh.archive.queries())
    change(mesh, adding(count, "rain", 7 * 180))
    assert {name: why.partition(":")[0] for name, why in named(mesh).items()} == {"gauges": budget}


def test_a_query_that_runs_by_an_override_is_not_named_for_energy():
    mesh = behind_six_gauges(heard=1).running(RAIN)
    assert not submit(mesh, PROBES).admitted
    assert mesh.base.catalog_api.submit(mesh.simulation.now_ms, PROBES, override_energy=True).admitted
    change(mesh, retiring(6))
    assert not named(mesh)


def test_a_new_query_is_not_priced_as_if_retired_relays_still_shared_the_work():
    mesh = behind_six_gauges(heard=6).running(RAIN)
    change(mesh, retiring(2, 3, 4, 5, 6))
    assert str(submit(mesh, PROBES).reason).startswith("energy: node 1 would need")


def test_a_fleet_with_no_link_left_is_judged_too():
    mesh = Mesh(deployment_of("base", "relay", "rain", burst=5)).running(RAIN)
    change(mesh, retiring(1))
    assert not mesh.status()["warnings"]
