"""Ties that a set operation, or a column's number, would hide from admission."""

import pytest

from tests.support.ties import BOTH, JOIN, TOTALS, answers, tie_in

WET = "SELECT node, ts, mm FROM rain WHERE mm > 8"
PAIRED = f"SELECT r.node, r.ts, s.node AS probe {JOIN}"
STARRED = "SELECT * FROM rain JOIN thresholds USING (catchment) WHERE"
PEAKS = "SELECT node, max(mm) FROM rain GROUP BY node"
UNPIVOTED = """FROM (SELECT node, max(mm) AS a, min(mm) AS b FROM rain GROUP BY node)
    UNPIVOT (v FOR k IN (a, b))"""
LABELLED = """SELECT {} AS k, node, median(mm) FROM rain GROUP BY node
    UNION ALL SELECT {}, node, max(mm) FROM rain GROUP BY node ORDER BY k, node LIMIT 3"""
BY_STRATEGY = [
    f"{PAIRED} EXCEPT SELECT 1, 2, 3 ORDER BY node, ts LIMIT 3",
    f"{PAIRED} UNION ALL BY NAME SELECT 9 AS node ORDER BY node, ts LIMIT 3",
    f"SELECT r.node, r.ts, #11 {JOIN} ORDER BY r.node, r.ts LIMIT 3",
    f"SELECT r.node, r.ts, max(s.node) {JOIN} GROUP BY r.node, r.ts, #11 ORDER BY r.node, r.ts LIMIT 3",
]


@pytest.mark.parametrize(
    "select",
    [
        *BY_STRATEGY,
        f"{UNPIVOTED} ORDER BY node LIMIT 3",
        f"FROM ({UNPIVOTED}) ORDER BY node LIMIT 3",
        f"FROM (VALUES (1, 2, 3), (1, 2, 4)) v(a, b, c) UNION ALL {WET} ORDER BY 1, 2 LIMIT 2",
        "SELECT r.node, max(t.warning_mm) FROM thresholds t LEFT JOIN rain r USING (catchment) GROUP BY 1 "
        "UNION ALL SELECT NULL, 0 ORDER BY 1 LIMIT 2",
        f"{PAIRED} ORDER BY COLUMNS('mm') LIMIT 2",
        f"{PAIRED} UNION {WET} ORDER BY COLUMNS('node') LIMIT 2",
        "FROM (SELECT node, ts // 10000, max(mm) FROM rain GROUP BY ALL) ORDER BY 3, 1 LIMIT 3",
        f"FROM ({PEAKS} UNION ALL SELECT node, min(mm) FROM rain GROUP BY 1) ORDER BY 1 LIMIT 3",
        f"FROM ({PEAKS} UNION BY NAME SELECT node, min(mm) FROM rain GROUP BY 1) ORDER BY 1, 2 LIMIT 3",
        *(LABELLED.format(*labels) for labels in (("1", "1.0"), ("-1", "-1.0"), ("'a'::TEXT", "'a'"))),
        f"{WET} UNION SELECT node, ts, -mm FROM rain ORDER BY node, ts LIMIT 3",
        f"FROM ({WET} UNION ALL SELECT node, ts + 1000, mm FROM rain) ORDER BY node, ts LIMIT 3",
        f"FROM ({TOTALS} UNION ALL SELECT node, max(mm) FROM rain GROUP BY 1) ORDER BY node LIMIT 3",
        f"FROM ({TOTALS} UNION ALL FROM (SELECT node, saturation FROM soil)) ORDER BY node LIMIT 3",
        f"SELECT node, last(v ORDER BY ts) FROM ({BOTH} UNION SELECT 1, 1000, 0) GROUP BY node",
        f"{WET} UNION SELECT a.node, a.ts, b.mm FROM rain a JOIN rain b "
        "ON a.node = b.node AND b.ts = a.ts - 1000 ORDER BY node, ts LIMIT 3",
        f"{WET} UNION BY NAME SELECT node, ts, mm AS other FROM rain ORDER BY node, ts LIMIT 3",
        f"FROM ({WET} EXCEPT SELECT 1, 2, 3) ORDER BY node LIMIT 3",
        f"FROM ({WET} INTERSECT {WET} AND mm < 20) ORDER BY node LIMIT 3",
        f"FROM ({WET} UNION {WET} ORDER BY node, ts) ORDER BY node LIMIT 3",
        "SELECT node, max(mm) FROM (SELECT mm, node FROM rain) GROUP BY #1, node ORDER BY node LIMIT 3",
        "SELECT max(mm) > 0, #1 FROM rain GROUP BY #1 ORDER BY #1 LIMIT 1",
        "SELECT * FROM rain ORDER BY 1 LIMIT 3",
        "SELECT catchment AS mm, max(ts) FROM rain GROUP BY mm, catchment ORDER BY 1 LIMIT 1",
        "SELECT node, ts, row_number() OVER (ORDER BY 1, 2) FROM rain",
        "SELECT node, ts AS x, row_number() OVER (ORDER BY node, x) FROM rain",
        "SELECT node, ts, unnest([1, 2]) FROM rain ORDER BY node, ts LIMIT 3",
        "SELECT node, ts, mm FROM rain GROUP BY node, ts, ROLLUP (mm) ORDER BY node, ts LIMIT 3",
    ],
)
def test_a_tie_is_refused(select):
    assert "depends on the order of rows" in str(tie_in(select))


