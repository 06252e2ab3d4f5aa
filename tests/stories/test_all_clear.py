"""An all-clear is a measurement: the absence of a row is not enough, and doubt neither spreads nor lasts."""

import pytest

from meshjoin.alarms import records
from meshjoin.alarms.model import AlarmRefused, Change, Rule
from meshjoin.alarms.register import Cause
from meshjoin.deployment import Lookup
from tests.support.mesh import STORM, Mesh, deployment_of, query, summary
from tests.support.watched import PEAK, alarms, gauge, rain, story, watching

RATING = Lookup(("gauge", "lo", "hi", "c"), ((1, 1, 5, 1), (1, 5, 12, 2), (1, 14, 20, 2)))
RATED = (
    "SELECT node, max(c * mm) AS v FROM rain JOIN rating ON gauge = node WHERE {} GROUP BY node HAVING v > 16"
)


@pytest.mark.parametrize("mm", [13, 25], ids=["between two bands", "above the last"])
@pytest.mark.parametrize("test", ["mm BETWEEN lo AND hi", "lo <= mm AND mm < hi"])
def test_a_reading_off_its_rating_clears_nothing_but_on_the_safe_side(test, mm):
    mesh = rain(rain(watching(gauge({"rating": RATING}), RATED.format(test)), 9, 90), mm, 300)
    assert [each.unknown_because for each in alarms(mesh)] == ["rating has nothing for a reading at node 1"]
    assert story(rain(mesh, 0, 150)) == ["raised", "cleared"]


def test_nor_does_one_whose_value_falls_as_it_rises():
    freeboard = (
        "SELECT node, min(21 - mm) AS v FROM rain, rating WHERE mm BETWEEN lo AND hi GROUP BY 1 HAVING v < 13"
    )
    mesh = rain(
        rain(watching(gauge({"rating": Lookup(("lo", "hi"), ((5, 12),))}), freeboard, worst="lowest"), 9, 90),
        25,
        300,
    )
    assert story(mesh) == ["raised"] and story(rain(mesh, 0, 150)) == ["raised", "cleared"]


def test_bands_of_thresholds_let_a_dry_gauge_clear():
    select = "SELECT node, max(mm) AS v FROM rain, rating WHERE mm BETWEEN lo AND hi GROUP BY node"
    assert story(rain(rain(watching(gauge({"rating": RATING}), select), 9, 90), 0, 150)) == [
        "raised",
        "cleared",
    ]


def forecast(*rows):
    return Lookup(("from_ms", "until_ms", "more"), rows)


FORECAST = """SELECT node, max(mm + more) AS v FROM rain JOIN forecast ON ts >= from_ms AND ts < until_ms
    GROUP BY node HAVING v > 12"""


def test_a_forecast_that_runs_out_clears_nothing_until_the_next_is_loaded():
    mesh = rain(watching(gauge({"forecast": forecast((0, 360_000, 10))}), FORECAST), 3, 300)
    assert "no row for this time at node 1" in alarms(mesh)[0].unknown_because
    assert not mesh.base.catalog_api.load_table(540_000, "forecast", forecast((0, 9_000_000, 0))).reason
    assert story(mesh.run_to(800)) == ["raised", "cleared"]


def test_a_table_that_must_cover_the_readings_raises_an_alarm_with_no_flood():
    mesh = watching(gauge({"rating": RATING}), RATED.format("mm BETWEEN lo AND hi"), covered_by=["Rating"])
    rain(mesh, 3, 400)
    assert not alarms(mesh, "mesh.uncovered_reading")
    [alarm] = alarms(rain(mesh, 25, 240), "mesh.uncovered_reading")
    assert (alarm.place, story(mesh)) == ({"query": "wet", "node": 1}, [])
    assert not alarms(rain(mesh, 3, 300), "mesh.uncovered_reading")
    mesh.keeps_every_promise()


