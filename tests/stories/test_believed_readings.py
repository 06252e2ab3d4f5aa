"""An all-clear rests on present readings from sound sensors, and no needless source holds it up."""

from dataclasses import replace

from meshjoin.alarms.model import Rule
from meshjoin.base.alarms.keeper import Alarms
from meshjoin.deployment import Column, Lookup
from meshjoin.rehearsal.rehearse import entry_of
from tests.support.derived import FALLEN, LAST_THREE, MINUTE, catchments
from tests.support.fleet import change
from tests.support.growing import alarms_at, growing
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import STORM, Mesh, deployment_of, query, summary
from tests.support.watched import alarms, gauge, rain, story, watching


def test_a_sensor_that_has_failed_is_not_believed_after_a_twitch():
    mesh = watching(gauge(step=20))
    for mm in 2, 4, 6, 8, 9, 0, 0, 2.5:
        rain(mesh, mm, 30)
    assert [each.unknown_because for each in alarms(mesh.run_to(900))] == [
        "it lacks node 1 (mm has jumped from 9.0 to 0.0)"
    ]


def test_nor_one_that_failed_before_its_neighbour_raised_the_alarm():
    deployment = deployment_of("base", "rain rain", seconds=3_000)
    mesh = Mesh(replace(deployment, settings=gauge(step=20, seconds=3_000).deployment.settings))
    watching(mesh, "SELECT x, max(mm) AS v FROM rain WHERE mm > 5 GROUP BY x", place=["x"])
    rain(rain(mesh, 2, 30), 4, 30).measure(at=[1], rain=0)
    for at_s, mm in (2_000, 6), (2_090, 4):
        mesh.run_to(at_s).measure(at=[2], rain=mm)
    assert "node 1 (mm has jumped from 4.0 to 0.0)" in alarms(mesh.run_to(2_500))[0].unknown_because


def test_a_pause_in_the_rain_during_an_outage_clears_nothing_while_later_windows_are_owed(monkeypatch):
    def only_up_to_the_pause(keeper, *arguments):
        if arguments[-1].window_end <= 600_000:
            note_report(keeper, *arguments)

    note_report = Alarms.note_report
    monkeypatch.setattr(Alarms, "note_report", only_up_to_the_pause)
    mesh = rain(watching(gauge()), 9, 200)
    mesh.fault("crash", 0, for_s=700)
    rain(rain(rain(mesh, 9, 40), 0, 120), 9, 630)
    assert mesh.reports(570) and story(mesh) == ["raised"]


def test_a_probe_that_has_stopped_holds_nothing_beside_a_dry_gauge():
    mesh = Mesh(deployment_of("base", "rain soil soil", seconds=900)).not_sampling(3, 300, 9_000)
    sodden = summary("sodden", "SELECT node, ts FROM soil WHERE saturation >= 95")
    mesh.running(query("wet", select="DISTINCT r.node"), sodden).measure(**STORM)
    mesh.base.alarms.set_rule(240_000, "wet", Rule(place=["node"]))
    assert story(rain(mesh.run_to(400), 0, 150)) == ["raised", "cleared"]


def test_but_it_does_beside_a_wet_one():
    mesh = Mesh(deployment_of("base", "rain soil", seconds=900)).not_sampling(2, 300, 9_000)
    mesh.running(query("wet", select="DISTINCT r.node")).measure(**STORM)
    mesh.base.alarms.set_rule(240_000, "wet", Rule(place=["node"]))
    assert story(mesh.run_to(900)) == ["raised"]


def test_a_column_that_no_input_reads_decides_nothing():
    mesh = catchments()
    tables = mesh.deployment.settings.tables
    wide = replace(tables["rain"], columns=(*tables["rain"].columns, Column("temp", 4, 1, nullable=True)))
    deployment = replace(mesh.deployment, settings=replace(mesh.deployment.settings, tables={"rain": wide}))
    deployment = replace(deployment, stations=deployment.stations[:2])
    texts = [("fallen", FALLEN), ("wet", summary("wet", "SELECT node FROM fallen WHERE mm > 9", MINUTE))]
    assert entry_of(deployment, texts, "wet").answerer.deciding_names == {"mm"}


def zones(first):
    return Lookup(("node", "zone"), ((first, 1), (3, 1)))


def test_a_gauge_that_a_table_drops_from_an_input_leaves_the_place_unknown():
    zoned = summary(
        "zoned", "SELECT zone, sum(mm) AS mm FROM rain JOIN zones USING (node) GROUP BY 1", MINUTE
    )
    wet = summary("wet", "SELECT zone, sum(mm) AS v FROM zoned GROUP BY 1 HAVING v > 50", LAST_THREE)
    mesh = catchments(lookups={"zones": zones(1)}).running(zoned, wet)
    mesh.base.alarms.set_rule(240_000, "wet", Rule(place=["zone"], value="v", covers="true"))
    mesh.measure(at=[1], rain=10)
    assert not mesh.run_to(600).base.catalog_api.load_table(600_000, "zones", zones(7)).reason
    assert story(mesh.run_to(1_300)) == ["raised"]
    assert alarms(mesh)[0].unknown_because == "the query no longer reads node 1 for this place"


def in_alarm_until_900_s():
    total = "SELECT x, sum(mm) AS v FROM rain WHERE x = 360 GROUP BY x HAVING v > 50"
    mesh = growing(total, "HOPPING (SIZE 10 MINUTES, ADVANCE BY 1 MINUTE)")
    mesh.base.base.alarms.set_rule(mesh.simulation.now_ms, "rainfall", Rule(place=["x"], value="v"))
    rain(mesh.run_to(600), 0, 300)
    assert alarms_at(mesh, 900)
    return mesh


def test_a_gauge_that_is_replaced_while_its_rain_is_in_the_total_lets_its_station_clear():
    change(mesh := in_alarm_until_900_s(), lambda fleet: fleet.replace(3, 7))
    assert not alarms_at(mesh, 1_400)


def test_no_sample_is_due_from_a_gauge_before_it_is_added():
    change(mesh := in_alarm_until_900_s(), lambda fleet: fleet.add(7, "rain", (360, 30), {}))
    assert not alarms_at(mesh, 1_400)


def test_a_gauge_with_no_name_that_is_carried_away_leaves_its_alarm_behind():
    mesh = rain(rain(watching(gauge()), 9, 145), 0, 15)
    change(mesh, lambda fleet: fleet.move(1, (0, 180), {}))
    assert story(rain(mesh, 0, 300)) == ["raised"]


def swapped_in_a_flood(successors_mm):
    mesh = growing("SELECT DISTINCT node FROM rain WHERE mm > 5 AND x = 360", "TUMBLING (SIZE 30 SECONDS)")
    mesh.base.base.alarms.set_rule(mesh.simulation.now_ms, "rainfall", Rule(place=["node"]))
    mesh.measure(at=[7], rain=successors_mm)
    change(mesh.run_to(900), lambda fleet: fleet.replace(3, 7))
    return mesh


def test_a_replaced_gauges_alarm_gives_way_to_its_successors():
    assert [each.nodes for each in alarms_at(swapped_in_a_flood(9), 1_200)] == [[7]]


@known_issue("replaced-nodes-alarm-stays")
def test_and_it_clears_if_its_successor_is_dry():
    promised(not alarms_at(swapped_in_a_flood(0), 1_300), "it stays open")
