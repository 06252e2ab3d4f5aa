"""A place that a change has left unable to match gets no all-clear, however its query is spelt."""

from dataclasses import replace

import pytest

from meshjoin.alarms import records
from meshjoin.alarms.model import Rule
from meshjoin.deployment import Lookup
from tests.support.fleet import change
from tests.support.mesh import DRY, STORM, Mesh, deployment_of, summary

TOTALS = "(SELECT node, station, sum(mm) AS total FROM rain GROUP BY ALL)"
OWN = "FROM limits l WHERE l.station = r.station"
THRESHOLDS = {
    "totals": f"SELECT node FROM {TOTALS} JOIN limits USING (station) WHERE total > lim",
    "left join": "SELECT DISTINCT node FROM rain LEFT JOIN limits USING (station) WHERE mm > lim",
    "scalar": f"SELECT DISTINCT node FROM rain r WHERE mm > (SELECT min(lim) {OWN})",
    "exists": f"SELECT DISTINCT node FROM rain r WHERE EXISTS (SELECT 1 {OWN} AND mm > lim)",
    "ranked": f"SELECT DISTINCT node FROM rain r WHERE mm > (SELECT lim {OWN} ORDER BY lim LIMIT 1)",
}


def limits(*rows):
    return Lookup(("station", "lim"), rows)


def flooded(select, place, rows=(("Mill", 8), ("Weir", 8))):
    deployment = deployment_of("base", "rain rain", seconds=900)
    static = (
        {"station": "Base", "catchment": "Moor"},
        *(
            {"station": station, "catchment": catchment}
            for station, catchment in [("Mill", "Vale"), ("Weir", "Dale")]
        ),
    )
    stations = tuple(replace(each, static=own) for each, own in zip(deployment.stations, static, strict=True))
    mesh = Mesh(replace(deployment, stations=stations, lookups={"limits": limits(*rows)}))
    mesh.running(summary("wet", select)).measure(**STORM)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=place))
    return mesh.run_to(400)


def left_open(mesh):
    mesh.run_to(600).measure(**DRY)
    alarms = [each for each in mesh.run_to(720).base.store.read(records.open_alarms) if each.rule == "wet"]
    assert all(each.unknown_because for each in alarms)
    return {tuple(each.place.values()) for each in alarms}


@pytest.mark.parametrize("how", ["dropped", "blank", "renamed", "raised"])
@pytest.mark.parametrize("form", THRESHOLDS)
def test_a_gauge_that_loses_its_threshold_stays_unknown(form, how):
    mesh = flooded(THRESHOLDS[form], ["node"])
    if how == "renamed":
        weir = mesh.base.deployment.stations[2]
        change(mesh, lambda fleet: fleet.move(2, (weir.x, weir.y), {"station": "Weir Pool"}))
    else:
        rows = {"dropped": [], "blank": [("Weir", None)], "raised": [("Weir", 500)]}[how]
        assert not mesh.base.catalog_api.load_table(400_000, "limits", limits(("Mill", 7), *rows)).reason
    assert left_open(mesh) == (set() if how == "raised" else {(2,)})


@pytest.mark.parametrize(
    "rest, left",
    [
        ("HAVING sum(mm) > 8 AND station = 'Mill'", ["Weir"]),
        ("HAVING sum(mm) > 8 AND station = 'Mil'", ["Mill", "Weir"]),
        ("HAVING max(mm) > CASE station WHEN 'Mill' THEN 5 END", ["Weir"]),
        ("HAVING sum(mm) > 8 EXCEPT SELECT 'Weir'", ["Weir"]),
        (
            "HAVING sum(mm) > 8 QUALIFY rank() OVER (ORDER BY sum(mm) DESC) < 9 AND station <> 'Weir'",
            ["Weir"],
        ),
        ("HAVING sum(mm) > 8 ORDER BY sum(mm) DESC, station LIMIT 1", []),
        ("HAVING max(mm) BETWEEN 30 AND 60", []),
    ],
)
def test_so_does_one_that_a_new_text_leaves_out_but_not_one_that_needs_another_flood(rest, left):
    select = "SELECT station FROM rain GROUP BY station {}"
    mesh = flooded(select.format("HAVING sum(mm) > 8"), ["station"])
    assert mesh.base.catalog_api.replace(400_000, summary("wet", select.format(rest))).admitted
    assert left_open(mesh) == {(each,) for each in left}


@pytest.mark.parametrize("rest", ["", "ORDER BY ALL LIMIT 99"])
@pytest.mark.parametrize(
    "groups, left",
    [
        ("catchment, ROLLUP (station)", {("Dale", "Weir"), ("Dale", None)}),
        ("GROUPING SETS ((station), (catchment), ())", {(None, "Weir"), ("Dale", None)}),
    ],
)
def test_a_subtotal_whose_only_gauge_is_retired_stays_unknown(groups, left, rest):
    select = f"SELECT catchment, station FROM rain GROUP BY {groups} HAVING max(mm) > 8 {rest}"
    change(mesh := flooded(select, ["catchment", "station"]), lambda fleet: fleet.retire(2))
    assert left_open(mesh) == left


def test_so_does_a_ranked_gauge_whose_threshold_was_found_by_an_expression():
    own = "FROM limits l WHERE l.station = upper(r.station) ORDER BY lim LIMIT 1"
    select = f"SELECT DISTINCT node FROM rain r WHERE mm > (SELECT lim {own})"
    mesh = flooded(select, ["node"], rows=[("MILL", 8), ("WEIR", 8)])
    assert not mesh.base.catalog_api.load_table(400_000, "limits", limits(("MILL", 8))).reason
    assert left_open(mesh) == {(2,)}


def test_where_no_made_up_flood_matches_only_a_real_match_shows_that_a_place_still_can():
    select = "SELECT station FROM rain GROUP BY station HAVING max(mm) = 9 {}"
    mesh = flooded(select.format(""), ["station"])
    assert mesh.base.catalog_api.replace(
        400_000, summary("wet", select.format("AND station <> 'Weir'"))
    ).admitted
    assert left_open(mesh) == {("Weir",)}


def test_a_real_match_after_a_change_outweighs_the_made_up_floods():
    mesh = flooded(
        "SELECT DISTINCT node FROM rain JOIN limits USING (station) WHERE mm BETWEEN 8 AND lim",
        ["node"],
        rows=[("Weir", 99)],
    )
    assert not mesh.base.catalog_api.load_table(400_000, "limits", limits(("Weir", 9))).reason
    assert not left_open(mesh)
