"""A place that nobody watches any longer gets no all-clear, even where rows cannot be traced to sources."""

from dataclasses import replace

import pytest

from meshjoin.alarms import records
from meshjoin.alarms.model import Rule
from meshjoin.emulator.board import MESHJOIN
from tests.support.fleet import change
from tests.support.growing import alarms_at, growing
from tests.support.mesh import DRY, STORM, Mesh, deployment_of, summary

HALF_MINUTE = "TUMBLING (SIZE 30 SECONDS)"
PEAKS = (
    "SELECT node, y, arg_max(ts, saturation) AS peak_ts FROM soil WHERE saturation > 90{} GROUP BY node, y"
)
LEVELS = """SELECT node, CASE WHEN max(mm) > 20 THEN 'extreme' END AS level FROM rain
    WHERE mm > 5{} GROUP BY node"""


def in_alarm(select, place):
    mesh = growing(select, HALF_MINUTE)
    mesh.base.base.alarms.set_rule(mesh.simulation.now_ms, "rainfall", Rule(place=place))
    return mesh, alarms_at(mesh, 400)


@pytest.mark.parametrize("how", ["retired", "left out"])
@pytest.mark.parametrize("place", ["node", "y"])
def test_a_place_whose_source_has_gone_stays_unknown(place, how):
    mesh, _ = in_alarm(PEAKS.format(""), [place])
    if how == "retired":
        change(mesh, lambda fleet: fleet.retire(4))
    else:
        mesh.base.base.catalog_api.replace(400_000, summary("rainfall", PEAKS.format(" AND node <> 4")))
    mesh.run_to(700).measure(**DRY)
    left = alarms_at(mesh, 900)
    assert left and all("no longer reads" in each.unknown_because for each in left)
    assert place != "node" or [each.nodes for each in left] == [[4]]


@pytest.mark.parametrize(
    "table, node, stays", [("rain WHERE mm > 5", 3, True), ("soil WHERE saturation > 90", 4, False)]
)
def test_the_whole_mesh_stays_unknown_only_if_its_last_source_has_gone(table, node, stays):
    mesh, [_] = in_alarm(f"SELECT count(*) FROM {table} HAVING count(*) > 0", [])
    change(mesh, lambda fleet: fleet.retire(node))
    mesh.run_to(700).measure(**DRY)
    assert len(alarms_at(mesh, 900)) == stays


def test_a_gauge_that_is_carried_to_another_station_leaves_its_alarm_behind():
    deployment = deployment_of("base", "rain rain", seconds=900)
    stations = tuple(replace(each, static={"name": f"Mill {each.node}"}) for each in deployment.stations)
    mesh = Mesh(replace(deployment, stations=stations))
    mesh.running(summary("wet", "SELECT DISTINCT node FROM rain WHERE mm > 5")).measure(**STORM)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"]))
    change(mesh.run_to(400), lambda fleet: [fleet.move(n, (150, n), {"name": f"Ford {n}"}) for n in (1, 2)])
    mesh.run_to(505).measure(at=[2], **DRY)
    told = [(e.alarm.name, e.change) for e in mesh.run_to(800).base.store.read(records.events)]
    assert sorted(told[2:]) == [("Ford 1", "raised"), ("Mill 1", "withdrawn"), ("Mill 2", "unknown")]


def flooded_unheard():
    """Node 1 is cut off at the Mill until 900 s, and has had an extreme flood there."""
    deployment = deployment_of("base", "rain rain", seconds=1_400)
    stations = tuple(replace(each, static={"name": "Mill"}) for each in deployment.stations)
    mesh = Mesh(replace(deployment, stations=stations)).running(summary("wet", LEVELS.format("")))
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"], severity_column="level"))
    mesh.run_to(300).fault("partition", 1, for_s=600)
    mesh.run_to(400).measure(at=[1], rain=30)
    return mesh.run_to(510)


def to_the_weir(fleet):
    return fleet.move(1, (150, 1), {"name": "Weir"})


