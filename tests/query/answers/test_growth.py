"""What can be said of a place while nodes are missing: which of them matter, and whether its row stays."""

from random import Random

import pytest

from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.model import QueryError
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.query.sandbox.process import QueryFailed
from tests.query.answers.test_influence import NEAR, as_text, without
from tests.query.pushdown import basin as awkward
from tests.query.pushdown.random_sql import RandomSql
from tests.query.sandbox.basin import BASIN

BY_CATCHMENT = "SELECT catchment, max(mm) AS peak FROM rain WHERE mm < 50 GROUP BY catchment"


def answerer_of(select):
    return Answerer(plan_query(f"CREATE QUERY q AS {select} WINDOW TUMBLING (SIZE 1 HOUR)", BASIN), BASIN)


@pytest.mark.parametrize(
    ("select", "stays"),
    [
        (BY_CATCHMENT, True),
        (f"{BY_CATCHMENT} HAVING peak > 8 AND (count(*) >= 3 OR 2 > min(mm))", True),
        (f"{BY_CATCHMENT} HAVING count(DISTINCT node) FILTER (WHERE mm > 8) > catchment", True),
        ("SELECT node FROM rain WHERE mm > 0 GROUP BY node HAVING sum(mm) > 20", True),
        (f"SELECT s.catchment, count(*) FROM rain r JOIN soil s ON {NEAR} GROUP BY 1", True),
        ("SELECT node FROM rain WHERE mm > -1 GROUP BY node HAVING sum(mm) > 20", False),
        (f"{BY_CATCHMENT} HAVING peak < 8", False),
        (f"{BY_CATCHMENT} HAVING NOT peak > 8", False),
        (f"{BY_CATCHMENT} HAVING avg(mm) > 8", False),
        (f"{BY_CATCHMENT} HAVING count(*) = 2", False),
        (f"{BY_CATCHMENT} HAVING peak > count(*)", False),
        (f"{BY_CATCHMENT} ORDER BY peak DESC, catchment LIMIT 1", False),
        ("SELECT catchment, avg(mm) AS mm FROM rain GROUP BY catchment HAVING mm > 8", False),
        ("SELECT count(*), catchment FROM rain GROUP BY catchment", False),
        (f"SELECT s.node, count(*) FROM rain r LEFT JOIN soil s ON {NEAR} GROUP BY 1", False),
        (f"SELECT node FROM soil s WHERE NOT EXISTS (FROM rain r WHERE {NEAR})", False),
    ],
)
def test_whether_more_readings_can_take_away_the_first_column_of_a_row(select, stays):
    assert answerer_of(select).keeps_groups([0]) == stays


def test_only_a_place_and_its_partners_matter_to_it():
    answerer = answerer_of(f"SELECT r.node AS gauge, s.node AS probe, mm FROM rain r JOIN soil s ON {NEAR}")
    assert answerer.reach([0, 2]) == ((0,), {(1,): {1, 2}, (3,): {3, 4}, (5,): {4, 5}}, set())
    assert answerer.reach([1]) == ((1,), {(2,): {1, 2}, (4,): {3, 4, 5}}, set())
    assert answerer_of(f"{BY_CATCHMENT} ORDER BY 2, 1 LIMIT 1").reach([0]).nodes == {(): {1, 3, 5}}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_in_random_queries_a_place_comes_or_goes_only_as_foretold(seed):
    random, deployment, telling = Random(seed), awkward.DEPLOYMENT, 0
    for _ in range(60):
        try:
            answerer = Answerer(awkward.plan(RandomSql(random).select()), deployment)
            at = random.randrange(len(answerer.schema))
            reach, readings = answerer.reach([at]), awkward.random_readings(random)
            missing = set(random.sample(list(deployment.index_of), random.choice([1, 1, 2])))
            answers = map(answerer.answer, (readings, without(readings, deployment, missing)))
            truth, seen = (
                dict(zip(as_text(t.select([at])), t[at].to_pylist(), strict=True)) for t in answers
            )
        except (QueryError, QueryFailed):
            continue
        assert not answerer.keeps_groups([at]) or seen.keys() <= truth.keys(), answerer.query.select
        for text in truth.keys() ^ seen.keys():
            sources = reach.nodes.get(((truth | seen)[text],) * len(reach.positions), set())
            assert missing & {*sources, *reach.everywhere}, (answerer.query.select, missing)
            telling += 1
    assert telling
