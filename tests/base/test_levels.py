"""A rule's thresholds and its query's filter never contradict each other, nor judge another's rows."""

import sys

import pytest

from meshjoin.alarms.model import Rule
from meshjoin.base.alarms.levels import why_unreachable
from meshjoin.deployment import Lookup
from meshjoin.store.store import StoreError
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import summary
from tests.support.ratings import answerer
from tests.support.watched import HALF_MINUTE, alarms, gauge, rain, story, watching

ALL = "SELECT node, max(mm) AS v FROM rain GROUP BY node"


def replaced(mesh, select, **rule):
    now_ms = mesh.simulation.now_ms
    assert mesh.base.catalog_api.replace(now_ms, summary("wet", select, HALF_MINUTE)).admitted
    mesh.base.alarms.set_rule(now_ms, "wet", Rule(**{"place": ["node"], "value": "v"} | rule))
    return mesh


def is_hidden(select, level, worst="highest"):
    rule = Rule(value="v", worst=worst, thresholds={"warning": level})
    return bool(why_unreachable(rule, answerer(select)))


@pytest.mark.parametrize(
    "select",
    [
        "SELECT node, max(mm) AS v FROM rain WHERE mm >= 5 GROUP BY node",
        "SELECT node, sum(mm) AS v FROM rain WHERE node > 0 AND (5 < MM) GROUP BY node",
        "SELECT node, sum(mm) AS v FROM rain GROUP BY node HAVING sum(mm) >= 5",
        "SELECT node, avg(mm) AS v FROM rain GROUP BY node HAVING v BETWEEN 5 AND 90",
        "SELECT node, 2 * mm AS v FROM rain WHERE v > 5.0",
        "SELECT node, round(sum(mm)) AS v FROM rain GROUP BY node HAVING sum(mm) >= 5.4",
        "SELECT node, round(avg(mm) / 10, 1) AS v FROM rain GROUP BY node HAVING avg(mm) >= 49.5",
        "SELECT node, 0.1 * (max(mm)) AS v FROM rain WHERE mm > 50 GROUP BY node",
        "WITH t AS (SELECT node, sum(mm) AS s FROM rain GROUP BY 1 HAVING s > 5) SELECT node, s AS v FROM t",
        "SELECT node, max(s) AS v FROM (SELECT node, mm AS s FROM rain WHERE mm > 5) GROUP BY node",
    ],
)
def test_a_filter_hides_the_levels_that_are_milder_than_it(select):
    assert [is_hidden(select, level) for level in (4.9, 5, 9)] == [True, False, False]


@pytest.mark.parametrize(
    "select",
    [
        "SELECT node, max(mm) AS v FROM rain WHERE mm >= 5 OR node = 1 GROUP BY node",
        "SELECT node, count(mm) AS v FROM rain WHERE mm >= 5 GROUP BY node",
        "SELECT node, max(mm) / 10 AS v FROM rain WHERE mm >= 5 GROUP BY node",
        "SELECT node, 10 / max(mm) AS v FROM rain WHERE mm >= 5 GROUP BY node",
        "SELECT node, max(mm) * -2 AS v FROM rain WHERE mm >= -5 GROUP BY node",
        "SELECT node, min(mm) AS v FROM rain GROUP BY node HAVING max(mm) >= 5",
        "SELECT node, max(mm) AS v FROM rain WHERE mm <= 5 GROUP BY node",
    ],
)
def test_but_not_one_that_is_on_something_else(select):
    assert not is_hidden(select, 1)


def test_where_low_is_bad_it_hides_the_higher_ones():
    select = "SELECT node, min(mm) AS v FROM rain WHERE mm <= -2 GROUP BY node"
    assert [is_hidden(select, level, "lowest") for level in (-3, -2, -1)] == [False, False, True]


def test_a_text_that_hides_its_rules_levels_is_refused():
    mesh = watching(gauge(), ALL, thresholds={"warning": 10}, clear_at=5)
    decision = mesh.base.catalog_api.replace(240_000, summary("wet", f"{ALL} HAVING v > 7", HALF_MINUTE))
    assert "needs rows for v as far as 5, and the query has none below 7" in decision.reason


def test_levels_that_are_lowered_with_their_text_clear_nothing_on_the_old_ones_word():
    mesh = rain(watching(gauge(), f"{ALL} HAVING v >= 5", thresholds={"warning": 10}, clear_at=5), 12, 100)
    rain(replaced(mesh, f"{ALL} HAVING v >= 2", thresholds={"warning": 3}, clear_at=2), 4, 400)
    assert story(mesh) == ["raised"] and story(rain(mesh, 0, 150)) == ["raised", "cleared"]


@pytest.mark.parametrize(
    ("select", "rule"),
    [
        (ALL.replace(" AS v", " AS v, sum(mm) AS total"), {"value": "total", "thresholds": {"warning": 30}}),
        (f"{ALL} HAVING v >= 10", {}),
    ],
    ids=["another value", "a threshold moved into the text"],
)
def test_a_replaced_text_keeps_its_own_thresholds_while_it_counts(select, rule):
    mesh = rain(watching(gauge(), ALL, thresholds={"warning": 10}), 0, 100)
    assert story(rain(replaced(mesh, select, **rule), 0, 45)) == []
    assert story(rain(mesh, 12, 60)) == ["raised"]


