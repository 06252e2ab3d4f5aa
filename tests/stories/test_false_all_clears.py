"""No all-clear while a flood goes on, however its rule is spelt, and no doubt once it is over."""

from dataclasses import replace

import pytest

from meshjoin.alarms.model import AlarmRefused, Rule
from meshjoin.deployment import Lookup
from tests.support.known_issues import promised
from tests.support.mesh import STORM, Mesh, deployment_of, query
from tests.support.watched import PEAK, alarms, gauge, rain, story, watching


def bands(*rows):
    return Lookup(("lo", "hi", "q"), rows)


def flow(join, value="max(q)"):
    return f"SELECT node, {value} AS v FROM {join} GROUP BY node HAVING v > 100"


BANDS = bands((0, 5, 10), (5, 8, 50), (8, 12, 200))
POINTS = Lookup(("stage", "q"), tuple((stage, 20 * stage) for stage in range(13)))
VERSIONS = Lookup(("version", "lo", "hi", "q"), ((1, 0, 12, 200), (1, 12, 40, 300), (2, 0, 12, 200)))
BANDED = flow("rain JOIN rating ON mm >= lo AND mm < hi")
LED = "(SELECT stage AS lo, lead(stage) OVER (ORDER BY stage) AS hi, q FROM rating)"
BETWEEN_POINTS = "rain JOIN rating a ON a.stage <= mm JOIN rating b ON b.stage = a.stage + 1 AND mm < b.stage"
SPELLINGS = {
    "interpolated": (POINTS, flow(BETWEEN_POINTS, "max(a.q + (b.q - a.q) * (mm - a.stage))")),
    "lead": (POINTS, flow(f"rain JOIN {LED} ON mm >= lo AND mm < hi")),
    "using": (POINTS, flow("(SELECT node, round(mm)::INT AS stage FROM rain) JOIN rating USING (stage)")),
    "in": (POINTS, flow("rain WHERE round(mm) IN (SELECT stage FROM rating)", "max(20 * mm)")),
    "nearest": (POINTS, flow("rain JOIN rating ON abs(mm - stage) <= 0.5")),
    "next point": (POINTS, flow("rain", "max((SELECT min(q) FROM rating WHERE stage >= mm))")),
    "or": (BANDS, flow("rain JOIN rating ON mm >= lo AND (hi IS NULL OR mm < hi)")),
    "datum": (BANDS, flow("rain JOIN rating ON mm - lo >= 0 AND mm < hi")),
    "filter": (BANDS, flow("rain, rating", "max(q) FILTER (mm >= lo AND mm < hi)")),
    "values": (
        BANDS,
        flow("rain JOIN (VALUES (0, 5, 10), (5, 12, 200)) t(lo, hi, q) ON mm >= lo AND mm < hi"),
    ),
    "case": (BANDS, flow("rain", "max(CASE WHEN mm < 5 THEN 10 WHEN mm < 12 THEN 200 END)")),
    "no flow": (bands((0, 5, 10), (5, 12, 200), (12, 40, None)), BANDED),
    "one formula": (bands((0, 12, 20)), flow("rain JOIN rating ON mm <= hi", "max(q * mm)")),
    "versions": (VERSIONS, flow("rain JOIN rating ON version > 1 AND mm >= lo AND mm < hi")),
}


def stays_open(mesh):
    assert story(mesh)[0] == "raised"
    promised("cleared" not in story(mesh), story(mesh))


@pytest.mark.parametrize("spelling", SPELLINGS)
def test_a_river_above_its_rating_clears_nothing_however_the_join_is_spelt(spelling):
    rating, select = SPELLINGS[spelling]
    stays_open(rain(rain(watching(gauge({"rating": rating}), select), 9, 60), 25, 130))


FORMULAS = "CASE WHEN mm < 12 THEN 20 * mm END", "400 / (12 - mm)"


@pytest.mark.parametrize("value", FORMULAS)
def test_nor_does_one_above_a_rating_that_is_a_single_formula_in_the_text(value):
    stays_open(rain(rain(watching(gauge({}), flow("rain", f"max({value})")), 9, 60), 25, 130))


@pytest.mark.parametrize("value", FORMULAS)
def test_but_its_rule_can_say_what_the_formula_covers(value):
    mesh = watching(gauge({}), flow("rain", f"max({value})"), covers="mm < 12")
    stays_open(rain(rain(mesh, 9, 60), 25, 130))
    assert story(rain(mesh, 2, 130))[-1] == "cleared"


@pytest.mark.parametrize("spelling", ["interpolated", "lead", "using"])
def test_and_a_rating_that_must_cover_it_says_that_it_does_not(spelling):
    rating, select = SPELLINGS[spelling]
    mesh = rain(watching(gauge({"rating": rating}), select, covered_by=["rating"]), 25, 270)
    promised(alarms(mesh, "mesh.uncovered_reading"), "nobody is told")


TOP = "mm < (SELECT max(stage) FROM rating)"


