"""A place that has risen past its flood is not quiet, whatever the query's spelling. Any other is."""

from types import SimpleNamespace

import pytest

from meshjoin.alarms.model import Rule
from meshjoin.base.alarms.headroom import overtopped
from meshjoin.base.alarms.places import Watch
from meshjoin.query.answers.derived import Input, answerer_of, plan_derived
from tests.support.catchments import readings
from tests.support.ratings import LIMITED, OFF_THE_TOP, RATED, VALLEY, answerer


def watch_of(text, **rule):
    names = text.schema.names
    rule = Rule(**{"place": ["node"] * ("node" in names), "value": "v" if "v" in names else None} | rule)
    entry = SimpleNamespace(answerer=text, deployment=VALLEY, joins=text.joins, record=text.query)
    return Watch(rule, (), {}, entry)


def reasons(select, *rows, **rule):
    """Of the places that have no row, and are not quiet."""
    watch, rows = watch_of(text := answerer(select), **rule), readings(*rows)
    watch.covers = []  # as if nothing were known of its tables
    places = {(node,) for node in rows.indexes.tolist()} if watch.rule.place else {()}
    places -= watch.matches(text.answer(rows))[0].keys()
    sources = {place: watch.sources.at(place).intersection(rows.indexes.tolist()) for place in places}
    return dict(overtopped(watch, 60_000, sources, rows))


def held(select, *rows, **rule):
    return sorted(reasons(select, *rows, **rule))


def flow(formula, test="v > 100"):
    return f"SELECT node, max({formula}) AS v FROM river GROUP BY node HAVING {test}"


TIPS = [(1, n, 2) for n in range(60)]
WRITTEN = [
    flow("CASE WHEN level < 5 THEN 30 * level END"),
    flow("CASE WHEN level < 5 THEN 30 * level ELSE 0 END"),
    flow("if(level <= 5, 8 * level * level, NULL)"),
    flow("30 * level * (level < 5)::INT"),
    flow("200 / (5 - level)"),
    flow("level * (8 - level) * 7"),
    flow("30 * (level % 5)"),
    flow("CASE WHEN 100 * level < 500 THEN 60 * sqrt(level - 0.5) END"),
    flow("CASE WHEN level < 5 THEN 30 * pow(level - 0.5, 1.5) END"),
    flow("CASE WHEN level < 4.01 THEN 25.01 * level END"),
    flow("CASE WHEN level < 5 THEN 30 * level END", "v > 100 OR v < 10"),
    flow("CASE WHEN level < 5 THEN 30 * level END", "v > 100 OR max(level) > 50"),
    "SELECT node FROM river WHERE CASE WHEN level < 3 THEN 'low' WHEN level < 5 THEN 'high' END = 'high'",
    "SELECT node FROM river WHERE level BETWEEN 3 AND 5",
    "SELECT node FROM river WHERE level::INT IN (4, 5)",
    "SELECT node, 5 - level AS room FROM river WHERE sign(room) = 1 AND room < 2",
    "SELECT node FROM river GROUP BY node HAVING sum(30 * level) FILTER (level < 5) > 100",
    "SELECT node FROM river WHERE CASE WHEN level < 2 THEN 10 WHEN level < 5 THEN 9 * level END > 25",
    "SELECT node FROM river WHERE CASE round(level) WHEN 1 THEN 10 WHEN 4 THEN 40 END > 25",
    "SELECT node FROM river WHERE [0, 10, 20, 30, 40][level::INT] > 25 AND level > 0",
    "SELECT node FROM river WHERE MAP {1: 10, 4: 40}[level::INT] > 25",
]


@pytest.mark.parametrize("select", WRITTEN)
def test_a_river_above_a_rating_in_the_text_is_held_and_one_below_its_flood_is_not(select):
    assert len(answerer(select).answer(readings((6, 0, 400))))
    assert [held(select, (6, 0, level)) for level in (800, 3_000, 150)] == [[(6,)], [(6,)], []]


