"""A flood that a guard, a rival or a spoilt table hides gets no all-clear. One that has ended does."""

from dataclasses import replace

import pytest

from meshjoin.alarms.model import Rule
from meshjoin.deployment import Lookup
from tests.support.derived import FALLEN, LAST_THREE, MINUTE, WETNESS, catchments
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import Mesh, deployment_of, summary
from tests.support.watched import alarms, gauge, rain, story, watching

PAIRS = (
    "SELECT r.node, max(mm) AS v FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200) WHERE {} GROUP BY 1"
)
CHOSEN = PAIRS.replace("WHERE {} ", "").replace("max(mm)", "{}")


@pytest.mark.parametrize(
    "guard, sound, failed, value",
    [
        ("saturation <= 100", 97, 101, "v"),
        ("saturation <= 100", 97, 101, None),
        ("saturation = 0", 0, 1, "v"),
        ("saturation = 0", 0, 1, None),
        ("saturation = 1", 1, 0, "v"),
        ("saturation > 5", 60, 0, "v"),
    ],
)
def test_a_guard_that_fails_in_a_cloudburst_holds_the_alarm_until_the_rain_stops(guard, sound, failed, value):
    mesh = watching(
        Mesh(deployment_of("base", "rain soil")), PAIRS.format(f"mm > 8 AND {guard}"), value=value
    )
    mesh.measure(soil=sound)
    rain(mesh, 60, 60).measure(soil=failed)
    assert "saturation" in alarms(rain(mesh, 60, 150))[0].unknown_because
    assert story(rain(mesh, 0, 150)) == ["raised", "cleared"]


@pytest.mark.parametrize(
    "select, rule",
    [
        (CHOSEN.format("max(mm) FILTER (saturation = 1)") + " HAVING v > 8", {}),
        (CHOSEN.format("max(CASE WHEN saturation = 1 THEN mm END)") + " HAVING v > 8", {}),
        (CHOSEN.format("max(if(saturation = 1, mm, 0))"), {"thresholds": {"warning": 8}}),
        (PAIRS.format("mm > 8 AND saturation = 1"), {"covers": "mm < 500"}),
        (PAIRS.format("mm > 8 AND saturation > 0"), {"covers": "mm < 500"}),
    ],
    ids=["filter", "case", "if", "covers", "covers and a floor"],
)
def test_so_does_one_inside_the_value_or_one_that_covers_says_nothing_of(select, rule):
    mesh = watching(Mesh(deployment_of("base", "rain soil")), select, **rule)
    mesh.measure(soil=1)
    rain(mesh, 60, 60).measure(soil=0)
    assert story(rain(mesh, 60, 150)) == ["raised"]
    assert story(rain(mesh, 0, 150)) == ["raised", "cleared"]


@pytest.mark.parametrize(
    "test", ["mm > if(saturation > 80, 8, 20)", "mm > 8 AND saturation BETWEEN 95 AND 100"]
)
def test_soil_that_truly_dries_clears_the_alarm(test):
    select = PAIRS.format(test)
    mesh = watching(Mesh(deployment_of("base", "rain soil")), select)
    mesh.measure(soil=97)
    rain(mesh, 9, 60).measure(soil=40)
    assert story(rain(mesh, 9, 150)) == ["raised", "cleared"]


def test_so_does_soil_that_dries_under_a_value_which_is_only_shown():
    mesh = watching(Mesh(deployment_of("base", "rain soil")), PAIRS.format("saturation > 80"))
    mesh.measure(soil=97)
    rain(mesh, 9, 60).measure(soil=40)
    assert story(rain(mesh, 9, 150)) == ["raised", "cleared"]


PEAKS = "SELECT node, max(mm) AS v FROM rain {} GROUP BY node"
WET = PEAKS.format("WHERE mm > 5")


@pytest.mark.parametrize(
    "select",
    [
        f"{WET} ORDER BY v DESC LIMIT 1",
        f"{WET} QUALIFY rank() OVER (ORDER BY v DESC) = 1",
        f"{WET} HAVING v = (SELECT max(mm) FROM rain)",
        f"{PEAKS.format('')} ORDER BY v DESC LIMIT 1",
    ],
    ids=["limit", "rank", "subquery", "no threshold"],
)
def test_a_gauge_that_is_only_outranked_does_not_clear(select):
    def own():
        return [each.unknown_because for each in alarms(mesh) if each.nodes == [2]]

    mesh = watching(Mesh(deployment_of("base", "rain rain")), select)
    mesh.measure(at=[2], rain=20)
    mesh.run_to(300).measure(at=[1], rain=21)
    assert mesh.run_to(480) and [*map(bool, own())] == [True]
    mesh.measure(at=[2], rain=0)
    assert mesh.run_to(630) and not own()


