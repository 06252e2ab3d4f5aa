"""Only what is known to be monotone is a listing. The engine and the verifier each decide so alone."""

import pytest

from meshjoin.query.pushdown.driver import plan_query
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.verify.question import understand
from meshjoin.verify.truth import Truth
from tests.support.handmade import EVERY_PAIR, scenario_asking

SCENARIO = scenario_asking(EVERY_PAIR)

LISTINGS = [
    "FROM rain",
    "SELECT DISTINCT r.node, s.x FROM rain r JOIN soil s ON ST_Distance(r.pos, s.pos) < 9 ORDER BY 2",
    "SELECT DISTINCT node FROM rain NATURAL JOIN nodes CROSS JOIN range(2) ORDER BY node",
    "SELECT * EXCLUDE (pos) REPLACE (mm * 2 AS mm) RENAME (x AS east) FROM rain ORDER BY ALL",
    "SELECT COLUMNS('x|y') + 1, * LIKE 'm%', #1, pos.x FROM rain",
    "SELECT unnest([x, y]), generate_subscripts([1], 1), list_sum([mm, 1]) FROM rain",
    "SELECT list_transform([x], lambda v: v + mm), [v FOR v IN [x]], {'a': x}.a, kind[1:2] FROM rain",
    "SELECT if(mm > 1, 1, 0), nullif(x, 1), ifnull(x, 1), kind.upper(), try(x // 0), -mm FROM rain",
    "SELECT extract(hour FROM epoch_ms(ts)), date(epoch_ms(ts)), trim(kind), position('a' IN kind) FROM rain",
    "SELECT mm FROM rain WHERE kind COLLATE NOCASE = 'RAIN' AND kind LIKE 'r%' ESCAPE '!' AND kind ~ '.*'",
    "SELECT mm, v FROM rain, unnest([x, y]) u(v), (VALUES (1), (2)) t(k) WHERE k IN (1, x)",
    "SELECT mm FROM rain WHERE node = ANY([1, 2]) OR mm > ALL([x, y])",
]
SUMMARIES = [
    "SELECT x = ANY([max(mm)]) FROM rain GROUP BY x",
    "SELECT 1 = ANY([max(mm)]) FROM rain",
    "SELECT mm FROM rain WHERE x = ANY([(SELECT max(x) FROM soil)])",
    "SELECT mm FROM rain WHERE x = ANY(SELECT 1)",
    "SELECT mm FROM rain WINDOW unused AS ()",
    "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY mm) FROM rain",
    "SELECT percentile_disc([0.5]) WITHIN GROUP (ORDER BY mm DESC) FROM rain",
    "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY mm) FROM rain WHERE ts > INTERVAL 1 MINUTE",
    "SELECT mode() WITHIN GROUP (ORDER BY mm) FROM rain",
    "SELECT unnest(quantile_cont(mm, [0.1, 0.9])) FROM rain",
    "SELECT r.node, s.node FROM rain r JOIN soil s NEAREST 1 BY DISTANCE ST_Distance(r.pos, s.pos)",
    "SELECT r.node, s.node FROM rain r ASOF JOIN soil s ON r.ts >= s.ts",
    "SELECT node FROM rain r ANTI JOIN soil s ON r.x = s.x",
    "SELECT mm.median() FROM rain",
    'SELECT "geometric_mean"(mm) FROM rain',
    "SELECT 1 FROM rain ORDER BY count(*)",
    "SELECT 1 FROM rain GROUP BY ()",
    "SELECT node FROM rain GROUP BY ALL",
    "SELECT * REPLACE (max(mm) OVER () AS mm) FROM rain",
    "SELECT node FROM rain QUALIFY rank() OVER (ORDER BY mm) = 1",
    "SELECT v FROM rain UNPIVOT (v FOR axis IN (x, y))",
    "SELECT mm, v FROM rain, unnest((SELECT [max(x)] FROM soil)) u(v)",
    "SELECT mm FROM rain, (VALUES ((SELECT count(*) FROM soil))) t(k)",
    "(SELECT mm FROM rain)",
    "SELECT mm FROM (rain r JOIN soil s ON r.x = s.x)",
]


def statement(select: str) -> str:
    return f"CREATE QUERY q AS {select} WINDOW TUMBLING (SIZE 30 SECONDS)"


@pytest.fixture(scope="module")
def truth():
    return Truth(SCENARIO, None)


@pytest.mark.parametrize("select", LISTINGS + SUMMARIES)
def test_the_engine_takes_for_a_summary_all_that_is_not_known_to_be_monotone(select):
    assert plan_query(statement(select), SCENARIO.deployment).is_summary == (select in SUMMARIES)


@pytest.mark.parametrize("select", LISTINGS + SUMMARIES)
def test_so_does_the_verifier(truth, select):
    question = understand(ScheduledQuery("q", statement(select)), SCENARIO.deployment.settings)
    assert truth.meaning_of(question).is_summary == (select in SUMMARIES)