@pytest.mark.parametrize(
    "select",
    [
        f"{PAIRED} EXCEPT SELECT 1, 2, 3 ORDER BY node, ts, probe LIMIT 3",
        f"{PAIRED} UNION ALL BY NAME SELECT 9 AS node ORDER BY 1, 2, 3 LIMIT 3",
        f"{WET} UNION SELECT node, ts, -mm FROM rain ORDER BY node, ts, mm LIMIT 3",
        f"{PAIRED} ORDER BY ALL LIMIT 2",
        f"{UNPIVOTED} ORDER BY node, k LIMIT 3",
        f"FROM ({UNPIVOTED}) ORDER BY node, k LIMIT 3",
        f"SELECT node, v {UNPIVOTED} ORDER BY v, node LIMIT 3",
        f"SELECT node, sum(v) {UNPIVOTED} GROUP BY node ORDER BY node LIMIT 3",
        f"FROM (VALUES (1, 2, 3), (1, 2, 4)) v(a, b, c) UNION ALL {WET} ORDER BY 1, 2, 3 LIMIT 2",
        "SELECT node, ts, warning_mm FROM rain LEFT JOIN thresholds USING (catchment) "
        "UNION ALL SELECT node, ts, saturation FROM soil ORDER BY node, ts LIMIT 2",
        f"{PAIRED} UNION {WET} ORDER BY ALL LIMIT 2",
        f"SELECT * FROM ({PEAKS}) ORDER BY 2 DESC, 1 LIMIT 5",
        f"FROM ({PEAKS} UNION ALL SELECT node, max(saturation) FROM soil GROUP BY 1) ORDER BY 2, 1 LIMIT 5",
        f"WITH a AS ({PEAKS}), b AS (SELECT node, avg(saturation) FROM soil GROUP BY node) "
        "FROM a UNION ALL FROM b ORDER BY 2 DESC, node LIMIT 3",
        *(
            LABELLED.format(*labels)
            for labels in (("0.5", "0.9"), ("true", "false"), ("-1", "1"), ("'a'::TEXT", "'b'"))
        ),
        f"{WET} EXCEPT {PAIRED} ORDER BY node, ts LIMIT 3",
        f"{PAIRED} INTERSECT {WET} ORDER BY node, ts LIMIT 3",
        "SELECT 'sum' AS k, * FROM (SELECT node, sum(mm) AS v FROM rain GROUP BY 1) UNION ALL "
        "SELECT 'max', node, max(mm) FROM rain GROUP BY node ORDER BY k, node LIMIT 3",
        "SELECT node, ts, mm, x FROM rain WHERE mm > 9 UNION ALL SELECT r.node, r.ts, mm, r.x "
        "FROM rain r JOIN thresholds USING (catchment) WHERE mm > warning_mm ORDER BY node, ts LIMIT 3",
        f"{STARRED} mm > 9 EXCEPT {STARRED} mm > warning_mm ORDER BY node, ts LIMIT 3",
        "FROM rain UNION ALL FROM soil ORDER BY node, ts LIMIT 3",
        "SELECT * FROM rain ORDER BY 1, 2 LIMIT 3",
        "SELECT #1, sum(mm) FROM rain GROUP BY #1 ORDER BY 2, 1 LIMIT 3",
        "SELECT node, ts // 10000 AS slot, sum(mm) FROM rain GROUP BY node, slot ORDER BY node, slot LIMIT 3",
        "SELECT node, ts, unnest([1, 2]) AS n FROM rain ORDER BY node, ts, n LIMIT 3",
        "SELECT x, node, sum(mm) FROM rain GROUP BY ROLLUP (x, node) ORDER BY 3, x, node LIMIT 3",
        "WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT n + 1 FROM t WHERE n < 3) "
        "SELECT n, node FROM t, rain ORDER BY n, node LIMIT 3",
    ],
)
def test_an_order_that_settles_it_is_admitted(select):
    assert not tie_in(select)


@pytest.mark.parametrize("select", BY_STRATEGY)
def test_one_that_an_earlier_release_admitted_has_one_answer_whatever_else_has_reached_the_base(select):
    assert len(answers(select)) == 1