@pytest.mark.parametrize("select", OFF_THE_TOP)
def test_so_is_one_above_a_table_however_that_is_joined(select):
    """Unless the lowest river matches too, which is a drought's query."""
    assert held(select, (6, 0, 800)) or len(answerer(select).answer(readings((6, 0, 1))))


def test_a_value_that_falls_as_the_river_rises_is_no_drought():
    select = "SELECT node, CASE WHEN level < 5 THEN 5 - level END AS v FROM river WHERE v < 2"
    assert held(select, (6, 0, 800), worst="lowest")


@pytest.mark.parametrize(
    "formula", ["CASE WHEN level > 1 THEN 30 * level END", "[30, 60, 90, 120][level::INT]"]
)
def test_a_drought_that_has_fallen_below_its_rating_is_held_and_one_that_has_ended_is_not(formula):
    select = flow(formula, "v < 80")
    assert [bool(held(select, (6, 0, level), worst="lowest")) for level in (20, 400, 900)] == [1, 0, 0]


def test_so_is_one_below_a_band_whose_ceiling_it_is_under():
    assert held("SELECT node, level AS v FROM river WHERE level BETWEEN 1 AND 3", (6, 0, 20), worst="lowest")


def test_a_dry_river_is_quiet_though_its_freeboard_is_worst_when_lowest():
    select = "SELECT node, CASE WHEN level < 5 THEN 5 - level END AS v FROM river WHERE v < 2"
    assert not held(select, (6, 0, 20), worst="lowest")


@pytest.mark.parametrize("level", range(9_030, 9_900, 97))
def test_a_narrow_flood_is_found_far_below_a_river_that_is_measured_from_the_sea(level):
    assert held(flow("CASE WHEN level - 87 < 3.2 THEN 40 * (level - 87) END"), (6, 0, level))


def test_a_top_may_lie_below_zero():
    assert held("SELECT node FROM river WHERE -level BETWEEN 0.2 AND 1", (6, 0, -10))


@pytest.mark.parametrize(
    "select, rows",
    [
        ("SELECT node FROM river WHERE level BETWEEN -1 AND -0.2", [(6, 0, 50)]),
        ("SELECT node FROM river WHERE level - 7 BETWEEN 3.01 AND 3.02", [(6, 0, 4_000)]),
        ("SELECT 1 FROM rain, river WHERE mm IN (8, 9) AND level IN (3, 4)", [(1, 0, 250), (6, 0, 800)]),
        ("SELECT node FROM river WHERE level BETWEEN -1 AND 0.2", [(6, 0, 50)]),
        ("SELECT node FROM river WHERE round(level + 31, 1) = 1", [(6, 0, 50)]),
        ("SELECT node FROM river WHERE level BETWEEN -1 AND -0.2 OR level > 50", [(6, 0, 50)]),
        ("SELECT node FROM river WHERE level - 7 BETWEEN 3.01 AND 3.02 OR level > 50", [(6, 0, 4_000)]),
        ("SELECT node FROM river WHERE sqrt(level - 87) BETWEEN 1 AND 1.01", [(6, 0, 9_500)]),
        ("SELECT node FROM rain GROUP BY 1 HAVING sum(mm) BETWEEN 7 AND 9", TIPS),
        ("SELECT node FROM rain GROUP BY 1 HAVING avg(mm) BETWEEN .12 AND .15", TIPS),
        ("SELECT node FROM rain WHERE mm > 5 GROUP BY 1 HAVING count(*) = 2", [(1, n, 90) for n in range(6)]),
    ],
    ids=[
        "below zero", "narrow", "two at once", "across zero", "narrow and below zero", "below zero, or high",
        "narrow, or high", "narrow, above a datum", "a total", "a mean", "a count",
    ],
)  # fmt: skip
def test_no_top_is_missed(select, rows):
    assert held(select, *rows)


