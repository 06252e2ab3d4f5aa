"""A sensor that stops in a flood gives no all-clear, however the base learns of its windows."""

from dataclasses import replace

import numpy as np
import pytest

from meshjoin.alarms import records
from meshjoin.alarms.model import Rule
from meshjoin.base.evidence.intake import Intake
from meshjoin.deployment import Column
from meshjoin.scenario.model import Trace
from meshjoin.wire.messages import Bounded
from tests.support.mesh import STORM, Mesh, columns_of, deployment_of, query, summary

GAUGE = 2
TOTAL = "SELECT node, sum(mm) FROM rain GROUP BY node HAVING sum(mm) > 400"
JOINED = """SELECT r.node FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 50)
    WHERE r.mm > 5 GROUP BY r.node HAVING count(*) > 2700"""
ROLLING, TUMBLING = "HOPPING (SIZE 10 MINUTES, ADVANCE BY 1 MINUTES)", "TUMBLING (SIZE 10 MINUTES)"
SLABBED = "HOPPING (SIZE 10 MINUTES, ADVANCE BY 30 SECONDS)"


def story(mesh):
    return [each.change for each in mesh.base.store.read(records.events) if each.alarm.rule == "wet"]


def flood(select, window, *stopped_s, strategy="auto"):
    mesh = columns_of("base", "relay", "rain soil", seconds=3_600).not_sampling(GAUGE, *stopped_s)
    mesh.running(summary("wet", select, window), strategy=strategy).measure(**STORM)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"], clear_after=1))
    assert story(mesh.run_to(1_260)) == ["raised"]
    return mesh


@pytest.mark.parametrize(
    "fault", [None, ("partition", GAUGE), ("crash", 0)], ids=["heard", "cut off", "no base"]
)
@pytest.mark.parametrize("until_s", [1_620, 2_400], ids=["revived", "dead"])
@pytest.mark.parametrize(
    "select, window, strategy",
    [
        (TOTAL, ROLLING, "auto"),
        (TOTAL, TUMBLING, "auto"),
        (JOINED, TUMBLING, "path"),
        (JOINED, SLABBED, "path"),
        (JOINED, TUMBLING, "filter-only"),
    ],
    ids=["short panes", "one pane", "digests", "slabs", "readings"],
)
def test_only_a_window_with_all_its_minutes_clears_a_flood(select, window, strategy, until_s, fault):
    mesh = flood(select, window, 1_320, until_s, strategy=strategy)
    if fault:
        mesh.fault(*fault, for_s=800)
    matches_again = until_s < 2_400 and window != TUMBLING
    assert story(mesh.run_to(2_390)) == ["raised", "unknown", *["known"] * matches_again]
    mesh.measure(rain=0)
    assert until_s < 2_400 or "cleared" not in story(mesh.run_to(2_880))
    assert story(mesh.run_to(3_060))[-1] == "cleared"
    mesh.keeps_every_promise()


def test_bounds_on_an_outage_do_not_hide_that_the_sensor_died_in_it():
    mesh = flood("SELECT node, mm FROM rain WHERE mm > 5", "TUMBLING (SIZE 2 MINUTES)", 1_330, 9_000)
    mesh.run_to(1_319).measure(rain=0)
    mesh.run_to(1_325).fault("partition", GAUGE, for_s=600)
    assert story(mesh.run_to(2_400)) == ["raised", "unknown"]
    assert mesh.reports(1_560)[-1].no_reading == (GAUGE,)


def test_a_new_rule_knows_of_a_lapse_whose_evidence_has_been_let_go():
    mesh = columns_of("base", "relay", "rain soil", seconds=7_200).not_sampling(GAUGE, 3_700, 4_500)
    mesh.running(summary("wet", TOTAL.replace("400", "1200"), "TUMBLING (SIZE 30 MINUTES)")).measure(**STORM)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"]))
    mesh.run_to(6_900).base.alarms.set_rule(6_900_000, "wet", Rule(place=["node"], clear_after=1))
    assert story(mesh.run_to(6_960)) == ["raised", "unknown"]


def test_a_sensor_that_skips_two_samples_keeps_no_alarm_open():
    (mesh := flood(TOTAL, TUMBLING, 1_500, 1_520)).measure(rain=0)
    assert story(mesh.run_to(1_860)) == ["raised", "cleared"]


NULL = -3_276.8


