"""Orders that only cells, conditions or a star's columns show to be settled, and their neighbours."""

from dataclasses import replace
from decimal import Decimal

import pytest

from meshjoin.deployment import Lookup
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.pushdown.driver import plan_query
from tests.support.catchments import BASIN, STORM
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import summary
from tests.support.ties import JOIN, TOTALS, tie_in


def with_total(label, key="catchment", rest="FROM rain"):
    return f"SELECT {key}, sum(mm) {rest} GROUP BY 1 UNION ALL SELECT {label}, sum(mm) FROM rain ORDER BY 1"


def bands(one, other, order="node, ts", rows="rain"):
    parts = (f"SELECT node, ts, '{k}' AS k FROM {rows} WHERE {w}" for k, w in (("a", one), ("b", other)))
    return f"{' UNION ALL '.join(parts)} ORDER BY {order}"


def peaks(one, other):
    part = "SELECT node, {}(mm) AS v FROM rain {}".format
    return f"{part('max', one)} UNION ALL {part('min', other)} ORDER BY 1"


def of_totals(one, other):
    parts = (f"SELECT node, '{k}' FROM t WHERE {w}" for k, w in (("a", one), ("b", other)))
    return f"WITH t AS {TOTALS} {' UNION ALL '.join(parts)} ORDER BY node"


