"""A row that is not provisional is a row of the truth, and as few rows as can be are provisional."""

from collections import Counter
from itertools import product
from random import Random

import numpy as np
import pytest

from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.model import QueryError
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.query.sandbox.process import QueryFailed
from tests.query.pushdown import basin as awkward
from tests.query.pushdown.random_sql import RandomSql
from tests.support import ties
from tests.support.catchments import BASIN, STORM

NEAR = "ST_DWithin(r.pos, s.pos, 200)"
PEAKS = "SELECT node, catchment, max(mm) AS peak FROM rain GROUP BY ALL"


def without(readings, deployment, nodes):
    return awkward.chosen(readings, ~np.isin(readings.indexes, [deployment.index_of[node] for node in nodes]))


@pytest.mark.parametrize(
    ("select", "dead", "firm", "in_doubt"),
    [
        ("SELECT catchment, sum(mm) FROM rain GROUP BY catchment", 5, [1], [2]),
        ("SELECT catchment * 10 AS c, sum(mm) FROM rain GROUP BY c HAVING count(*) > 0", 5, [10], [20]),
        ("SELECT node, max(mm) FROM rain GROUP BY node", 5, [1, 3], []),
        ("SELECT count(*) FROM rain WHERE catchment = 1", 5, [2], []),
        ("SELECT count(*) FROM rain", 5, [], [3]),
        ("SELECT count(*) FROM rain", 4, [4], []),
        ("SELECT catchment, count(*) FROM rain GROUP BY ROLLUP (catchment)", 5, [], [1, 2, None]),
        ("SELECT node, max(mm) FROM rain GROUP BY node ORDER BY 2, 1 LIMIT 2", 5, [], [1, 3]),
        (f"SELECT s.node, sum(r.mm) FROM rain r JOIN soil s ON {NEAR} GROUP BY s.node", 5, [2], [4]),
        (f"SELECT r.node, count(s.ts) FROM rain r LEFT JOIN soil s ON {NEAR} GROUP BY 1", 2, [3, 5], [1]),
        (f"SELECT node FROM soil s WHERE NOT EXISTS (FROM rain r WHERE {NEAR} AND mm > 20)", 5, [2], [4]),
        ("SELECT node FROM nodes WHERE x = 100 AND node NOT IN (SELECT node FROM rain)", 1, [2], [1]),
        ("SELECT node FROM nodes WHERE x = 100 AND catchment + 5 NOT IN (SELECT catchment FROM rain)",
         5, [1, 2], []),
        ("SELECT node FROM nodes WHERE x = 100 AND x NOT IN (SELECT nullif(catchment, 2) FROM rain"
         " WHERE node <> 3)", 5, [], [1, 2]),
        ("SELECT node FROM soil WHERE saturation > (SELECT max(mm) FROM rain)", 5, [], [2, 4]),
        (f"SELECT catchment, avg(peak) FROM ({PEAKS}) GROUP BY catchment", 5, [1], [2]),
        (f"WITH peaks AS ({PEAKS}) SELECT * FROM peaks", 5, [1, 3], []),
        (f"WITH p AS ({PEAKS}) SELECT node FROM p WHERE peak = (SELECT max(peak) FROM p)", 3, [], [1]),
        ("SELECT DISTINCT catchment, max(mm) OVER (PARTITION BY catchment) FROM rain", 5, [1], [2]),
        ("SELECT DISTINCT node, max(mm) OVER () FROM rain", 5, [], [1, 3]),
        ("SELECT DISTINCT ON (catchment) node FROM rain ORDER BY catchment, mm, node", 5, [], [1, 3]),
        ("SELECT district, sum(mm) FROM rain JOIN districts ON ST_Within(pos, geometry) GROUP BY 1",
         5, ["West", "East"], []),
    ],
)  # fmt: skip
def test_a_dead_node_puts_in_doubt_only_the_rows_that_it_could_change(select, dead, firm, in_doubt):
    answerer = Answerer(plan_query(f"CREATE QUERY q AS {select} WINDOW TUMBLING (SIZE 1 HOUR)", BASIN), BASIN)
    answer = answerer.answer(without(STORM, BASIN, [dead]))
    found = Counter(zip(answer[0].to_pylist(), answerer.provisional(answer, [dead]), strict=True))
    assert found == Counter([*((key, False) for key in firm), *((key, True) for key in in_doubt)])


def as_text(table):
    rounded = [[f"{v:.8g}" if isinstance(v, float) else v for v in c.to_pylist()] for c in table.columns]
    return [repr(row) for row in zip(*rounded, strict=True)]


@pytest.mark.parametrize("seed", range(3))
def test_no_firm_row_of_a_random_summary_is_changed_by_what_the_excluded_nodes_measured(seed):
    random, deployment, telling = Random(seed), awkward.DEPLOYMENT, 0
    for _ in range(60):
        try:
            answerer = Answerer(awkward.plan(RandomSql(random).select()), deployment)
            for _ in range(4 * answerer.query.is_summary):
                readings = awkward.random_readings(random)
                excluded = random.sample(list(deployment.index_of), random.choice([1, 1, 2]))
                truth, answer = map(answerer.answer, (readings, without(readings, deployment, excluded)))
                flags = answerer.provisional(answer, excluded)
                firm = Counter(row for row, flag in zip(as_text(answer), flags, strict=True) if not flag)
                assert firm <= Counter(as_text(truth)), (answerer.query.select, excluded)
                telling += bool(firm) and Counter(as_text(answer)) != Counter(as_text(truth))
        except (QueryError, QueryFailed):
            continue
    assert telling