def with_nullable_rain(select, window, strategy="auto"):
    deployment = deployment_of("base", "relay", "rain soil rain", seconds=3_000)
    tables = dict(deployment.settings.tables)
    tables["rain"] = replace(tables["rain"], columns=(replace(tables["rain"].columns[0], nullable=True),))
    mesh = Mesh(replace(deployment, settings=replace(deployment.settings, tables=tables)))
    mesh.running(summary("wet", select, window), strategy=strategy, until_s=0).measure(**STORM)
    mesh.measure(at=[4], rain=NULL)
    mesh.run_to(240).base.alarms.set_rule(240_000, "wet", Rule(clear_after=1))
    assert story(mesh.run_to(1_320)) == ["raised"]
    return mesh


@pytest.mark.parametrize("is_cut_off", [False, True])
@pytest.mark.parametrize(
    "select, window, strategy",
    [
        ("SELECT node, mm FROM rain WHERE mm > 5", "TUMBLING (SIZE 30 SECONDS)", "auto"),
        (TOTAL.replace("GROUP", "WHERE mm IS NOT NULL GROUP"), TUMBLING, "auto"),
        (JOINED, SLABBED, "path"),
        (TOTAL, TUMBLING, "ship-all"),
    ],
    ids=["filter", "one pane", "slabs", "readings"],
)
def test_a_measure_that_turns_null_gives_no_all_clear_but_one_that_always_was_does(
    select, window, strategy, is_cut_off
):
    (mesh := with_nullable_rain(select, window, strategy)).measure(at=[GAUGE], rain=NULL)
    if is_cut_off:
        mesh.run_to(1_325).fault("partition", GAUGE, for_s=800)
    mesh.run_to(1_620).measure(at=[GAUGE], rain=9)
    assert story(mesh.run_to(2_390))[:2] == ["raised", "unknown"] and "cleared" not in story(mesh)
    mesh.measure(at=[GAUGE], rain=0)
    assert story(mesh.run_to(3_060))[-1] == "cleared" and "escalated" not in story(mesh)
    mesh.keeps_every_promise()


def test_the_last_seconds_of_a_long_lapse_count_too():
    mesh = flood(TOTAL.replace("400", "40"), "TUMBLING (SIZE 1 MINUTES)", 1_320, 1_640)
    assert story(mesh.run_to(1_800)) == ["raised", "unknown", "known"]


def test_nor_does_one_whose_node_has_lost_its_flash():
    mesh = with_nullable_rain("SELECT node, mm FROM rain WHERE mm > 5", "TUMBLING (SIZE 30 SECONDS)")
    mesh.measure(at=[GAUGE], rain=NULL)
    assert story(mesh.run_to(1_500)) == ["raised", "unknown"]
    mesh.fault("wipe", GAUGE, for_s=5)
    assert "cleared" not in story(mesh.run_to(1_900))
    mesh.measure(at=[GAUGE], rain=0)
    assert story(mesh.run_to(2_000))[-1] == "cleared"


def test_a_station_that_lacks_a_column_is_excused_though_it_was_down_when_the_alarm_was_raised():
    mesh = with_nullable_rain("SELECT node, mm FROM rain WHERE mm > 5", "TUMBLING (SIZE 30 SECONDS)")
    mesh.measure(at=[GAUGE], rain=0)
    mesh.run_to(1_440).fault("crash", 4, for_s=120)
    mesh.run_to(1_470).measure(at=[GAUGE], rain=9)
    mesh.run_to(1_700).measure(at=[GAUGE], rain=0)
    assert story(mesh.run_to(1_900)) == ["raised", "cleared"] * 2


@pytest.mark.parametrize("where", ["", "WHERE mm > 5"], ids=["readings", "totals"])
def test_nor_does_one_null_sample_in_the_rain(where):
    select = f"SELECT node FROM rain {where} GROUP BY node HAVING sum(mm) >= 54"
    mesh = with_nullable_rain(select, "TUMBLING (SIZE 1 MINUTES)")
    mesh.run_to(1_340).measure(at=[GAUGE], rain=NULL)
    mesh.run_to(1_350).measure(at=[GAUGE], rain=9)
    assert story(mesh.run_to(1_500)) == ["raised", "unknown", "known"]
    mesh.keeps_every_promise()


def test_a_subtotal_cannot_arrive_without_the_lapse_of_its_column(monkeypatch):
    def losing_bounds(intake, station, fact, take=Intake.take_fact):
        return (
            ()
            if isinstance(fact, Bounded) and fact.end_ms - fact.start_ms > 60_000
            else take(intake, station, fact)
        )

    mesh = with_nullable_rain(TOTAL.replace("GROUP", "WHERE mm IS NOT NULL GROUP"), TUMBLING)
    mesh.measure(at=[GAUGE], rain=NULL)
    monkeypatch.setattr(Intake, "take_fact", losing_bounds)
    mesh.run_to(1_325).fault("partition", GAUGE, for_s=800)
    assert story(mesh.run_to(2_390)) == ["raised", "unknown"]
    assert mesh.reports(1_200)[-1].status == "complete"