@pytest.mark.parametrize("factor", [100, 0.01])
def test_so_it_does_if_its_value_keeps_its_name_and_changes_its_unit(factor):
    other, levels = ALL.replace("max", f"{factor} * max"), {"warning": 10 * factor}
    mesh = rain(watching(gauge(), ALL, thresholds={"warning": 10}), mm := 12 if factor > 1 else 1, 100)
    assert story(rain(replaced(mesh, other, thresholds=levels), mm, 300)) == ["raised"] * (mm > 10)


def test_a_total_over_another_span_is_another_measure():
    total = "WITH t AS (SELECT node, sum(mm) AS s FROM rain GROUP BY node) SELECT node, s AS v FROM t"
    mesh = watching(
        gauge(), total, "HOPPING (SIZE 2 MINUTES, ADVANCE BY 30 SECONDS)", thresholds={"warning": 20}
    )
    assert story(rain(replaced(rain(mesh, 1, 240), total, thresholds={"warning": 5}), 1, 300)) == []


def test_an_infinite_value_is_the_worst_and_one_that_is_no_number_hides_no_other():
    select = "SELECT node, max(mm) / lim AS v FROM rain, guidance GROUP BY node, lim"
    mesh = gauge({"guidance": Lookup(("lim",), ((0,), (4,)))})
    rain(watching(mesh, select, thresholds={"warning": 1, "severe": 9}, covers="true"), 0, 100)
    assert story(mesh) == []
    [alarm] = alarms(rain(mesh, 12, 70))
    assert (alarm.severity, alarm.value) == ("severe", sys.float_info.max)


def test_a_rule_whose_commit_fails_leaves_nothing_in_memory(monkeypatch):
    mesh = watching(gauge(), ALL, thresholds={"warning": 10})
    keeper = mesh.base.alarms

    def failing(key, value, put=mesh.base.store.put_state):
        put(key, value)
        if key == "former alarm rules":
            raise OSError

    monkeypatch.setattr(mesh.base.store, "put_state", failing)
    with pytest.raises(StoreError):
        keeper.set_rule(240_000, "wet", Rule(value="v"))
    assert (keeper.rule("wet").place, keeper._former, keeper._origins) == (("node",), {}, {})


def test_the_wait_for_a_first_window_on_a_young_mesh_is_known():
    day = "HOPPING (SIZE 24 HOURS, ADVANCE BY 15 MINUTES)"
    assert watching(gauge()).base.alarms.blind_until_ms(240_000, "wet") is None
    assert (
        watching(gauge(seconds=100_000), window=day).base.alarms.blind_until_ms(240_000, "wet") == 87_300_000
    )


def test_a_replaced_text_that_lacks_the_new_value_does_not_hold_up_a_table():
    select = "SELECT node, max(mm) AS v{} FROM rain, guidance WHERE mm > lim GROUP BY node"
    mesh = gauge({"guidance": Lookup(("lim",), ((50,),))})
    watching(mesh, select.format(""), "TUMBLING (SIZE 10 MINUTES)").run_to(700)
    replaced(mesh, select.format(", sum(mm) AS total"), value="total").run_to(900)
    assert not mesh.base.catalog_api.load_table(900_000, "guidance", Lookup(("lim",), ((5,),))).reason


def test_windows_from_before_a_level_was_lowered_do_not_count_towards_an_all_clear():
    mesh = rain(rain(watching(gauge(), ALL, thresholds={"warning": 10}, clear_after=6), 12, 90), 4, 90)
    lowered = Rule(place=["node"], value="v", thresholds={"warning": 3}, clear_after=6)
    rain(mesh, 0, 25).base.alarms.set_rule(445_000, "wet", lowered)
    assert story(rain(mesh, 0, 145)) == ["raised"] and story(rain(mesh, 0, 60)) == ["raised", "cleared"]


@known_issue("young-mesh-blinds-a-long-rule")
def test_a_rule_over_reports_sees_a_storm_before_its_first_whole_window():
    select = "SELECT node, max(v) AS v FROM peaks GROUP BY node HAVING max(v) > 5"
    mesh = gauge(seconds=4_000).running(summary("peaks", ALL, "TUMBLING (SIZE 1 MINUTES)"))
    text = summary("wet", select, "HOPPING (SIZE 1 HOURS, ADVANCE BY 1 MINUTES)")
    assert mesh.base.catalog_api.submit(240_000, text, at_once=True).admitted
    mesh.base.alarms.set_rule(240_000, "wet", Rule(place=["node"], value="v"))
    assert mesh.base.alarms.blind_until_ms(240_000, "wet") == 3_840_000
    promised(story(rain(mesh, 12, 400)) == ["raised"], "it sees nothing for an hour")