LIMITED = "rain JOIN thresholds USING (catchment)"
HAVING = "GROUP BY node HAVING"
SETTLED_AND_NOT = [
    (with_total("NULL"), with_total("NULL", "bank_m")),
    (with_total("NULL::INT"), with_total("NULL", "TRY_CAST(kind AS INT)")),
    (with_total("0"), with_total("2.0")),
    (with_total("-1", "node"), with_total("3", "node")),
    (with_total("'all'"), with_total("'1'")),
    (with_total("'all'", "catchment::TEXT"), with_total("1", "catchment::TEXT")),
    (with_total("'all'", "kind"), with_total("'rain'", "kind")),
    (with_total("1", rest="FROM rain WHERE catchment > 1"), with_total("1", rest="FROM rain WHERE node > 0")),
    (
        with_total("NULL", "bank_m", "FROM rain WHERE bank_m IS NOT NULL"),
        with_total("NULL", "bank_m", "FROM rain WHERE bank_m > 1 OR mm > 1"),
    ),
    (
        with_total("NULL", "warning_mm", f"FROM {LIMITED}"),
        with_total("NULL", "warning_mm", f"FROM {LIMITED.replace('JOIN', 'LEFT JOIN')}"),
    ),
    (bands("mm > 8", "mm <= 8"), bands("mm >= 8", "mm <= 8")),
    (bands("8 < mm", "mm < 1"), bands("8 > mm", "mm < 1")),
    (bands("mm BETWEEN 1 AND 2", "mm NOT BETWEEN 0 AND 3"), bands("mm BETWEEN 1 AND 2", "NOT mm < 2")),
    (bands("mm > 8 AND x > 0", "mm < 1 OR mm IS NULL"), bands("mm > 8 OR x > 0", "mm < 1")),
    (bands("mm IN (1, 2)", "mm NOT IN (1, 2, 3)"), bands("mm IN (1, 2)", "mm <> 1")),
    (bands("name = 'Weir'", "name <> 'Weir'"), bands("name <> 'Weir'", "name <> 'Ford'")),
    (bands("name LIKE 'W%'", "NOT (name LIKE 'W%')"), bands("catchment = '1'", "catchment = '01'")),
    (bands("mm > 8.1", "mm < 8.1"), bands("mm > 8.1", "mm < 8.3")),
    (
        bands("mm > warning_mm", "warning_mm >= mm", rows=LIMITED),
        bands("mm > warning_mm", "warning_mm < mm", rows=LIMITED),
    ),
    (
        peaks("WHERE catchment = 1 GROUP BY 1", "WHERE catchment = 2 GROUP BY 1"),
        peaks("WHERE mm > 8 GROUP BY 1", "WHERE mm <= 8 GROUP BY 1"),
    ),
    (
        peaks(f"{HAVING} sum(mm) > 8", f"{HAVING} sum(mm) <= 8"),
        peaks(f"{HAVING} sum(mm) > 8", f"WHERE mm < 1 {HAVING} sum(mm) <= 8"),
    ),
    (peaks(f"{HAVING} count(*) = 1", f"{HAVING} count(*) > 1"), peaks(f"{HAVING} v > 8", f"{HAVING} v <= 8")),
    (
        "SELECT * REPLACE (ts - 1000 AS ts) FROM rain ORDER BY node, ts",
        "SELECT * REPLACE (ts // 30000 AS ts) FROM rain ORDER BY node, ts",
    ),
    (
        "SELECT mm FROM (SELECT node, ts, mm FROM rain) ORDER BY COLUMNS('(?i)NODE|ts')",
        "SELECT mm FROM rain ORDER BY COLUMNS('NODE|ts')",
    ),
    (
        "SELECT COLUMNS('Rain|node|ts|mm') FROM (SELECT node, x AS Rain, ts, mm FROM rain) ORDER BY 1, 3",
        "SELECT COLUMNS('rain|node|ts|mm') FROM (SELECT node, x AS Rain, ts, mm FROM rain) ORDER BY 1, 3",
    ),
    (of_totals("total > 8", "total <= 8"), of_totals("total > 8", "total > 9")),
    ("SELECT COLUMNS('node|ts|mm') FROM rain ORDER BY 1, 2", "SELECT COLUMNS('mm|ts') FROM rain ORDER BY 1"),
    (
        "SELECT COLUMNS(['mm', 'ts', 'node']) FROM rain ORDER BY 1, 2",
        "SELECT COLUMNS(*) FROM rain ORDER BY 1, 3",
    ),
    (
        "SELECT * RENAME (node AS n) FROM rain ORDER BY 1, 2",
        "SELECT * RENAME (mm AS n) FROM rain ORDER BY 1, 3",
    ),
    (
        "SELECT * REPLACE (2 * mm AS mm) FROM rain ORDER BY 1, 2",
        "SELECT * REPLACE (0 AS ts) FROM rain ORDER BY 1, 2",
    ),
    (
        "SELECT * EXCLUDE (r.mm) FROM rain r ORDER BY 1, 2",
        "SELECT * EXCLUDE (r.kind) FROM rain r ORDER BY 1, 3",
    ),
    (
        "SELECT COLUMNS('node'), max(COLUMNS('mm|ts')) FROM rain GROUP BY ALL ORDER BY 3, 1",
        "SELECT COLUMNS('ts|node|kind'), max(COLUMNS('mm')) FROM rain GROUP BY ALL ORDER BY 1, 3",
    ),
    (
        "SELECT * RENAME (mm AS v) FROM rain UNION ALL BY NAME SELECT * RENAME (saturation AS v) FROM soil "
        "ORDER BY node, ts",
        "FROM rain UNION ALL SELECT * REPLACE (-mm AS mm) FROM rain ORDER BY node, ts",
    ),
    (
        f"SELECT r.mm, s.saturation {JOIN} ORDER BY COLUMNS('^(node|ts)$')",
        f"SELECT r.mm, s.saturation {JOIN} ORDER BY COLUMNS('^ts$')",
    ),
]


@pytest.mark.parametrize(("settled", "tied"), SETTLED_AND_NOT)
def test_a_settled_order_is_admitted_and_its_neighbour_with_a_tie_is_not(settled, tied):
    assert not tie_in(f"{settled} LIMIT 5")
    assert "depends on the order of rows" in str(tie_in(f"{tied} LIMIT 5"))


def test_a_row_of_totals_is_answered():
    answerer = Answerer(plan_query(summary("q", f"{with_total('NULL')} NULLS FIRST LIMIT 2"), BASIN), BASIN)
    assert not answerer.open_tie()
    assert [tuple(row.values()) for row in answerer.answer(STORM).to_pylist()] == [(None, 29), (1, 16)]