def test_a_column_that_a_station_never_had_excuses_no_other(monkeypatch):
    def with_no_level(ts, values):
        return Trace(ts, np.column_stack([values[:, 0], np.full(len(ts), -32_768, np.int16)]))

    monkeypatch.setattr("tests.support.mesh.Trace", with_no_level)
    deployment = deployment_of("base", "rain")
    rain = replace(
        deployment.settings.tables["rain"], columns=(Column("mm", 5, 1, True), Column("level", 5, 1, True))
    )
    mesh = Mesh(replace(deployment, settings=replace(deployment.settings, tables={"rain": rain})))
    mesh.running(summary("wet", "SELECT node, mm, level FROM rain WHERE mm > 8 OR level > 3")).measure(rain=9)
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"]))
    mesh.run_to(420).measure(rain=NULL)
    assert story(mesh.run_to(700)) == ["raised", "unknown"]


def test_a_window_that_lacks_only_its_last_two_samples_gives_no_all_clear():
    mesh = flood(TOTAL.replace("400", "40"), "TUMBLING (SIZE 1 MINUTES)", 1_360, 9_000)
    assert "cleared" not in story(mesh.run_to(1_500))


def test_a_station_that_was_null_at_the_raising_is_not_excused_once_the_flood_rests_on_it():
    mesh = with_nullable_rain("SELECT node, mm FROM rain WHERE mm > 5", "TUMBLING (SIZE 30 SECONDS)")
    mesh.measure(at=[4], rain=9)
    mesh.run_to(1_400).measure(at=[GAUGE], rain=0)
    mesh.run_to(1_500).measure(at=[4], rain=NULL)
    assert story(mesh.run_to(1_700)) == ["raised", "unknown"]


@pytest.mark.parametrize("fault", [None, "cut off", "restart"])
@pytest.mark.parametrize(
    "select, rain",
    [
        ("SELECT node, mm FROM rain WHERE mm > 5", 9),
        ("SELECT node, mm FROM rain WHERE mm > 5", 1),
        ("SELECT node FROM rain WHERE mm > 5 GROUP BY node HAVING sum(mm) > 20", 9),
    ],
    ids=["readings", "drizzle", "totals"],
)
def test_nor_is_one_that_measured_for_a_while(select, rain, fault):
    mesh = with_nullable_rain(select, "TUMBLING (SIZE 30 SECONDS)")
    if fault == "cut off":
        mesh.fault("partition", 4, for_s=200)
    mesh.measure(at=[4], rain=rain)
    mesh.run_to(1_400).measure(at=[4], rain=NULL)
    if fault == "restart":
        mesh.run_to(1_500).fault("crash", 0, for_s=10)
    mesh.run_to(1_600).measure(at=[GAUGE], rain=0)
    assert story(mesh.run_to(1_800)) == ["raised", "unknown"]
    mesh.measure(at=[4], rain=0)
    assert story(mesh.run_to(1_900))[-1] == "cleared"


def test_a_measure_in_one_flood_does_not_count_in_the_next():
    mesh = with_nullable_rain("SELECT node, mm FROM rain WHERE mm > 5", "TUMBLING (SIZE 30 SECONDS)")
    mesh.measure(rain=0)
    mesh.run_to(1_400).measure(at=[4], rain=NULL)
    mesh.run_to(1_500).measure(at=[GAUGE], rain=9)
    mesh.run_to(1_600).measure(at=[GAUGE], rain=0)
    assert story(mesh.run_to(1_700)) == ["raised", "cleared"] * 2


def test_a_probe_that_lacks_a_column_has_not_measured_it_by_being_dormant():
    deployment = deployment_of("base", "relay", "rain soil soil", seconds=3_600)
    tables = dict(deployment.settings.tables)
    tables["soil"] = replace(tables["soil"], columns=(replace(tables["soil"].columns[0], nullable=True),))
    mesh = Mesh(replace(deployment, settings=replace(deployment.settings, tables=tables)))
    mesh.running(query("wet"), strategy="path").measure(**STORM)
    mesh.measure(at=[4], soil=NULL)
    mesh.run_to(400).base.alarms.set_rule(400_000, "wet", Rule(clear_after=45))
    mesh.run_to(500).measure(rain=0)
    mesh.run_to(1_700).measure(rain=9)
    mesh.run_to(1_900).measure(at=[3], soil=40)
    assert story(mesh.run_to(3_400)) == ["raised", "cleared"]
