"""A change that takes a source from a place leaves that in doubt, and a harmless one does not."""

from dataclasses import replace

import pytest

from meshjoin.alarms import records
from meshjoin.alarms.model import Rule
from meshjoin.deployment import Lookup
from tests.support.fleet import change
from tests.support.mesh import DRY, STORM, Mesh, deployment_of, summary

TOTALS = "(SELECT node, station, catchment, max(mm) AS mm FROM rain GROUP BY ALL)"
WETTER = f"""WITH t AS {TOTALS} SELECT a.station FROM t a JOIN t b USING (catchment)
    WHERE a.mm = 9 AND a.node > b.node"""


def limits(gauges, spare=8):
    return Lookup(("node", "lim"), (*((n, 8) for n in range(1, gauges + 1)), (999, spare)))


def flooded(select, place, gauges=2):
    """Each two gauges are a catchment."""
    deployment = deployment_of("base", "rain " * gauges, seconds=900)
    stations = tuple(
        replace(each, static={"station": f"S{each.node}", "catchment": f"C{(each.node + 1) // 2}"})
        for each in deployment.stations
    )
    mesh = Mesh(replace(deployment, stations=stations, lookups={"limits": limits(gauges)}))
    mesh.running(summary("wet", select)).measure(**STORM)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=[place], clear_after=4))
    assert places(mesh.run_to(400))
    return mesh


def places(mesh):
    return {v for a in mesh.base.store.read(records.open_alarms) if a.rule == "wet" for v in a.place.values()}


def move_the_first(fleet, mesh):
    first = mesh.base.deployment.stations[1]
    return fleet.move(1, (first.x, first.y), {"station": "S1", "catchment": "Moor"})


def test_a_place_whose_only_partner_goes_to_another_catchment_gets_no_all_clear():
    mesh = flooded(WETTER, "station")
    change(mesh, lambda fleet: move_the_first(fleet, mesh))
    assert places(mesh.run_to(850)) == {"S2"}


def test_nor_one_whose_successor_has_no_threshold():
    mesh = flooded(f"SELECT station FROM {TOTALS} JOIN limits USING (node) WHERE mm = lim + 1", "station")
    change(mesh, lambda fleet: fleet.replace(2, 12))
    mesh.run_to(470).measure(**DRY)
    assert places(mesh.run_to(850)) == {"S2"}


def test_nor_one_that_needs_a_number_of_gauges():
    gauges = "(SELECT count(DISTINCT node) FROM rain)"
    mesh = flooded(f"SELECT station FROM {TOTALS} WHERE mm > 8 AND {gauges} > 1", "station")
    change(mesh, lambda fleet: fleet.retire(1))
    assert "S2" in places(mesh.run_to(850))


@pytest.mark.parametrize(
    "select",
    [
        "SELECT node FROM {} QUALIFY row_number() OVER (PARTITION BY catchment ORDER BY {} DESC, node) = 1",
        "SELECT arg_max(node, {1} - node / 1e9) AS node FROM {0} GROUP BY catchment",
    ],
    ids=["ranked", "arg_max"],
)
def test_a_harmless_table_lets_the_wettest_of_each_catchment_clear(select):
    wetness = "mm + node / 1e6 * (mm = 9)::INT"  # the second of each two wins, but only in the real flood
    mesh = flooded(select.format(f"{TOTALS} JOIN limits USING (node) WHERE mm > lim", wetness), "node", 44)
    assert not mesh.base.catalog_api.load_table(400_000, "limits", limits(44, spare=9)).reason
    mesh.run_to(470).measure(**DRY)
    assert not places(mesh.run_to(850))


def test_nor_any_once_the_table_is_emptied():
    mesh = flooded(f"SELECT node FROM {TOTALS} JOIN limits USING (node) WHERE mm > lim", "node")
    assert not mesh.base.catalog_api.load_table(400_000, "limits", limits(0)).reason
    assert places(mesh.run_to(850)) == {1, 2}
