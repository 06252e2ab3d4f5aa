"""SQL leaves open which of several equal rows `arg_max` takes. The verifier must not blame the choice."""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from meshjoin.verify.choices import combined
from meshjoin.verify.verdict import verify
from meshjoin.verify.violation import Promise
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import columns_of, line_of, summary


def test_a_tie_within_one_table_is_no_violation():
    select = "SELECT arg_max(node, saturation) AS wettest FROM soil WHERE node = 2 OR ts % 30000 >= 10000"
    line_of("base", "soil", "soil", seconds=60).running(summary("q", select)).keeps_every_promise()


def test_nor_is_one_under_a_join():
    select = """SELECT r.node, arg_max(s.node, s.saturation) AS wettest
        FROM rain r JOIN soil s ON r.x + 180 = s.x WHERE r.y = 0 GROUP BY 1"""
    mesh = columns_of("base", "rain rain rain", "soil soil soil soil", seconds=60)
    verdict = mesh.running(summary("q", select)).verdict()
    promised(not verdict.violations, verdict.violations)


@pytest.mark.parametrize("call", ["arg_max(s.node, s.saturation)", "MIN_BY(s.node, -s.saturation)"])
def test_under_a_join_any_of_the_tied_is_true_and_nothing_else_is(call):
    select = f"""SELECT r.node, {call} AS wettest, count(DISTINCT s.node) AS probes
        FROM rain r JOIN soil s ON r.x + 180 = s.x GROUP BY 1"""
    mesh = columns_of("base", "rain", "soil soil soil", seconds=60).running(summary("q", select), until_s=1)
    mesh.measure(soil=50.0)
    mesh.measure(at=[2, 4], soil=90.0)
    mesh.keeps_every_promise()
    motes, rows = mesh.simulation.world.motes, pq.read_table(path := mesh.folder / "rows" / "q.parquet")
    measured = replace(mesh.scenario, readings={node: motes[node].sensor.trace for node in (1, 2, 3, 4)})

    def is_true(wettest, probes=3):
        changed = rows.set_column(2, "wettest", [[wettest] * len(rows)])
        pq.write_table(changed.set_column(3, "probes", [[probes] * len(rows)]), path)
        return Promise.EXACT not in verify(measured, mesh.folder).broken()

    assert [node for node in (1, 2, 3, 4, None) if is_true(node)] == [2, 4]
    assert not is_true(2, probes=2) and not is_true(4, probes=2)


def test_nor_is_a_tie_that_the_query_goes_on_to_use():
    select = """SELECT r.node, arg_max(s.node, s.saturation) + 100 AS wettest
        FROM rain r JOIN soil s ON r.x + 180 = s.x WHERE r.y = 0 GROUP BY 1"""
    mesh = columns_of("base", "rain rain rain", "soil soil soil soil", seconds=60)
    verdict = mesh.running(summary("q", select)).verdict()
    promised(not verdict.violations, verdict.violations)


WETTEST = """SELECT r.node, arg_max(s.node, s.saturation) AS wettest
    FROM rain r JOIN soil s ON r.x + 180 = s.x GROUP BY 1"""


def judge_of(select):
    """Says whether it is true that gauges 1 and 2 have these values. Probes 3 and 5 tie, and 4 is drier."""
    mesh = columns_of("base", "rain rain", "soil soil soil", seconds=30).running(
        summary("q", select), until_s=1
    )
    mesh.measure(soil=50.0)
    mesh.measure(at=[3, 5], soil=90.0)
    mesh.keeps_every_promise()
    motes, rows = mesh.simulation.world.motes, pq.read_table(path := mesh.folder / "rows" / "q.parquet")
    measured = replace(mesh.scenario, readings={node: motes[node].sensor.trace for node in range(1, 6)})

    def is_true(*values):
        column = pa.array(values, rows["wettest"].type)
        pq.write_table(rows.sort_by("node").set_column(2, "wettest", column), path)
        return verify(measured, mesh.folder).ok

    return is_true