def told_of(mesh):
    events = mesh.run_to(1_400).base.store.read(records.events)
    return [(e.alarm.name, e.change, e.alarm.severity) for e in events if e.alarm.rule == "wet"]


@pytest.mark.parametrize("how", ["retired", "left out", "moved"])
def test_a_late_flood_at_a_place_that_is_no_longer_read_gets_no_all_clear(how):
    mesh = flooded_unheard()
    if how == "left out":
        mesh.base.catalog_api.replace(510_000, summary("wet", LEVELS.format(" AND node <> 1")))
    else:
        change(mesh, to_the_weir if how == "moved" else lambda fleet: fleet.retire(1))
    mesh.run_to(800 if how == "left out" else 510).measure(**DRY)
    assert told_of(mesh) == [("Mill", "raised", "extreme"), ("Mill", "unknown", "extreme")]


def test_a_moved_gauges_late_flood_is_told_of_its_old_station_though_the_new_one_is_in_alarm():
    change(mesh := flooded_unheard(), to_the_weir)
    mesh.measure(**DRY)
    mesh.run_to(800).measure(at=[1], rain=10)
    told = told_of(mesh)
    assert [each[:2] for each in told if each[2] == "extreme"] == [("Mill", "raised"), ("Mill", "withdrawn")]
    assert [(a.name, a.severity) for a in mesh.base.store.read(records.open_alarms)] == [("Weir", "warning")]


NEAR = "rain r WHERE r.x = s.x AND r.mm > 5"


@pytest.mark.parametrize(
    "select, window",
    [
        (f"SELECT s.node AS p FROM soil s WHERE EXISTS (SELECT 1 FROM {NEAR})", HALF_MINUTE),
        (
            f"SELECT s.x AS p FROM soil s, {NEAR} GROUP BY s.x HAVING count(*) > 700",
            "HOPPING (SIZE 5 MINUTES, ADVANCE BY 30 SECONDS)",
        ),
    ],
    ids=["exists", "rolling"],
)
def test_a_probe_alone_does_not_watch_a_place_whose_gauge_is_retired(select, window):
    mesh = Mesh(deployment_of("base", "rain soil", "rain soil", seconds=1_600))
    mesh.running(summary("wet", select, window)).measure(**STORM)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["p"]))
    change(mesh.run_to(700), lambda fleet: fleet.retire(3))
    told = [e.change for e in mesh.run_to(1_200).base.store.read(records.events)]
    assert told.count("raised") == 2 and "cleared" not in told
    mesh.measure(**DRY)
    [left] = mesh.run_to(1_600).base.store.read(records.open_alarms)
    assert "no longer reads" in left.unknown_because


@pytest.mark.parametrize(
    "where",
    [
        "x IN (SELECT x FROM rain WHERE mm > 5)",
        "x + 1 = ANY (SELECT x + 1 FROM rain WHERE mm > 5)",
        "x IN (SELECT x FROM rain GROUP BY x HAVING sum(mm) > 5)",
        "(x, true) IN (SELECT x, mm > 5 FROM rain)",
        "x IN (SELECT x FROM rain WHERE mm > 5 ORDER BY x LIMIT 99)",
        "x IN (SELECT n.x FROM rain r JOIN nodes n ON r.node = n.node WHERE mm > 5)",
        "EXISTS (FROM rain r WHERE r.x = s.x AND mm > 5 OR r.x = s.x + 1 AND mm > 6)",
    ],
)
def test_nor_does_a_gauge_elsewhere_however_the_join_is_spelt(where):
    mesh = Mesh(deployment_of("base", "rain soil", "rain soil", seconds=900))
    mesh.running(summary("wet", f"SELECT node FROM soil s WHERE {where}")).measure(**STORM)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"]))
    change(mesh.run_to(400), lambda fleet: fleet.retire(3))
    told = [e.change for e in mesh.run_to(900).base.store.read(records.events)]
    assert told.count("raised") == 2 and "cleared" not in told
    mesh.measure(**DRY)
    assert sorted(each.nodes[0] for each in mesh.run_to(1_100).base.store.read(records.open_alarms)) == [4]


