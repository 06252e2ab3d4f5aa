"""Which columns of an answer are given a place or a time."""

import pytest

from meshjoin.base.catalog.planning import plan_and_price
from tests.support.mesh import deployment_of

PAIRS = "FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 100)"
CASES = {  # the SELECT: its nodes, and its times
    f"SELECT r.node AS gauge, r.ts AS rain_ts, s.* {PAIRS}": ("gauge node", "rain_ts ts"),
    f"SELECT * {PAIRS}": ("node node_1", "ts ts_1"),
    f"SELECT * EXCLUDE (r.ts) {PAIRS}": ("node node_1", "ts"),
    f"SELECT node_1 AS probe, ts FROM (SELECT * {PAIRS})": ("probe", "ts"),
    "SELECT r.node, s.ts FROM (rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 100))": ("node", "ts"),
    "SELECT * REPLACE (ts // 1000 AS ts) FROM rain": ("node", ""),
    "SELECT * RENAME (ts AS taken) FROM rain": ("node", "taken"),
    "SELECT *, ts // 1000 AS ts_7 FROM rain JOIN nodes USING (node)": ("node", "ts"),
    "FROM rain NATURAL JOIN (SELECT node FROM nodes)": ("node", "ts"),
    "SELECT * FROM rain SEMI JOIN nodes USING (node)": ("node", "ts"),
    "SELECT node, COLUMNS('^[xy]$'), ts FROM rain": ("node", "ts"),
    "SELECT node, count(*) AS n, max(ts) AS last FROM rain GROUP BY node": ("node", ""),
    "WITH m AS (SELECT node, ts // 60000 AS ts FROM rain) SELECT node, ts FROM m": ("node", ""),
    "WITH m AS (SELECT node, max(ts) AS ts FROM rain GROUP BY node) SELECT * FROM m": ("node", "ts"),
    "WITH m(ts, node) AS (SELECT node, ts FROM rain) SELECT * FROM m": ("ts", "node"),
    "FROM (SELECT arg_max(node, mm) AS node, first(ts ORDER BY ts) AS ts FROM rain)": ("node", "ts"),
    "FROM (SELECT arg_max(node, mm) AS node, arg_max(mm, ts) AS ts FROM rain)": ("node", ""),
    "FROM (SELECT lag(ts) OVER w AS a, lag(ts, 1, 7) OVER w AS b FROM rain WINDOW w AS (ORDER BY ts))": (
        "",
        "a",
    ),
    "FROM (SELECT coalesce(a.node, b.node) AS node FROM rain a FULL JOIN soil b USING (ts))": ("node", ""),
    "SELECT node, sum(mm), max(mm) FROM rain GROUP BY 1 UNION ALL BY NAME SELECT node FROM soil": (
        "node",
        "",
    ),
    "WITH w(node, top) AS (VALUES (1, 2)) SELECT node, ts FROM w JOIN rain USING (node)": ("node", "ts"),
    "SELECT node FROM (SELECT count(*) AS node FROM rain)": ("", ""),
    "SELECT node, t FROM rain r, LATERAL (SELECT r.ts AS t)": ("node", "t"),
    "SELECT node, ts FROM rain UNION ALL SELECT node, ts // 1000 FROM soil": ("node", ""),
    "SELECT node, ts FROM rain UNION ALL SELECT NULL, ts FROM soil": ("node", "ts"),
    "SELECT node, ts FROM rain UNION ALL BY NAME SELECT ts, node AS probe FROM soil": ("node probe", "ts"),
    "SELECT node AS gauge, gauge AS again, ts AS t, t AS u FROM rain": ("gauge again", "t u"),
    "SELECT node AS x, x AS east, ts AS r, r AS whole FROM rain r": ("x", "r"),
    "SELECT node AS a, ts // 2 AS a, a AS b FROM rain": ("a", ""),
    "SELECT u FROM rain, LATERAL (SELECT 7 AS ts, ts AS u)": ("", ""),
    "SELECT node, ts, v FROM rain UNPIVOT (v FOR axis IN (x, y))": ("node", "ts"),
    "SELECT u.node, u.ts FROM rain UNPIVOT (ts FOR what IN (ts, x AS node)) u": ("node", ""),
    "FROM (SELECT x, node, ts FROM rain) UNPIVOT (v FOR what IN (node, x))": ("", "ts"),
    "FROM (SELECT node, x, y, ts FROM rain) UNPIVOT (v FOR what IN ('node', x))": ("", ""),
    "FROM (SELECT node, x, y, ts FROM rain) UNPIVOT ((v, w) FOR what IN (('node', x)))": ("", ""),
    "FROM (SELECT node, x, y, ts FROM rain) UNPIVOT ((v, w) FOR what IN ((node, x)))": ("", "ts"),
    "FROM (UNPIVOT (SELECT x, node, y, ts FROM rain) ON x, y + 1 INTO NAME axis VALUE v)": ("node", "ts"),
    "SELECT node FROM rain CROSS JOIN (SELECT 50 AS cap) t UNPIVOT (v FOR what IN (mm, cap))": ("node", ""),
}


@pytest.mark.parametrize("select", CASES)
def test_a_column_is_known_by_where_it_comes_from_and_not_by_its_name(select):
    sql = f"CREATE QUERY q AS {select} WINDOW TUMBLING (SIZE 1 MINUTE)"
    answerer, _ = plan_and_price(sql, deployment_of("base", "rain", "soil")).outcome
    assert tuple(" ".join(answerer.columns_showing(name)) for name in ("node", "ts")) == CASES[select]
