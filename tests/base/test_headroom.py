"""A place that has risen past its flood is not quiet, whatever the query's spelling. Any other is."""

from types import SimpleNamespace

import pytest

from meshjoin.alarms.model import Rule
from meshjoin.base.alarms.headroom import overtopped
from meshjoin.base.alarms.places import Watch
from tests.support.catchments import readings
from tests.support.known_issues import known_issue, promised
from tests.support.ratings import OFF_THE_TOP, VALLEY, answerer


def held(select, *rows, **rule):
    """The places that have no row, and are not quiet."""
    text, rows = answerer(select), readings(*rows)
    names = text.schema.names
    rule = Rule(**{"place": ["node"] * ("node" in names), "value": "v" if "v" in names else None} | rule)
    watch = Watch(rule, (), {}, SimpleNamespace(answerer=text, deployment=VALLEY, joins=text.joins))
    places = {(node,) for node in rows.indexes.tolist()} if rule.place else {()}
    places -= watch.matches(text.answer(rows))[0].keys()
    sources = {place: watch.sources.at(place).intersection(rows.indexes.tolist()) for place in places}
    return sorted(place for place, _ in overtopped(watch, 60_000, sources, rows))


def flow(formula, test="v > 100"):
    return f"SELECT node, max({formula}) AS v FROM river GROUP BY node HAVING {test}"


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
    "SELECT node FROM river WHERE [0, 10, 20, 30, 40][level::INT] > 25",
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


def test_a_dry_river_is_quiet_though_its_freeboard_is_worst_when_lowest():
    select = "SELECT node, CASE WHEN level < 5 THEN 5 - level END AS v FROM river WHERE v < 2"
    assert not held(select, (6, 0, 20), worst="lowest")


@pytest.mark.parametrize("level", range(9_030, 9_900, 97))
def test_a_narrow_flood_is_found_far_below_a_river_that_is_measured_from_the_sea(level):
    assert held(flow("CASE WHEN level - 87 < 3.2 THEN 40 * (level - 87) END"), (6, 0, level))


def test_a_top_may_lie_below_zero():
    assert held("SELECT node FROM river WHERE -level BETWEEN 0.2 AND 1", (6, 0, -10))


@known_issue("unfound-top-clears")
@pytest.mark.parametrize(
    "select, rows",
    [
        ("SELECT node FROM river WHERE level BETWEEN -1 AND -0.2", [(6, 0, 50)]),
        ("SELECT node FROM river WHERE level - 7 BETWEEN 3.01 AND 3.02", [(6, 0, 4_000)]),
        ("SELECT 1 FROM rain, river WHERE mm IN (8, 9) AND level IN (3, 4)", [(1, 0, 250), (6, 0, 800)]),
    ],
    ids=["below zero", "narrow", "two at once"],
)  # fmt: skip
def test_but_no_top_is_missed(select, rows):
    promised(held(select, *rows), "it is taken for quiet")


def test_a_top_may_be_a_number_of_the_stations():
    assert held("SELECT node FROM river WHERE level BETWEEN 2 AND bank_m", (6, 0, 300))


def test_thresholds_are_held_by_a_value_that_has_turned_over():
    select = "SELECT node, max(200 / (5 - level)) AS v FROM river GROUP BY node"
    assert [bool(held(select, (6, 0, level), thresholds={"warning": 100})) for level in (800, 200)] == [1, 0]


def test_one_gauge_above_its_top_holds_a_place_whose_other_has_fallen():
    assert held("SELECT 1 FROM rain WHERE 20 * mm > 100 AND mm < 12", (3, 0, 250), (5, 0, 10)) == [()]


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
        ("SELECT node FROM rain WHERE mm > 0 AND mm < 3", {}),
        ("SELECT node, mm AS v FROM rain WHERE mm BETWEEN 1 AND 3", {"worst": "lowest"}),
        ("SELECT node, 3 - mm AS v FROM rain WHERE mm BETWEEN 1 AND 3", {}),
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