PAIRED = "rain b WHERE b.x = a.x AND b.node <> a.node AND b.mm > 5"


@pytest.mark.parametrize(
    "select, window",
    [
        (f"SELECT a.node FROM rain a WHERE EXISTS (SELECT 1 FROM {PAIRED})", HALF_MINUTE),
        (
            f"SELECT a.node FROM rain a, {PAIRED} GROUP BY a.node HAVING count(*) > 700",
            "HOPPING (SIZE 5 MINUTES, ADVANCE BY 30 SECONDS)",
        ),
    ],
    ids=["exists", "rolling"],
)
def test_nor_does_a_gauge_whose_partner_in_its_own_table_is_retired(select, window):
    mesh = Mesh(deployment_of("base", "rain rain", "rain rain", seconds=1_000))
    mesh.running(summary("wet", select, window)).measure(**STORM)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"]))
    change(mesh.run_to(700), lambda fleet: fleet.retire(4))
    told = [e.change for e in mesh.run_to(1_200).base.store.read(records.events)]
    assert told.count("raised") == 4 and "cleared" not in told


def test_nor_a_probe_whose_gauge_only_a_later_text_has_needed():
    mesh = Mesh(deployment_of("base", "rain soil", "rain soil", seconds=1_000))
    mesh.running(summary("wet", "SELECT node FROM soil WHERE saturation > 90")).measure(**STORM)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"]))
    joined = summary("wet", f"SELECT s.node FROM soil s WHERE EXISTS (SELECT 1 FROM {NEAR})")
    mesh.run_to(400).base.catalog_api.replace(400_000, joined)
    change(mesh.run_to(700), lambda fleet: fleet.retire(3))
    told = [e.change for e in mesh.run_to(1_200).base.store.read(records.events)]
    assert told == ["raised", "raised", "unknown"]


def test_windows_that_did_not_read_a_place_do_not_help_to_clear_its_late_flood():
    mesh = flooded_unheard()
    mesh.base.alarms.set_rule(510_000, "wet", Rule(place=["node"], severity_column="level", clear_after=10))
    mesh.base.catalog_api.replace(510_000, summary("wet", LEVELS.format(" AND node <> 1")))
    mesh.run_to(750).base.catalog_api.replace(750_000, summary("wet", LEVELS.format("")))
    mesh.run_to(830).measure(**DRY)
    assert "wet" in [each.rule for each in mesh.run_to(1_110).base.store.read(records.open_alarms)]
    assert told_of(mesh)[-1] == ("Mill", "cleared", "extreme")


@pytest.mark.parametrize(
    "select, unknown",
    [
        ("SELECT node AS p FROM rain WHERE mm > 5 UNION ALL SELECT node FROM soil WHERE saturation > 90", 3),
        ("SELECT x AS p FROM rain WHERE mm > 5 UNION ALL SELECT x FROM soil WHERE saturation > 90", 360),
        (
            """WITH r AS (SELECT x AS p, sum(mm) AS total FROM rain GROUP BY 1),
            s AS (SELECT x AS p, avg(saturation) AS wet FROM soil GROUP BY 1)
            SELECT p FROM r JOIN s USING (p) WHERE total > 8 AND wet > 90""",
            360,
        ),
    ],
    ids=["union by node", "union by site", "totals"],
)
def test_a_gauge_that_is_retired_elsewhere_keeps_only_its_own_place_unknown(select, unknown):
    mesh = Mesh(deployment_of("base", "rain soil", "rain soil", seconds=900))
    mesh.running(summary("wet", select)).measure(**STORM)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["p"]))
    change(mesh.run_to(400), lambda fleet: fleet.retire(3))
    mesh.run_to(700).measure(**DRY)
    assert [each.place["p"] for each in mesh.run_to(900).base.store.read(records.open_alarms)] == [unknown]