def limits(*rows):
    return Lookup(("node", "lim"), rows, ("integer", "integer"))


@pytest.mark.parametrize(
    "value, join, spoilt",
    [
        ("round(sum(mm) / max(lim), 2) - 3", "JOIN t USING (node)", (1, None)),
        ("count(*) FILTER (mm > lim)", "LEFT JOIN t USING (node)", (7, 8)),
        ("sum(CASE WHEN mm > lim THEN 1 ELSE 0 END)", "JOIN t USING (node)", (1, None)),
        ("count(*) FILTER (mm > lim OR mm > 50)", "JOIN t USING (node)", (1, None)),
        ("max(mm - lim)", "NATURAL JOIN t", (7, 8)),
    ],
)
def test_a_table_that_blinds_one_of_a_places_gauges_gives_no_all_clear(value, join, spoilt):
    mesh = Mesh(
        replace(deployment_of("base", "rain rain", seconds=900), lookups={"t": limits((1, 8), (2, 8))})
    )
    watching(
        mesh, f"SELECT x, {value} AS v FROM rain {join} GROUP BY x HAVING v > 0", place=["x"], covers="true"
    )
    mesh.measure(at=[1], rain=20)
    assert not mesh.run_to(330).base.catalog_api.load_table(330_000, "t", limits(spoilt, (2, 8))).reason
    assert story(mesh.run_to(700)) == ["raised"]


def test_a_gauge_that_a_table_has_lost_holds_its_place_while_it_is_wet_though_the_other_matched_again():
    mesh = Mesh(
        replace(deployment_of("base", "rain rain", seconds=900), lookups={"t": limits((1, 8), (2, 8))})
    )
    watching(
        mesh, "SELECT x, max(mm) AS v FROM rain JOIN t USING (node) WHERE mm > lim GROUP BY x", place=["x"]
    )
    assert not rain(mesh, 20, 90).base.catalog_api.load_table(330_000, "t", limits((2, 8))).reason
    mesh.run_to(600).measure(at=[2], rain=0)
    assert alarms(mesh.run_to(800))[0].unknown_because == "it would match with node 1, which a table has lost"
    assert story(rain(mesh, 0, 150)) == ["raised", "cleared"]


@pytest.mark.parametrize(
    "rest, spoilt",
    [
        ("JOIN t USING (node) GROUP BY node, lim HAVING round(sum(mm) / lim, 2) > 1", (1, None)),
        ("LEFT JOIN t USING (node) GROUP BY node HAVING count(*) FILTER (mm > lim) > 0", (7, 8)),
        ("NATURAL JOIN t WHERE mm > lim GROUP BY node", (7, 8)),
    ],
)
def test_the_rule_then_names_the_gauge_that_it_cannot_watch(rest, spoilt):
    mesh = watching(
        gauge({"t": limits((1, 8))}), f"SELECT node, max(mm) AS v FROM rain {rest}", covers="true"
    )
    assert not mesh.base.alarms.unwatched()["wet"]()
    assert not mesh.base.catalog_api.load_table(240_000, "t", limits(spoilt)).reason
    assert "cannot watch node 1" in mesh.base.alarms.unwatched()["wet"]()


def test_so_it_does_if_only_the_rules_thresholds_test_the_value_that_is_lost():
    select = "SELECT node, max(mm) / lim AS v FROM rain JOIN t USING (node) GROUP BY node, lim"
    mesh = watching(gauge({"t": limits((1, 8))}), select, thresholds={"warning": 1})
    assert not mesh.base.alarms.unwatched()["wet"]()
    assert not mesh.base.catalog_api.load_table(240_000, "t", limits((1, None))).reason
    assert "cannot watch node 1" in mesh.base.alarms.unwatched()["wet"]()


@pytest.mark.parametrize("before, after, clears", [((8, None), (None, 1), False), ((8, 1), (30, None), True)])
def test_an_empty_cell_that_the_query_does_not_read_decides_nothing(before, after, clears):
    old, new = (Lookup(("node", "lim", "note"), ((1, *e),), ("integer",) * 3) for e in (before, after))
    select = "SELECT node, max(mm) AS v FROM rain JOIN t USING (node) WHERE mm > lim OR mm > 50 GROUP BY node"
    mesh = rain(watching(gauge({"t": old}), select), 20, 90)
    assert not mesh.base.catalog_api.load_table(330_000, "t", new).reason
    assert story(mesh.run_to(600)) == ["raised", *["cleared"] * clears]