def test_so_does_a_forecast_that_runs_out_and_its_rules_removal_withdraws_that():
    mesh = watching(gauge({"forecast": forecast((0, 400_000, 0))}), FORECAST, covered_by=["forecast"])
    assert not alarms(mesh.run_to(390), "mesh.uncovered_reading")
    with pytest.raises(AlarmRefused, match="no such lookup table"):
        mesh.base.alarms.set_rule(390_000, "wet", Rule(covered_by=["rain"]))
    mesh.run_to(500).base.alarms.remove_rule(Cause(500_000), "wet")
    assert story(mesh.run_to(560), "mesh.uncovered_reading") == ["raised", "withdrawn"]


@pytest.mark.parametrize(
    "limits, why",
    [({"least": 1}, "mm is 0.0, below its limit of 0.1"), ({"step": 50}, "mm has jumped from 9.0 to 0.0")],
)
def test_a_sensor_that_fails_to_zero_clears_nothing(limits, why):
    mesh = rain(rain(rain(watching(gauge(**limits)), 4.5, 60), 9, 90), 0, 200)
    mesh.fault("crash", 0, for_s=10)
    assert [each.unknown_because for each in alarms(mesh.run_to(1_200))] == [f"it lacks node 1 ({why})"]
    assert story(rain(rain(mesh, 4.5, 30), 1, 150)) == ["raised", "cleared"]


@pytest.mark.parametrize("raise_after", [1, 2])
@pytest.mark.parametrize("period_s", [45, 60, 200])
def test_a_gauge_that_samples_more_slowly_than_the_window_clears_and_is_raised_again(period_s, raise_after):
    mesh = watching(gauge(seconds=4_000).sampling_every(1000 * period_s, "rain"), raise_after=raise_after)
    for _ in range(2):
        assert alarms(rain(mesh, 9, 3 * period_s + 30)) and alarms(rain(mesh, 0, period_s))
        assert not alarms(mesh.run_to(mesh.now_s + 2 * period_s + 90))
    events = mesh.base.store.read(records.events)
    assert [each.change for each in events if each.alarm.rule == "wet"] == ["raised", "cleared"] * 2


def test_but_not_if_it_stops():
    mesh = watching(gauge().sampling_every(60_000, "rain").not_sampling(1, 400, 9_000))
    assert story(rain(mesh, 9, 900)) == ["raised"] and "stopped" in alarms(mesh)[0].unknown_because


@pytest.mark.parametrize("tips_only", [True, False])
def test_the_silence_of_a_gauge_that_reports_only_its_tips_is_dry(tips_only):
    mesh = rain(watching(gauge(tips_only=tips_only).not_sampling(1, 400, 9_000)), 9, 600)
    assert bool(alarms(mesh)) == bool(alarms(mesh, "mesh.dead_sensor")) == (not tips_only)


def test_a_dead_probe_holds_only_the_alarms_of_its_own_catchment():
    select = """WITH r AS (SELECT node, x, sum(mm) AS v FROM rain GROUP BY ALL),
        s AS (SELECT x, avg(saturation) AS wet FROM soil GROUP BY x)
        SELECT node, v FROM r JOIN s USING (x) WHERE v > if(wet > 80, 14, 20)"""
    mesh = watching(Mesh(deployment_of("base", "rain soil soil", "rain soil")), select)
    rain(mesh, 9, 90).fault("crash", 2)
    assert [each.nodes for each in alarms(rain(mesh, 0, 240))] == [[1]]


def test_a_dead_probe_holds_nothing_beside_a_dry_gauge_and_is_not_asked():
    mesh = Mesh(deployment_of("base", "rain soil soil")).running(query("wet", select="DISTINCT r.node"))
    mesh.base.alarms.set_rule(240_000, "wet", Rule(place=["node"]))
    mesh.measure(**STORM)
    rain(mesh.run_to(330), 0, 35).fault("crash", 3)
    asked = set()
    mesh.run_until(lambda: asked.update(mesh.base.alarms.needs) or not alarms(mesh))
    assert asked == {1}