def test_a_join_that_is_not_plain_clears_once_its_rule_says_what_it_covers():
    mesh = watching(gauge({"rating": POINTS}), SPELLINGS["interpolated"][1])
    assert "can never clear" in mesh.base.alarms.unwatched()["wet"]()
    [alarm] = alarms(rain(rain(mesh, 9, 60), 2, 130))
    assert alarm.unknown_because.startswith(
        "nothing says which readings rating covers. Give the rule `covers`"
    )
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(place=["node"], value="v", covers=TOP))
    assert not mesh.base.alarms.unwatched()["wet"]()
    assert alarms(rain(mesh, 25, 130))[0].unknown_because == "rating has nothing for a reading at node 1"
    assert story(rain(mesh, 2, 130)) == ["raised", "cleared"]


def test_and_then_only_a_reading_beyond_that_is_uncovered():
    mesh = watching(
        gauge({"rating": POINTS}), SPELLINGS["interpolated"][1], covered_by=["rating"], covers=TOP
    )
    assert not alarms(rain(mesh, 2, 270), "mesh.uncovered_reading")
    assert alarms(rain(mesh, 25, 270), "mesh.uncovered_reading")


@pytest.mark.parametrize("covers", ["level < 3", "mm <", "mm < (SELECT max(hi) FROM other)", "true); DROP ("])
def test_a_rule_is_refused_if_what_it_covers_is_no_condition_on_a_reading(covers):
    with pytest.raises(AlarmRefused, match="`covers` must be a condition on one reading"):
        watching(gauge({"rating": BANDS, "other": BANDS}), BANDED, covers=covers)


def test_setting_a_rule_over_bands_says_which_readings_clear_it():
    assert watching(gauge({"rating": BANDS}), BANDED).base.alarms.unwatched()["wet"]() == (
        "wet clears only on readings where (EXISTS (FROM rating AS rating WHERE rain.mm >= rating.lo AND "
        "rain.mm < rating.hi) OR rain.mm < (SELECT min(rating.lo) FROM rating AS rating)), "
        "unless its rule says what it `covers`"
    )


def test_nor_does_a_flash_flood_that_leaves_its_rating_within_one_window():
    mesh = watching(gauge({"rating": POINTS}), SPELLINGS["interpolated"][1], "TUMBLING (SIZE 1 MINUTES)")
    stays_open(rain(rain(rain(mesh, 1, 80), 9, 10), 25, 250))


def test_nor_one_whose_freeboard_comes_from_a_list_of_points():
    select = """SELECT node, min(300 - q) AS v FROM (SELECT node, round(mm)::INT AS stage FROM rain)
        JOIN rating USING (stage) GROUP BY node HAVING v < 150"""
    stays_open(rain(rain(watching(gauge({"rating": POINTS}), select, worst="lowest"), 9, 90), 25, 200))


def test_nor_one_whose_gauge_is_wiped_as_the_base_restarts():
    mesh = rain(rain(watching(gauge({"rating": POINTS}), SPELLINGS["interpolated"][1]), 9, 60), 25, 100)
    mesh.fault("wipe", 1, for_s=3)
    mesh.fault("crash", 0, for_s=10)
    stays_open(mesh.run_to(750))


def test_nor_does_one_in_a_hole_above_a_safe_band():
    mesh = watching(gauge({"rating": bands((0, 8, 50), (10, 12, 200))}), BANDED)
    stays_open(rain(rain(mesh, 11, 60), 9, 130))


def test_nor_a_new_rating_that_ends_below_the_river():
    mesh = rain(watching(gauge({"rating": BANDS}), BANDED), 9, 90)
    assert not mesh.base.catalog_api.load_table(330_000, "rating", bands((0, 5, 10), (5, 8, 50))).reason
    stays_open(mesh.run_to(600))


FORECAST = Lookup(("due_ms", "more"), tuple((60_000 * minute, 2) for minute in range(12)))
FORECASTS = {
    "union": """SELECT node, max(mm + 5 * more) AS v FROM rain JOIN forecast ON ts // 60000 = due_ms // 60000
        GROUP BY node HAVING v > 12 UNION ALL SELECT node, max(mm) FROM rain WHERE mm > 50 GROUP BY node""",
    "coalesce": """SELECT node, max(mm + coalesce(5 * more, 0)) AS v
        FROM rain LEFT JOIN forecast ON ts // 60000 = due_ms // 60000 GROUP BY node HAVING v > 12""",
    "ahead": """SELECT node, mm + sum(more) AS v
        FROM (SELECT node, max(mm) mm, max(ts) ts FROM rain GROUP BY 1)
        JOIN forecast ON due_ms > ts AND due_ms <= ts + 300000 GROUP BY node, mm HAVING v > 12""",
}


@pytest.mark.parametrize("spelling", FORECASTS)
def test_nor_a_forecast_that_runs_out_while_the_query_still_has_a_value(spelling):
    stays_open(rain(watching(gauge({"forecast": FORECAST}), FORECASTS[spelling]), 3, 600))


