"""A place's rows follow from the readings of its own sources, and those are as few as its text shows."""

from collections import Counter
from dataclasses import replace
from decimal import Decimal
from random import Random

import numpy as np
import pytest

from meshjoin.deployment import Lookup
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.sources import sources_of
from meshjoin.query.answers.tracing import Role
from meshjoin.query.model import QueryError
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.query.sandbox.process import QueryFailed
from tests.query.pushdown import basin as awkward
from tests.query.pushdown.random_sql import RandomSql
from tests.support.catchments import BASIN

NEAR = "ST_DWithin(r.pos, s.pos, 200)"
TOTALS = """WITH r AS (SELECT node, catchment, sum(mm) AS total FROM rain GROUP BY ALL),
    s AS (SELECT catchment, avg(saturation) AS wet FROM soil GROUP BY catchment)"""
BANDS = (("Weir", 1, 2, 10), ("Weir", 2, 3, 20), ("Weir", 4, 5, 30), ("Ford", 0, 9, 1))
VALLEY = replace(
    BASIN,
    lookups={
        **BASIN.lookups,
        "limits": Lookup(("node", "lim"), ((1, 8), (3, None))),
        "rating": Lookup(("name", "lo", "hi", "q"), BANDS),
        "forecast": Lookup(("catchment", "hour", "more"), ((1, 0, 0), (1, 1, 30), (2, 0, Decimal(5)))),
    },
)


def answerer(select):
    return Answerer(plan_query(f"CREATE QUERY q AS {select} WINDOW TUMBLING (SIZE 1 MINUTE)", VALLEY), VALLEY)


def sources(select, role=Role.MATTERS):
    """By the first column."""
    found = sources_of(text := answerer(select), text.schema.names[:1], role)
    return {key[0] if key else "any": sorted(nodes) for key, nodes in found.nodes.items()}


@pytest.mark.parametrize(
    "select, expected",
    [
        ("SELECT catchment, sum(mm) FROM rain GROUP BY 1", {1: [1], 2: [3, 5]}),
        ("SELECT node, arg_max(ts, mm) FROM rain WHERE node < 5 GROUP BY 1", {1: [1], 3: [3]}),
        (f"{TOTALS} SELECT node FROM r JOIN s USING (catchment) WHERE total > wet",
         {1: [1, 2], 3: [3, 4], 5: [4, 5]}),
        (f"{TOTALS} SELECT catchment FROM r FULL JOIN s USING (catchment)", {1: [1, 2], 2: [3, 4, 5]}),
        (f"SELECT s.node FROM rain r LEFT JOIN soil s ON {NEAR} WHERE mm > 5",
         {2: [1, 2], 4: [3, 4, 5], None: [1, 2, 3, 4, 5]}),
        (f"SELECT node FROM soil s WHERE NOT EXISTS (FROM rain r WHERE {NEAR})", {2: [1, 2], 4: [3, 4, 5]}),
        ("SELECT node FROM soil WHERE catchment IN (SELECT catchment FROM rain WHERE mm > 5)",
         {2: [1, 2], 4: [3, 4, 5]}),
        ("SELECT node FROM soil WHERE saturation > (SELECT max(mm) FROM rain)",
         {2: [1, 2, 3, 5], 4: [1, 3, 4, 5]}),
        ("SELECT node FROM rain WHERE mm > 5 UNION SELECT node FROM river", {1: [1], 3: [3], 5: [5], 6: [6]}),
        ("SELECT DISTINCT catchment, max(mm) OVER (PARTITION BY catchment) FROM rain", {1: [1], 2: [3, 5]}),
        ("SELECT node, max(mm) FROM rain GROUP BY 1 ORDER BY 2, 1 LIMIT 2", {"any": [1, 3, 5]}),
        ("SELECT catchment, count(*) FROM rain GROUP BY ROLLUP (catchment)", {"any": [1, 3, 5]}),
        ("SELECT district FROM rain JOIN districts ON ST_Within(pos, geometry) GROUP BY 1",
         {"West": [1], "East": [3]}),
    ],
)  # fmt: skip
def test_only_these_sources_could_matter_to_each_place(select, expected):
    assert sources(select) == expected


OWN = "FROM limits l WHERE l.node = r.node"


@pytest.mark.parametrize(
    "select",
    [
        "SELECT node FROM rain JOIN limits USING (node) WHERE mm > lim",
        "SELECT node FROM rain LEFT JOIN limits USING (node) WHERE mm > 2 * lim",
        "SELECT node FROM rain LEFT JOIN limits USING (node) GROUP BY node HAVING sum(mm) > max(lim)",
        """SELECT node FROM (SELECT node, sum(mm) AS t FROM rain GROUP BY 1) JOIN limits USING (node)
            WHERE t > lim""",
        "SELECT node FROM rain LEFT JOIN limits USING (node) WHERE mm > CASE WHEN mm > 3 THEN lim END",
        f"SELECT node FROM rain r WHERE mm > (SELECT min(lim) {OWN})",
        f"SELECT node FROM rain r WHERE EXISTS (SELECT 1 {OWN} AND mm > lim)",
        f"""SELECT node, max(mm) FROM rain r WHERE mm > (SELECT lim {OWN} ORDER BY lim LIMIT 1) GROUP BY
            1 ORDER BY 2, 1 LIMIT 1""",
    ],
)  # fmt: skip
def test_a_gauge_with_no_threshold_is_read_but_watches_nothing(select):
    assert sources(select, Role.WATCHES) == {1: [1]}
    assert sources(select, Role.IS_READ) == {1: [1], 3: [3], 5: [5]}


@pytest.mark.parametrize(
    "select",
    [
        "SELECT ({'a': 7, 'b': 8}).unnest(), catchment, sum(mm) FROM rain GROUP BY catchment",
        "SELECT (CASE node WHEN 5 THEN '1 day' ELSE '24 hours' END)::INTERVAL, sum(mm) FROM rain GROUP BY 1",
    ],
)
def test_a_column_whose_place_or_spelling_is_in_doubt_tells_no_sources_apart(select):
    assert sources(select) == {"any": [1, 3, 5]}


@pytest.mark.parametrize("seed", range(3))
def test_the_rows_of_a_random_query_at_a_place_follow_from_its_own_sources(seed):
    random, deployment, telling = Random(seed), awkward.DEPLOYMENT, 0
    for _ in range(80):
        try:
            text = Answerer(awkward.plan(RandomSql(random).select()), deployment)
            traced, by_key = sources_of(text, text.schema.names, Role.MATTERS)

            def rows_at(key, taken, text=text, traced=traced):
                rows = ([*row.values()] for row in text.answer(taken).to_pylist())
                own = (row for row in rows if tuple(row[at] for at in traced) == key)
                return Counter(repr([f"{v:.8g}" if isinstance(v, float) else v for v in row]) for row in own)

            taken = awkward.random_readings(random)
            rows = ([*row.values()] for row in text.answer(taken).to_pylist())
            for key in [*dict.fromkeys([*(tuple(row[at] for at in traced) for row in rows), *by_key])][:4]:
                own = np.isin(taken.indexes, [deployment.index_of[node] for node in by_key.get(key, ())])
                assert rows_at(key, awkward.chosen(taken, own)) == rows_at(key, taken), (
                    text.query.select,
                    key,
                )
                telling += bool(traced and rows_at(key, taken))
        except (QueryError, QueryFailed, TypeError):  # a key that is a list or a point is no place
            continue
    assert telling > 20