def test_in_an_expression_each_row_may_make_its_own_choice_and_only_among_the_tied():
    is_true = judge_of(WETTEST.replace(" AS wettest", " + 100 * r.node AS wettest"))
    assert is_true(103, 205) and is_true(105, 203)
    assert not is_true(104, 203) and not is_true(203, 205) and not is_true(3, 5)


@pytest.mark.parametrize(
    "select",
    [
        f"WITH w AS ({WETTEST}) SELECT node, wettest FROM w",
        f"{WETTEST} HAVING arg_max(s.node, s.saturation) > 0",
        f"{WETTEST} ORDER BY 1 LIMIT 2",
    ],
    ids=["an outer query", "HAVING", "LIMIT"],
)
def test_a_choice_that_goes_further_is_followed_too(select):
    is_true = judge_of(select)
    assert is_true(3, 3) and is_true(5, 5)
    assert not is_true(4, 4) and not is_true(3, 4)


def test_a_filter_leaves_the_choice_among_the_tied_that_pass_it():
    is_true = judge_of(WETTEST.replace(" AS", " FILTER (WHERE r.node = 1 OR s.node > 3) AS"))
    assert is_true(3, 5) and is_true(5, 5)
    assert not is_true(3, 3) and not is_true(4, 5)


def test_but_within_one_table_there_is_no_choice_though_the_query_joins_elsewhere():
    inner = "SELECT arg_max(node, saturation) AS wettest FROM soil"
    is_true = judge_of(f"SELECT DISTINCT node, wettest FROM rain, ({inner})")
    assert is_true(3, 3) and not is_true(5, 5)


def test_groups_may_choose_differently_though_the_choice_goes_further():
    promised(judge_of(f"{WETTEST} ORDER BY 1 LIMIT 2")(3, 5), "a true answer is called false")


@pytest.mark.parametrize(
    "select",
    [
        """SELECT DISTINCT r.node, arg_max(s.node, s.saturation) OVER (PARTITION BY r.node) AS wettest
            FROM rain r JOIN soil s ON r.x + 180 = s.x""",
        """WITH s AS (SELECT DISTINCT g.node AS gauge, p.node, p.saturation FROM rain g, soil p)
            SELECT DISTINCT r.node, s.node AS wettest
            FROM rain r ASOF JOIN s ON s.gauge = r.node AND r.mm + 95 >= s.saturation""",
    ],
    ids=["OVER", "ASOF"],
)
def test_so_may_the_partitions_of_a_window_function_or_of_an_asof_join(select):
    is_true = judge_of(select)
    assert is_true(3, 5) and is_true(5, 3) and is_true(5, 5)
    assert not is_true(3, 4)


def test_and_though_their_choices_are_added_up():
    is_true = judge_of(f"SELECT node, sum(wettest) OVER () AS wettest FROM ({WETTEST})")
    assert is_true(6, 6) and not is_true(7, 7)
    assert is_true(8, 8)


def test_or_multiplied():
    is_true = judge_of(f"SELECT node, product(wettest) OVER () AS wettest FROM ({WETTEST})")
    assert is_true(15, 15) and not is_true(12, 12) and not is_true(9, 15)


def test_a_mean_of_more_choices_than_could_all_be_tried_is_found():
    values = {group: [7 * group, 7 * group + 2, 9 * group + 4] for group in range(40)}

    def answer(choices):
        ranks = {each.remainder: each.rank for each in choices[1:]}
        return [(sum(own[ranks.get(group, 1) - 1] for group, own in values.items()) / 40,)]

    total, ties = sum(own[group % 3] for group, own in values.items()), dict.fromkeys(values, 3)
    for stated, is_true in ([(total / 40,)], True), ([((total + 1) / 40,)], False):
        assert (stated in combined(answer, ties, stated)) == is_true


def test_distinct_leaves_the_same_choice():
    is_true = judge_of(WETTEST.replace("arg_max(", "arg_max(DISTINCT "))
    assert is_true(3, 5) and is_true(5, 3) and not is_true(3, 4)


def test_a_ranking_may_have_the_tied_in_any_order():
    is_true = judge_of(WETTEST.replace("s.saturation)", "s.saturation, 7)"))  # each has nine rows
    assert is_true([3] * 7, [5, 3, 5, 3, 3, 5, 5])
    assert not is_true([3] * 7, [3] * 6 + [4]) and not is_true([3] * 7, [3] * 6)