@pytest.mark.parametrize("limit", ["", "ORDER BY 1 LIMIT 9"], ids=["traced", "untraced"])
@pytest.mark.parametrize("old", ["dead", "retired early", "sound"])
def test_a_new_gauge_gives_no_all_clear_for_the_time_before_it(old, limit):
    deployment = deployment_of("base", "rain rain", seconds=2_400)
    base, first, second = deployment.stations
    mesh = Mesh(replace(deployment, stations=(base, first, replace(second, y=first.y))))
    mesh.with_software(replace(MESHJOIN, base="tests.support.fleet:WithoutTheLast"))
    mesh.not_sampling(1, 1_000, 9_000 * (old == "dead")).not_sampling(2, 0, 1_400)
    select = f"SELECT x FROM rain GROUP BY x HAVING sum(mm) > 400 {limit}"
    mesh.running(summary("wet", select, "HOPPING (SIZE 10 MINUTES, ADVANCE BY 1 MINUTES)")).measure(**STORM)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["x"]))
    if old == "retired early":
        change(mesh.run_to(1_000), lambda fleet: fleet.retire(1))
    change(mesh.run_to(1_400), lambda fleet: fleet.replace(1, 2))

    def told(until_s):
        return [
            e.change for e in mesh.run_to(until_s).base.store.read(records.events) if e.alarm.rule == "wet"
        ]

    assert "cleared" not in told(2_100) and ("unknown" in told(2_100)) == (old != "sound")
    mesh.measure(**DRY)
    assert told(2_500)[-1] == "cleared"


@pytest.mark.parametrize(
    "rest, is_needed",
    [
        ("LEFT JOIN soil s ON s.x = r.x WHERE mm > 5", False),
        ("WHERE mm > 5 OR EXISTS (FROM soil s WHERE s.x = r.x AND saturation > 90)", False),
        ("WHERE mm > 5 AND NOT EXISTS (FROM soil s WHERE s.x = r.x AND saturation < 9)", False),
        ("WHERE mm > 5 AND EXISTS (FROM soil s WHERE s.x = r.x)", True),
        ("LEFT JOIN soil s ON s.x = r.x WHERE mm > 5 AND saturation > 90", True),
    ],
)
def test_a_table_that_a_new_text_adds_blinds_a_place_only_if_it_is_needed(rest, is_needed):
    mesh = Mesh(deployment_of("base", "rain", "rain soil"))
    mesh.running(summary("wet", "SELECT node FROM rain WHERE mm > 5")).measure(**STORM)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"]))
    assert (
        mesh.run_to(300)
        .base.catalog_api.replace(300_000, summary("wet", f"SELECT r.node FROM rain r {rest}"))
        .admitted
    )
    mesh.run_to(415).measure(**DRY)
    assert [each.nodes for each in mesh.run_to(700).base.store.read(records.open_alarms)] == [[1]] * is_needed


def test_a_place_from_the_far_side_of_a_left_join_clears_though_a_stranger_is_retired():
    mesh = Mesh(deployment_of("base", "rain soil", "rain soil", seconds=900))
    mesh.running(
        summary("wet", "SELECT s.node FROM rain r LEFT JOIN soil s ON s.x = r.x WHERE mm > 5")
    ).measure(**STORM)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"]))
    change(mesh.run_to(400), lambda fleet: fleet.retire(3))
    mesh.run_to(700).measure(**DRY)
    left = [each.nodes for each in mesh.run_to(900).base.store.read(records.open_alarms)]
    assert left == [[4]]


def test_a_far_side_place_whose_only_wet_gauge_is_retired_gets_no_all_clear():
    mesh = Mesh(deployment_of("base", "rain soil rain", seconds=900))
    mesh.running(summary("wet", "SELECT s.node FROM rain r LEFT JOIN soil s ON s.x = r.x WHERE mm > 5"))
    mesh.measure(at=[1], rain=9)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"]))
    change(mesh.run_to(400), lambda fleet: fleet.retire(1))
    assert [each.nodes for each in mesh.run_to(900).base.store.read(records.open_alarms)] == [[2]]