def test_where_the_levels_are_too_many_to_try_the_place_is_unknown(monkeypatch):
    monkeypatch.setattr("meshjoin.base.alarms.headroom.MOST_READINGS", 100)
    assert (
        "too many levels" in reasons(flow("CASE WHEN level - 90 < 5 THEN 1.1 * level END"), (6, 0, 9_000))[6,]
    )


def test_a_query_that_may_have_two_tops_says_so_and_clears_where_its_filters_are_dry():
    select = "SELECT 1 FROM rain, river WHERE mm IN (8, 9) AND level IN (3, 4)"
    assert "may have a top in both mm and level" in watch_of(answerer(select)).caveats()
    assert not held(select, (1, 0, 70), (6, 0, 800))


def test_bounds_against_faults_hold_a_place_only_when_a_reading_is_beyond_them():
    select = """SELECT 1 FROM rain, soil WHERE mm BETWEEN 0 AND 200 AND saturation >= 0 AND saturation < 101
        HAVING avg(mm) > 5 AND avg(saturation) > 90"""
    assert not watch_of(answerer(select)).caveats()
    cases = (2_000, 800), (10, 1_009), (2_001, 950), (90, 1_010)
    assert [bool(held(select, (1, 0, mm), (2, 0, wet))) for mm, wet in cases] == [0, 0, 1, 1]


def test_a_written_rating_clears_in_a_long_window_though_its_partner_is_dry():
    select = """SELECT 1 FROM (SELECT max(CASE WHEN level < 5 THEN 30 * level END) AS q FROM river),
        (SELECT sum(mm) AS total FROM rain) WHERE q + total > 200"""
    assert not held(select, *((node, n, value) for n in range(600) for node, value in ((1, 0), (6, 150))))


@pytest.mark.parametrize("test", ["level::INT IN (-2, -1, 4, 5)", "[0, 10, 20, 30, 40][level::INT] > 25"])
def test_a_flood_below_zero_is_held_though_the_query_also_matches_above_the_reading(test):
    """A subscript of -1 is the last, so these two match at the same levels."""
    assert held(f"SELECT node FROM river WHERE {test}", (6, 0, 150))


@pytest.mark.parametrize("test", ["mm > 0 AND mm < 50", "mm >= 0 AND mm < 50", "mm BETWEEN 0.1 AND 50"])
@pytest.mark.parametrize("value", ["mm", "1", "NULL::INT"])
def test_matches_that_reach_zero_do_not_make_a_drought(test, value):
    assert held(f"SELECT node, {value} AS v FROM rain WHERE {test}", (3, 0, 600))


def test_a_band_with_no_value_is_told_how_to_say_that_low_is_bad():
    assert "`worst = lowest`" in watch_of(answerer("SELECT node FROM rain WHERE mm > 0 AND mm < 3")).caveats()


def test_a_top_may_be_a_number_of_the_stations():
    assert held("SELECT node FROM river WHERE level BETWEEN 2 AND bank_m", (6, 0, 300))


def test_thresholds_are_held_by_a_value_that_has_turned_over():
    select = "SELECT node, max(200 / (5 - level)) AS v FROM river GROUP BY node"
    assert [bool(held(select, (6, 0, level), thresholds={"warning": 100})) for level in (800, 200)] == [1, 0]


def test_one_gauge_above_its_top_holds_a_place_whose_other_has_fallen():
    assert held("SELECT 1 FROM rain WHERE 20 * mm > 100 AND mm < 12", (3, 0, 250), (5, 0, 10)) == [()]


def test_a_rise_that_lies_wholly_above_a_ceiling_is_held_and_a_level_stretch_there_is_not():
    select = "SELECT node FROM rain WHERE mm < 25 GROUP BY 1 HAVING arg_max(mm, ts) - arg_min(mm, ts) > 1.5"
    assert [bool(held(select, (3, 0, 300), (3, 10_000, mm))) for mm in (340, 301)] == [True, False]