def test_but_no_row_twice_and_none_out_of_its_place():
    tables = "(SELECT DISTINCT node FROM rain) r, (SELECT DISTINCT node, saturation FROM soil) s"
    is_true = judge_of(f"SELECT r.node, min_by(s.node, -saturation, 3) AS wettest FROM {tables} GROUP BY 1")
    assert is_true([3, 5, 4], [5, 3, 4])
    assert not is_true([3, 5, 4], [3, 3, 4]) and not is_true([3, 5, 4], [3, 4, 5])


def test_an_asof_join_need_not_name_the_tables_of_its_columns():
    is_true = judge_of("""WITH s AS (SELECT DISTINCT g.node AS gauge, p.node, saturation FROM rain g, soil p)
        SELECT DISTINCT r.node, s.node AS wettest
        FROM rain r ASOF JOIN s ON gauge = r.node AND mm + 95 >= saturation""")
    assert is_true(3, 5) and is_true(5, 3) and not is_true(3, 4)


def test_a_ranking_with_ties_may_be_used_further():
    is_true = judge_of(WETTEST.replace("s.saturation)", "s.saturation, 2)[2]"))
    assert not is_true(4, 4)
    promised(is_true(3, 3) and is_true(5, 5), "a true answer is called false")


RANKED = """SELECT r.node, {} AS wettest
    FROM (SELECT DISTINCT node FROM rain) r, (SELECT DISTINCT node, saturation FROM soil) s GROUP BY 1"""


@pytest.mark.parametrize("outer", ["{}", "FROM ({})"])
def test_but_still_with_no_row_twice_and_none_out_of_its_place(outer):
    joined = RANKED.format("array_to_string(max_by(s.node, saturation, 3), '')")
    is_true = judge_of(outer.format(joined))
    assert is_true("354", "534") and is_true("534", "534")
    assert not is_true("354", "334") and not is_true("345", "354")


@pytest.mark.parametrize("call", ["s.node.arg_max(s.saturation)", "(s.node + 0).min_by(-s.saturation)"])
def test_a_call_may_follow_its_value(call):
    is_true = judge_of(WETTEST.replace("arg_max(s.node, s.saturation)", call))
    assert is_true(3, 5) and is_true(5, 3) and not is_true(3, 4)


@known_issue("verify-blames-a-tie")
def test_a_query_may_use_several_places_of_a_ranking_in_which_many_rows_tie():
    is_true = judge_of(
        WETTEST.replace("arg_max(s.node, s.saturation)", "max_by(s.node, saturation, 4)::TEXT")
    )
    assert not is_true("[3, 3, 3, 4]", "[3, 3, 3, 3]")
    promised(is_true("[3, 5, 3, 5]", "[3, 3, 3, 3]"), "a true answer is called false")


def test_a_row_that_was_not_provisional_may_not_be_traded_for_another_of_the_tied():
    select = """SELECT r.node, arg_max(s.node, s.saturation) AS wettest
        FROM rain r JOIN soil s ON r.x + 180 = s.x GROUP BY 1"""
    mesh = columns_of("base", "rain rain", "soil soil soil", seconds=180)
    mesh.running(summary("q", select), until_s=1).measure(soil=90.0)
    mesh.run_to(mesh.deployment.settings.warmup_ms // 1000).fault("sleep", 2, for_s=100)
    mesh.keeps_every_promise()
    motes, rows = mesh.simulation.world.motes, pq.read_table(path := mesh.folder / "rows" / "q.parquet")
    measured = replace(mesh.scenario, readings={node: motes[node].sensor.trace for node in range(1, 6)})
    is_early = np.isin(rows["report"], [report.report for report in mesh.reports() if report.missing])
    assert is_early.any()

    def is_true(early):
        changed = rows.set_column(2, "wettest", [np.where(is_early, early, 3)])
        pq.write_table(changed.set_column(3, rows.column_names[3], [[False] * len(rows)]), path)
        return Promise.EXACT not in verify(measured, mesh.folder).broken()

    assert is_true(early=3) and not is_true(early=4)