def test_but_a_higher_threshold_does():
    select = "SELECT node, max(mm) AS v FROM rain JOIN t USING (node) WHERE mm > lim GROUP BY node"
    mesh = rain(watching(gauge({"t": limits((1, 8))}), select), 20, 90)
    assert not mesh.base.catalog_api.load_table(330_000, "t", limits((1, 30))).reason
    assert story(mesh.run_to(600)) == ["raised", "cleared"]


def test_and_so_does_a_dry_forecast_where_a_wet_one_alone_had_raised_the_alarm():
    select = "SELECT node, max(lim) AS v FROM rain JOIN t USING (node) WHERE lim > 50 GROUP BY node"
    mesh = rain(watching(gauge({"t": limits((1, 80))}), select), 0, 90)
    assert not mesh.base.catalog_api.load_table(330_000, "t", limits((1, 0))).reason
    assert story(mesh.run_to(600)) == ["raised", "cleared"]


@pytest.mark.parametrize("saturation, clears", [(100, False), (60, True)])
def test_soil_that_leaves_its_bands_is_found_though_the_rule_says_that_they_cover_it(saturation, clears):
    select = """WITH soil_now AS (SELECT catchment, arg_max(wet, window_end) AS wet FROM wetness GROUP BY ALL)
        SELECT node, sum(mm) / most AS v FROM fallen JOIN soil_now USING (catchment)
        JOIN bands ON wet >= lo AND wet < hi GROUP BY node, most HAVING v > 1"""
    mesh = catchments(lookups={"bands": Lookup(("lo", "hi", "most"), ((0, 80, 500), (80, 100, 50)))})
    mesh.running(FALLEN, WETNESS, summary("wet", select, LAST_THREE)).measure(soil=95)
    rule = Rule(place=["node"], value="v", covers="saturation BETWEEN 0 AND 100")
    mesh.base.alarms.set_rule(240_000, "wet", rule)
    assert alarms(rain(mesh, 9, 250))
    mesh.measure(soil=saturation)
    assert ("cleared" in story(mesh.run_to(900))) == clears


def test_a_rise_whose_first_and_last_samples_are_skipped_clears_nothing():
    mesh = gauge()
    for start_s in 420, 480:
        mesh.not_sampling(1, start_s, start_s + 10).not_sampling(1, start_s + 50, start_s + 60)
    select = "SELECT node, arg_max(mm, ts) - arg_min(mm, ts) AS v FROM rain GROUP BY node HAVING v > 3.5"
    watching(mesh, select, MINUTE)
    for mm in range(1, 40):
        rain(mesh, mm, 10)
    assert story(mesh) == ["raised"]


@known_issue("low-guard-clears")
@pytest.mark.parametrize("value", [None, "n"])
def test_a_guard_that_fails_low_holds_the_alarm_of_a_rule_with_no_value(value):
    """Or with one that is made of no reading."""
    select = PAIRS.format("mm > 8 AND saturation > 5").replace(" AS v", " AS v, count(*) AS n")
    mesh = watching(Mesh(deployment_of("base", "rain soil")), select, value=value)
    rain(mesh, 60, 60).measure(soil=0)
    promised(story(rain(mesh, 60, 150)) == ["raised"], "it has cleared")


@known_issue("stale-forecast-clears")
def test_a_forecast_that_is_joined_by_no_time_and_not_renewed_clears_nothing():
    select = "SELECT node, max(mm + more) AS v FROM rain, forecast GROUP BY node HAVING v > 12"
    mesh = watching(gauge({"forecast": Lookup(("until_ms", "more"), ((300_000, 5),))}), select)
    promised(story(rain(rain(mesh, 9, 150), 3, 150)) == ["raised"], "it has cleared")


@pytest.mark.parametrize(
    "where, told",
    [
        ("mm > 8 OR saturation < 5", ["raised", "cleared"]),
        ("(mm > 0 AND saturation <= 30) OR mm > 50", ["raised"]),
        ("mm > 0 AND (saturation <= 30 OR mm > 50)", ["raised"]),
    ],
)
def test_a_low_reading_that_is_only_an_alternative_to_the_flood_is_no_guard(where, told):
    mesh = watching(Mesh(deployment_of("base", "rain soil")), PAIRS.format(where), value=None)
    assert story(rain(rain(mesh, 60, 60), 2, 150)) == told