def test_a_rating_of_a_difference_has_a_top_too():
    select = (
        "SELECT a.node FROM rain a, rain b WHERE a.node = 3 AND b.node = 5 AND a.mm - b.mm BETWEEN 5 AND 9"
    )
    assert held(select, (3, 0, 250), (5, 0, 20)) == [(3,)]


def test_a_formula_that_fails_at_one_place_hides_no_other():
    select = "SELECT node FROM rain WHERE ln(mm - if(node = 1, 19, 0)) > 1.5 AND mm < if(node = 1, 99, 12)"
    assert held(select, (1, 0, 200), (3, 0, 250)) == [(3,)]


@pytest.mark.parametrize(
    "select, rule",
    [
        ("SELECT node FROM rain WHERE mm < 3", {}),
        ("SELECT node FROM rain WHERE mm > 0 AND mm < 3", {"worst": "lowest"}),
        ("SELECT node, mm AS v FROM rain WHERE mm BETWEEN 1 AND 3", {"worst": "lowest"}),
        ("SELECT node, 3 - mm AS v FROM rain WHERE mm BETWEEN 1 AND 3", {}),
        ("SELECT node FROM rain GROUP BY node HAVING max(mm) = min(mm) AND min(mm) > 0 AND node = 3", {}),
        ("SELECT a.node FROM rain a JOIN rain b USING (mm) WHERE a.node < b.node AND mm > 0", {}),
        ("SELECT node FROM rain WHERE mm < 2 OR mm > 20", {}),
        ("SELECT node FROM rain GROUP BY node HAVING max(mm) - min(mm) > 2", {}),
        ("SELECT a.node FROM rain a, rain b WHERE a.mm + 3 < b.mm", {}),
        ("SELECT a.node FROM rain a, rain b WHERE a.mm > 5 AND b.mm < 2", {}),
        ("SELECT node FROM rain WHERE mm > 5 ORDER BY mm DESC, node LIMIT 1", {}),
        ("SELECT node FROM rain WHERE mm > 5 QUALIFY rank() OVER (ORDER BY mm DESC) = 1", {}),
        ("SELECT node FROM rain QUALIFY mm > 2 * avg(mm) OVER ()", {}),
    ],
)
def test_higher_readings_are_quiet_where_low_is_bad_or_the_level_is_not_what_matches(select, rule):
    assert not held(select, (3, 0, 80), (3, 10_000, 81), (5, 0, 90), (5, 10_000, 90), **rule)


LAGGED = "FROM (SELECT *, level - lag(level) OVER (PARTITION BY node ORDER BY ts) AS rise FROM river)"
PAIRS = "rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 250)"