def in_doubt_without(select: str, dead: int) -> list[bool]:
    answerer = Answerer(plan_query(f"CREATE QUERY q AS {select} WINDOW TUMBLING (SIZE 1 HOUR)", BASIN), BASIN)
    return answerer.provisional(answerer.answer(without(STORM, BASIN, [dead])), [dead])


SAME_CATCHMENT = "FROM rain r JOIN soil s USING (catchment)"
THROUGH_A_SUBQUERY = "FROM rain r JOIN (SELECT * FROM soil) s USING (catchment)"


@pytest.mark.parametrize(
    "select",
    [
        f"SELECT r.node, sum(s.saturation / 10) > 5 {SAME_CATCHMENT} GROUP BY r.node",
        "SELECT catchment, sum(part) FROM (SELECT catchment, mm * 1e-1 AS part FROM rain) GROUP BY 1",
        "SELECT node, mm / 10 AS cm, sum(cm) OVER (PARTITION BY node) FROM rain",
        "SELECT DISTINCT ON (node) node, * EXCLUDE (node) REPLACE (0 AS ts) FROM rain ORDER BY node, ts",
        "SELECT node, mm / 10 AS cm, sum(cm.abs()) OVER (PARTITION BY node) FROM rain",
    ],
)
def test_where_the_order_of_rows_may_matter_every_row_is_provisional(select):
    assert set(in_doubt_without(select, dead=5)) == {True}


@pytest.mark.parametrize(
    "select",
    [
        "SELECT node, arg_max(mm, ts) - arg_min(mm, ts) FROM rain GROUP BY node",
        "SELECT node, avg(mm) AS mm FROM rain GROUP BY node",
        f"SELECT r.node, arg_max(r.mm, r.ts) {SAME_CATCHMENT} GROUP BY r.node",
        "SELECT node, mm.sum(), r.mm.arg_max(ts), main.sum(mm) FROM rain r GROUP BY node",
        "SELECT node, last(mm ORDER BY ts) FROM rain GROUP BY node",
        "SELECT DISTINCT ON (node) node, mm FROM rain ORDER BY node, ts DESC",
        "SELECT node, mm - lag(mm) OVER (PARTITION BY node ORDER BY ts) FROM rain",
        f"SELECT r.node, median(mm), avg(abs(mm - 0.5 * saturation)) {SAME_CATCHMENT} GROUP BY r.node",
    ],
)
def test_where_it_cannot_the_other_gauges_rows_stay_firm(select):
    assert set(in_doubt_without(select, dead=5)) == {False}


@pytest.mark.parametrize(
    "select",
    [
        f"SELECT r.node, arg_max(s.node, s.saturation) {SAME_CATCHMENT} GROUP BY r.node",
        f"SELECT r.node, min_by(s.node, r.ts) {SAME_CATCHMENT} GROUP BY r.node",
        f"SELECT DISTINCT ON (r.node) r.node, s.node {THROUGH_A_SUBQUERY} ORDER BY r.node, r.ts",
        f"SELECT r.node, first(s.node ORDER BY r.ts) {THROUGH_A_SUBQUERY} GROUP BY r.node",
        f"SELECT r.node, s.node, row_number() OVER (PARTITION BY r.node ORDER BY r.ts) {THROUGH_A_SUBQUERY}",
        "SELECT DISTINCT ON (node) node, unnest([mm, 1]) FROM rain ORDER BY node, ts",
        "SELECT catchment, node.arg_max(mm) FROM rain GROUP BY catchment",
        "SELECT catchment, arg_max(node, mm) FROM rain GROUP BY catchment",
        "SELECT catchment, arg_max(mm, ts) FROM rain GROUP BY catchment, name",
    ],
)
def test_a_tie_is_broken_alike_whatever_the_other_gauges_measure(select):
    answerer, told = ties.answerer_of(select), 0
    for seed, dead in product(range(4), (1, 4, 5)):
        readings = ties.tied_window(Random(seed))
        truth, answer = map(answerer.answer, (readings, without(readings, ties.BASIN, [dead])))
        flags = answerer.provisional(answer, [dead])
        firm = Counter(row for row, flag in zip(as_text(answer), flags, strict=True) if not flag)
        assert firm <= Counter(as_text(truth))
        told += bool(firm)
    assert told


@pytest.mark.parametrize(
    "select",
    [
        "SELECT * SIMILAR TO 'y|kind', catchment, sum(mm) FROM rain GROUP BY ALL",
        "SELECT r.* ILIKE '%K%', catchment, sum(mm) FROM rain r GROUP BY ALL",
        "SELECT unlist({'a': 7, 'b': 8}), catchment, sum(mm) FROM rain GROUP BY catchment",
        "SELECT ({'a': 7, 'b': 8}).unnest(), catchment, sum(mm) FROM rain GROUP BY catchment",
        "SELECT catchment, sum(mm) FROM (SELECT catchment::TEXT, * FROM rain) GROUP BY catchment",
        "SELECT (CASE node WHEN 5 THEN '1 day' ELSE '24 hours' END)::INTERVAL, sum(mm) FROM rain GROUP BY 1",
    ],
)
def test_a_total_that_lacks_a_gauge_is_provisional_wherever_its_key_stands(select):
    assert any(in_doubt_without(select, dead=5))