@pytest.mark.parametrize(("node", "is_tied"), [(1, True), (2, False)])
def test_only_the_empty_cell_of_a_gauge_ties_with_it(node, is_tied):
    stations = [
        replace(each, static={**each.static, "catchment": None}) if each.node == node else each
        for each in BASIN.stations
    ]
    basin = replace(BASIN, stations=tuple(stations))
    answerer = Answerer(plan_query(summary("q", f"{with_total('NULL')} LIMIT 2"), basin), basin)
    assert bool(answerer.open_tie()) == is_tied


LEVELS = Lookup(("catchment", "grade", "most"), tuple((c, *g) for c in (1, 2) for g in (("a", 2), ("b", 8))))
ABOVE = "EXISTS (SELECT 1 FROM levels t WHERE t.catchment = r.catchment AND r.mm > t.most)"
GRADED = "JOIN levels t ON t.catchment = r.catchment WHERE t.grade = '{0}' AND r.mm > t.most"


@pytest.mark.parametrize(
    ("part", "choices", "order"),
    [
        ("SELECT r.node, r.ts, '{0}' FROM rain r " + GRADED, "ab", "1, 2"),
        ("SELECT r.node, '{0}' FROM rain r " + GRADED + " GROUP BY 1", "ab", "1"),
        (
            "SELECT r.node, '{0}' FROM (FROM rain WHERE mm > 1) r WHERE {0} " + ABOVE + " GROUP BY 1",
            ("", "NOT"),
            "1",
        ),
        (
            "SELECT node, '{0}' FROM (SELECT node, rank() OVER (ORDER BY mm) AS n FROM rain) WHERE n {0} 3",
            "<>",
            "1",
        ),
        (
            "SELECT r.node, '{0}' FROM rain r LEFT JOIN levels t ON t.catchment = r.catchment "
            "AND t.grade = 'a' AND r.mm > t.most WHERE t.most IS {0} NULL GROUP BY 1",
            ("", "NOT"),
            "1",
        ),
        (
            "SELECT node, {0[0]}(mm) AS depth, depth / 2 AS half, half / 2 AS v FROM rain "
            "GROUP BY node HAVING v {0[1]} 1",
            (("sum", ">"), ("max", "<=")),
            "1",
        ),
    ],
    ids=["two rows of a table", "and groups", "a subquery", "ranks", "a left join", "an alias of an alias"],
)
def test_conditions_that_exclude_each_other_keep_no_keys_apart_that_have_rows_of_both(part, choices, order):
    basin = replace(BASIN, lookups={"levels": LEVELS})
    sql = summary("q", f"{' UNION ALL '.join(map(part.format, choices))} ORDER BY {order} LIMIT 4")
    assert Answerer(plan_query(sql, basin), basin).open_tie()


@known_issue("join-on-an-expression-hides-a-tie")
@pytest.mark.parametrize("key", ["coalesce(t.only_in, 2)", "CAST(t.at_km AS INTEGER)"])
def test_a_join_on_what_two_rows_of_a_table_can_share_does_not_settle_their_order(key):
    limits = Lookup(("most", "at_km", "only_in"), ((5, Decimal("1.9"), None), (6, Decimal("2.2"), 2)))
    basin = replace(BASIN, lookups={"limits": limits})
    select = f"SELECT node, ts, most FROM rain r JOIN limits t ON {key} = r.catchment ORDER BY 1, 2 LIMIT 3"
    promised(Answerer(plan_query(summary("q", select), basin), basin).open_tie(), "it is admitted")


@known_issue("settled-order-is-refused")
@pytest.mark.parametrize(
    "select",
    [bands("2 * mm > 16", "mm <= 8"), "SELECT COLUMNS(lambda c: len(c) < 5) FROM rain ORDER BY 1, 2"],
)
def test_so_is_one_that_only_arithmetic_or_a_lambda_could_show_to_be_settled(select):
    promised(not (tie := tie_in(f"{select} LIMIT 5")), tie)