@pytest.mark.parametrize(
    "select",
    [
        flow("12.5 * pow(level - 0.4, 1.6)"),
        "SELECT node FROM rain WHERE mm > 0 GROUP BY 1 HAVING sum(mm) > 20 AND avg(mm) > 1 AND count(*) > 3",
        "SELECT node FROM rain GROUP BY ALL HAVING count(*) FILTER (mm > 5) > 0.5 * count(*)",
        "SELECT node FROM rain GROUP BY 1 HAVING sum(CASE WHEN mm > 5 THEN 1 ELSE 0 END) >= 3",
        "SELECT node FROM river GROUP BY 1 HAVING round(max(level) - min(level), 1) > 0.3",
        "SELECT node FROM river WHERE level IS NOT NULL AND bank_m - level < 0.5",
        "SELECT node FROM river WHERE level > 2 ORDER BY level DESC LIMIT 3",
        "FROM river QUALIFY row_number() OVER (PARTITION BY node ORDER BY ts DESC) = 1 AND level > 2",
        f"SELECT node {LAGGED} WHERE level > 2 AND rise > 0.1",
        "SELECT node FROM river GROUP BY 1 HAVING max(level) = min(level)",
        "SELECT node FROM rain QUALIFY mm > 2 * avg(mm) OVER ()",
        "SELECT a.node FROM rain a, rain b WHERE abs(a.mm - b.mm) >= 3",
        "SELECT a.node FROM rain a, rain b WHERE a.mm + 3 < b.mm",
        f"SELECT r.node FROM {PAIRS} GROUP BY 1 HAVING avg(mm) * avg(saturation) > 700",
        f"SELECT r.node FROM {PAIRS} WHERE mm > if(saturation > 80, 9, 13)",
        f"SELECT 1 FROM {PAIRS} WHERE mm > 9 AND saturation < 80 AND hour(to_timestamp(r.ts // 1000)) > 6",
        "SELECT 1 FROM rain r SEMI JOIN soil s ON s.saturation > 90 GROUP BY r.node HAVING sum(mm) > 20",
        "SELECT node FROM rain, LATERAL (SELECT avg(saturation) AS wet FROM soil) l WHERE mm * wet > 900",
        "SELECT node FROM river GROUP BY 1 HAVING last(level ORDER BY ts) - first(level ORDER BY ts) > 0.3",
        f"SELECT node FROM {LIMITED} WHERE mm > lim",
        f"SELECT node FROM {RATED} WHERE level BETWEEN lo AND hi AND q > 25",
    ],
)
def test_an_ordinary_rule_is_proved_to_have_no_top_and_needs_no_search(select):
    assert not watch_of(answerer(select)).searched


@pytest.mark.parametrize(
    "select",
    [
        flow("(level - 3) * (5 - level)", "v > 0"),
        flow("(level - 3) * (level - 5)", "v < 0"),
        flow("TRY_CAST(30 * level AS TINYINT)"),
        flow("level", "v > 3 AND max(level) FILTER (level > 5) IS NULL"),
        flow("level", "max(level) FILTER (level > 3) < 5"),
        flow("level", "v > 3 AND greatest(0, min(level) FILTER (level > 5)) < 1"),
        flow("level", "min(level) > 3 AND min(level) - 2 * v > -5"),
        "SELECT node FROM river WHERE pow(5 - level, 1.5) < 1",
        "SELECT node FROM river WHERE level < round(level)",
        "SELECT node FROM river WHERE level > 3 EXCEPT SELECT node FROM river WHERE level > 5",
        "SELECT node FROM river WHERE level > 3 ORDER BY level LIMIT 1",
        f"SELECT node {LAGGED} WHERE level > 2 AND rise < 0.1",
        f"SELECT node {LAGGED} WHERE rise > 0.1 AND -rise > -0.5",
        f"SELECT node FROM {RATED} WHERE level BETWEEN lo AND hi AND q > 25 AND level < 4.5",
    ],
)
def test_a_hidden_top_is_not_proved_away(select):
    assert watch_of(answerer(select)).searched


@pytest.mark.parametrize("test, tops", [("total > 20 AND wet > 90", 0), ("total BETWEEN 20 AND 40", 1)])
def test_the_proof_goes_through_the_inputs_of_a_query_over_reports(test, tops):
    totals, wetness = (
        Input(name, answerer(select).query.sql.replace(" q ", f" {name} ", 1))
        for name, select in [
            ("totals", "SELECT node, catchment, sum(mm) AS total FROM rain GROUP BY ALL"),
            ("wetness", "SELECT catchment, avg(saturation) AS wet FROM soil GROUP BY ALL"),
        ]
    )
    sql = f"""CREATE QUERY r AS
        WITH t AS (SELECT node, catchment, sum(total) AS total FROM totals GROUP BY ALL)
        SELECT node FROM t JOIN wetness USING (catchment), this_window w WHERE {test} AND w.window_end > 0
        WINDOW TUMBLING (SIZE 5 MINUTES)"""
    assert len(watch_of(answerer_of(plan_derived(sql, [totals, wetness], VALLEY), VALLEY)).searched) == tops