def test_a_forecast_that_is_summed_ahead_clears_as_far_as_its_rule_says():
    covers = "ts + 300000 <= (SELECT max(due_ms) FROM forecast)"
    mesh = rain(watching(gauge({"forecast": FORECAST}), FORECASTS["ahead"], covers=covers), 3, 300)
    assert story(mesh) == ["raised"]
    drier = Lookup(("due_ms", "more"), tuple((60_000 * minute, 0) for minute in range(30)))
    assert not mesh.base.catalog_api.load_table(540_000, "forecast", drier).reason
    assert story(mesh.run_to(800)) == ["raised", "cleared"]


def test_nor_a_storm_over_two_slow_tables_whose_samples_seldom_meet():
    mesh = Mesh(deployment_of("base", "rain soil", seconds=900))
    mesh.sampling_every(60_000, "rain").sampling_every(70_000, "soil")
    mesh.running(query("wet", select="DISTINCT r.node")).measure(**STORM)
    mesh.base.alarms.set_rule(240_000, "wet", Rule(place=["node"]))
    stays_open(mesh.run_to(900))


def test_nor_a_gauge_that_failed_to_zero_while_its_neighbour_still_matched():
    deployment = deployment_of("base", "rain rain", seconds=900)
    mesh = Mesh(replace(deployment, settings=gauge(step=20, seconds=900).deployment.settings))
    watching(mesh, "SELECT x, max(mm) AS v FROM rain WHERE mm > 5 GROUP BY x", place=["x"])
    for mm in 2, 4, 6, 8, 8:
        rain(mesh, mm, 30)
    mesh.measure(at=[1], rain=0)
    for at_s, mm in (520, 6), (550, 4):
        mesh.run_to(at_s).measure(at=[2], rain=mm)
    stays_open(mesh.run_to(800))


def test_a_river_that_fell_slowly_while_its_gauge_was_down_clears():
    mesh = watching(gauge(step=20))
    for mm in 2, 4, 6, 8:
        rain(mesh, mm, 30)
    mesh.fault("crash", 1, for_s=600)
    assert story(rain(mesh, 2, 1_200))[0] == "raised"
    promised(not alarms(mesh), alarms(mesh))


@pytest.mark.parametrize(
    "select, mm",
    [(PEAK, 0), (BANDED, 25)],
    ids=["failed", "above its rating"],
)
def test_a_slow_gauge_stays_unknown_between_its_samples(select, mm):
    mesh = watching(gauge({"rating": BANDS}, least=1).sampling_every(100_000, "rain"), select)
    rain(rain(mesh, 9, 300), mm, 400)
    reasons = [alarms(rain(mesh, mm, 30))[0].unknown_because for _ in range(12)]
    promised(all(reasons), reasons)


@pytest.mark.parametrize(
    "levels",
    [(3,), (3, 2)],
    ids=["one", "two"],
)
def test_a_low_level_that_has_recovered_clears(levels):
    select = "SELECT DISTINCT node FROM rain JOIN levels ON gauge = node WHERE mm > 0 AND mm < lim"
    table = Lookup(("gauge", "lim"), tuple((1, each) for each in levels))
    mesh = watching(gauge({"levels": table}), select, value=None, worst="lowest")
    assert story(rain(rain(mesh, 1, 90), 9, 200))[0] == "raised"
    promised(not alarms(mesh), alarms(mesh))


def test_so_does_the_head_across_a_screen_that_falls_as_both_levels_rise():
    select = """SELECT a.node, max(a.mm - b.mm) AS v FROM rain a JOIN screens ON up = a.node
        JOIN rain b ON b.node = down WHERE a.mm - b.mm > lim GROUP BY a.node"""
    lookups = {"screens": Lookup(("up", "down", "lim"), ((1, 2, 3),))}
    mesh = watching(Mesh(replace(deployment_of("base", "rain rain"), lookups=lookups)), select)
    for at_s, up, down in (240, 9, 2), (330, 10, 9):
        mesh.run_to(at_s).measure(at=[1], rain=up)
        mesh.measure(at=[2], rain=down)
    assert story(mesh.run_to(600))[0] == "raised"
    promised(not alarms(mesh), alarms(mesh))


@pytest.mark.parametrize("value", FORMULAS)
def test_a_river_that_falls_back_through_a_written_rating_clears(value):
    mesh = rain(rain(watching(gauge({}), flow("rain", f"max({value})")), 9, 60), 25, 130)
    assert (
        alarms(mesh)[0].unknown_because == "mm at node 1 is above the query's reach: a lower one would match"
    )
    assert story(rain(mesh, 2, 130)) == ["raised", "cleared"]


def test_a_gauge_above_its_own_filter_does_not_pass_for_dry_beside_its_probe():
    select = """SELECT DISTINCT r.node FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200)
        WHERE r.mm BETWEEN 5 AND 12 AND s.saturation > 90"""
    mesh = watching(Mesh(deployment_of("base", "rain soil")), select, value=None)
    mesh.measure(soil=97)
    stays_open(rain(rain(mesh, 9, 60), 25, 200))
    assert story(rain(mesh, 2, 150)) == ["raised", "cleared"]