def test_a_match_after_half_an_hour_unknown_asks_again():
    mesh = rain(watching(gauge(seconds=3_000).not_sampling(1, 400, 2_400)), 9, 90)
    mesh.base.alarms.act(Cause(330_000, user="ada"), Change.ACKNOWLEDGED, [alarms(mesh)[0].alarm])
    assert story(mesh.run_to(2_600)) == ["raised", "acknowledged", "escalated"]


def test_thresholds_ask_again_for_a_worse_flood_and_clear_only_at_their_own_level():
    select = "SELECT node, max(mm) AS v FROM rain GROUP BY node"
    mesh = watching(gauge(), select, thresholds={"warning": 10, "extreme": 90}, clear_at=4)
    assert not story(rain(mesh, 9, 90))
    mesh.base.alarms.act(
        Cause(420_000, user="ada"), Change.ACKNOWLEDGED, [alarms(rain(mesh, 11, 90))[0].alarm]
    )
    assert [(each.state, each.severity) for each in alarms(rain(mesh, 95, 90))] == [("raised", "extreme")]
    assert [each.unknown_because for each in alarms(rain(mesh, 5, 300))] == [None]
    assert story(rain(mesh, 4, 150)) == ["raised", "acknowledged", "escalated", "cleared"]


def test_under_thresholds_a_row_with_no_value_is_unknown():
    select = "SELECT node, max(nullif(mm, 1)) AS v FROM rain GROUP BY node"
    mesh = rain(rain(watching(gauge(), select, thresholds={"severe": 8}), 9, 90), 1, 200)
    assert [each.unknown_because for each in alarms(mesh)] == ["its row has no value"]


def test_a_rule_with_no_open_alarm_changes_no_frame():
    def frames(mesh):
        said = mesh.transcript()
        rain(rain(mesh, 9, 90), 0, 300)
        return [frame for frame, _ in said]

    assert frames(watching(gauge(), raise_after=9)) == frames(gauge().running(summary("wet", PEAK))) != []


def test_a_flash_that_passes_a_rating_of_points_within_one_window_clears_nothing():
    points = Lookup(("stage", "q"), tuple((stage, 20 * stage) for stage in range(13)))
    select = """SELECT node, max(q) AS v FROM (SELECT node, round(mm)::INT AS stage FROM rain)
        JOIN rating USING (stage) GROUP BY node HAVING v > 100"""
    mesh = watching(gauge({"rating": points}), select, "TUMBLING (SIZE 1 MINUTES)")
    assert story(rain(rain(rain(mesh, 1, 20), 9, 10), 25, 300)) == ["raised"]
    assert story(rain(mesh, 1, 240)) == ["raised", "cleared"]


def test_a_low_level_that_recovers_has_not_left_its_table_of_thresholds():
    select = "SELECT DISTINCT node FROM rain JOIN lows ON gauge = node WHERE mm > 0 AND mm < lim"
    mesh = watching(
        gauge({"lows": Lookup(("gauge", "lim"), ((1, 3), (2, 4)))}), select, value=None, worst="lowest"
    )
    assert story(rain(rain(mesh, 1, 90), 9, 200)) == ["raised", "cleared"]


def test_thresholds_on_a_column_that_is_only_shown_go_by_its_limits_too():
    mesh = watching(
        gauge(least=1), "SELECT DISTINCT node, mm FROM rain", value="mm", thresholds={"severe": 8}
    )
    reasons = [each.unknown_because for each in alarms(rain(rain(mesh, 9, 90), 0, 200))]
    assert reasons == ["it lacks node 1 (mm is 0.0, below its limit of 0.1)"]


def test_a_calm_whose_log_is_lost_clears_nothing_but_parts_two_floods():
    mesh = rain(watching(gauge()), 9, 90)
    mesh.measure(rain=0)
    mesh.run_until(lambda: mesh.base.alarms.needs)
    mesh.fault("wipe", 1, for_s=20)
    assert story(rain(mesh, 9, 400)) == ["raised", "escalated"]
