"""Ties go to the smallest row, whatever the order of the tables and whatever else has reached the base."""

from dataclasses import replace
from pathlib import Path
from random import Random

import pytest

from meshjoin.query.model import QueryError
from tests.support.catchments import readings
from tests.support.drawn_orders import outcome_of
from tests.support.ties import (
    JOIN,
    answerer_of,
    are_same,
    by_the_verifier,
    check_one_answer,
    from_the_mesh,
    over_shuffled_tables,
    rows_of,
    tied_window,
)

AWKWARD = [
    line.replace("@join", JOIN)
    for name in ("tied.sql", "orders.sql")
    for line in Path(__file__).with_name(name).read_text().splitlines()
    if line and not line.startswith("--")
]
SOURCES = [  # each with a column that ties, and one that tells the tied apart
    ("FROM rain WHERE mm > 8", "mm", "ts - node"),
    (JOIN, "r.mm", "10 * s.node - r.node"),
    ("FROM rain r LEFT JOIN crews c ON r.catchment = coalesce(c.catchment, 1) WHERE mm > 8", "ts", "crew"),
    ("FROM (SELECT node, mm FROM rain WHERE mm > 8 UNION ALL SELECT node, 9 FROM river)", "mm", "-node"),
]
PICKS = [
    "SELECT {v} {rows} LIMIT 3",
    "SELECT * {rows} ORDER BY {k} DESC LIMIT 2 OFFSET 1",
    "SELECT DISTINCT {v} {rows} ORDER BY {k} LIMIT 2",
    "SELECT DISTINCT ON ({k}) {k}, {v} {rows}",
    "SELECT {k}, first({v}), last({v}), any_value({v}), mode({v}), list({v}) {rows} GROUP BY 1",
    "SELECT list({v} ORDER BY {k} DESC), string_agg(DISTINCT ({v})::TEXT, '+') {rows}",
    "SELECT arg_max({v}, {k}), min_by({v}, {k}, 4), arg_max_null({v}, {k}) FILTER ({k} > 0) {rows}",
    "SELECT arg_max_nulls_last({v}, nullif({k}, {k})), arg_min_nulls_last({v}, nullif({k}, 9), 9) {rows}",
    "SELECT {v}, row_number() OVER w, lag({v}) OVER w, ntile(3) OVER w {rows} WINDOW w AS (ORDER BY {k})",
    "SELECT {v} {rows} QUALIFY row_number() OVER (PARTITION BY {k}) = 2",
    (
        "SELECT {v}, last_value({v}) OVER w, list({v}) OVER w, max_by({v}, {k}) OVER w {rows} "
        "WINDOW w AS (ORDER BY {k})"
    ),
    "SELECT {v}, max({v}) OVER w, first({v}) OVER w {rows} WINDOW w AS (ORDER BY {k} ROWS 1 PRECEDING)",
    "SELECT {v}, count(*), row_number() OVER (ORDER BY count(*)) {rows} GROUP BY ALL",
]


@pytest.mark.parametrize("select", AWKWARD)
def test_an_awkward_query_has_one_answer(select):
    check_one_answer(select)


@pytest.mark.parametrize("pick", PICKS)
@pytest.mark.parametrize(("rows", "key", "value"), SOURCES)
def test_so_has_each_way_of_picking_from_each_kind_of_table(pick, rows, key, value):
    check_one_answer(pick.format(rows=rows, k=key, v=value))


WET = [(n, ts, 100 if n % 2 else 990) for n in range(1, 6) for ts in (1_000, 2_000)]
ALL_TIED = readings(*WET)
SPAN = "CASE r.node WHEN 1 THEN INTERVAL 1 DAY ELSE to_hours(10 * r.node) END"
LATE = "FROM (SELECT 2000 AS ts, 1 AS one) r ASOF JOIN (SELECT -node AS n, ts, 1 AS one FROM soil) s"


@pytest.mark.parametrize(
    ("select", "rows"),
    [
        (f"SELECT -r.node, s.node {JOIN} ORDER BY r.mm DESC LIMIT 3", [(-5, 2), (-5, 2), (-5, 4)]),
        ("SELECT nullif(node, 1) FROM rain LIMIT 1", [(3,)]),
        ("SELECT DISTINCT ON (catchment) catchment, -node FROM rain", [(1, -1), (2, -5)]),
        ("SELECT DISTINCT ts FROM rain ORDER BY abs(node * ts - 2900) LIMIT 1", [(1_000,)]),
        (f"SELECT arg_max(s.node, s.saturation), arg_max(r.node, r.mm) {JOIN}", [(2, 1)]),
        (
            f"SELECT 'é', MIN_BY (-s.node, s.saturation), argmin('n' || r.node, r.mm) {JOIN}",
            [("é", -4, "n1")],
        ),
        (f"WITH j AS (SELECT s.node, r.mm {JOIN}) SELECT (SELECT max_by(node, mm) FROM j)", [(2,)]),
        (f"SELECT arg_max(r.node, r.node), arg_min(r.node, -r.node::DOUBLE) {JOIN}", [(5, 5)]),
        (f"SELECT arg_max(nullif(r.node, 5), r.node), arg_min(r.node, nullif(r.node, 1)) {JOIN}", [(3, 3)]),
        (f"SELECT arg_max(r.node, r.bank_m), arg_max(r.name, r.mm) {JOIN}", [(None, None)]),
        (f"SELECT arg_max(r.node, r.mm ORDER BY r.node DESC) {JOIN}", [(5,)]),
        (f"SELECT arg_max(r.node, r.mm, 5), (-r.node).arg_max(r.mm) {JOIN}", [([1, 1, 1, 1, 3], -5)]),
        (f'SELECT "arg_max(r.node, r.node)" FROM (SELECT arg_max(r.node, r.node) {JOIN})', [(5,)]),
        (
            f"SELECT t::TEXT FROM (SELECT max_by(r.node, r.node) {JOIN}) t",
            [("{'max_by(r.node, r.node)': 5}",)],
        ),
        (f"SELECT arg_max(r.node, {SPAN}), arg_min(r.node, {SPAN}) {JOIN}", [(5, 1)]),
        (f"SELECT min_by(r.ts, r.ts) {JOIN} UNION BY NAME SELECT min_by(r.ts, r.ts) FROM rain r", [(1_000,)]),
        (
            "SELECT arg_max(-node, mm), first(-ts), last(-ts), list(DISTINCT -node) FROM rain",
            [(-1, -1_000, -2_000, [-5, -3, -1])],
        ),
        ("WITH rain AS (SELECT -node AS node, ts, mm FROM rain) SELECT arg_max(-node, mm) FROM rain", [(1,)]),
        ("SELECT -ts FROM rain QUALIFY row_number() OVER (ORDER BY mm) = 3", [(-1_000,)]),
        ("SELECT -node FROM rain GROUP BY 1 QUALIFY row_number() OVER (ORDER BY max(mm)) = 1", [(-5,)]),
        (
            (
                "SELECT DISTINCT rank() OVER (ORDER BY mm ROWS 1 PRECEDING), count(*) OVER (ORDER BY "
                "mm) FROM rain"
            ),
            [(1, 6)],
        ),
        (f"SELECT n, s.ts {LATE} ON r.ts >= s.ts", [(-4, 2_000)]),
        (f"SELECT n, s.ts {LATE} ON s.ts < r.ts", [(-4, 1_000)]),
        (f"SELECT n, s.ts {LATE} ON r.ts <= s.ts", [(-4, 2_000)]),
        (f"SELECT n, s.ts {LATE} ON r.ts < s.ts", []),
        (f"SELECT n, s.ts {LATE} ON r.ts - 1500 < s.ts AND n + r.one > -2", [(-2, 1_000)]),
        (f"SELECT n, s.ts {LATE} USING (one, ts)", [(-4, 2_000)]),
        (
            "SELECT s.node, s.ts FROM (SELECT 9 AS v) JOIN soil s NEAREST 1 BY SIMILARITY v * saturation",
            [(2, 1_000)],
        ),
    ],
)
def test_the_smallest_row_is_taken(select, rows):
    answerer = answerer_of(select)
    assert rows_of(answerer.answer(ALL_TIED)) == rows
    assert are_same(over_shuffled_tables(answerer, ALL_TIED, Random(select)), rows)
    for dry in (1, 2) if JOIN in select else ():
        assert rows_of(answerer.answer(readings(*WET, *((dry, ts, 0) for ts in range(3_000, 5_000))))) == rows
    assert are_same(by_the_verifier(select, ALL_TIED), rows)


@pytest.mark.parametrize(
    "select",
    [
        "SELECT ts, fill(nullif(mm, 9)) OVER (PARTITION BY node ORDER BY ts) FROM rain",
        "SELECT ts, last_value(nullif(mm, 9) IGNORE NULLS) OVER (PARTITION BY node ORDER BY ts) FROM rain",
        "SELECT ts, lead(mm, 2, 0) OVER (PARTITION BY node ORDER BY ts DESC) FROM rain",
        "SELECT ts, lead(mm ORDER BY ts) OVER (PARTITION BY node) FROM rain",
        "SELECT nth_value(mm, 2) OVER (PARTITION BY node ORDER BY ts RANGE 1000 PRECEDING) FROM rain",
        "SELECT list(mm) OVER (PARTITION BY node ORDER BY ts GROUPS 1 PRECEDING EXCLUDE GROUP) FROM rain",
        "SELECT sum(mm) OVER (ORDER BY ts), sum(mm) OVER (ORDER BY ts, node ROWS 2 PRECEDING) FROM rain",
        (
            "SELECT arg_min(COLUMNS('mm|ts'), ts), arg_max_nulls_last(ts, nullif(ts, 3000), 3) "
            "FROM rain GROUP BY node"
        ),
        (
            "SELECT r.ts, s.ts FROM rain r ASOF FULL JOIN soil s ON r.catchment = s.catchment AND "
            "r.ts > s.ts + 0.5"
        ),
        (
            "SELECT r.ts, s.ts FROM rain r ASOF JOIN soil s ON r.y + 200 = s.y AND r.ts / 1000 >= "
            "s.ts // 1000 + 0.5"
        ),
        (
            "SELECT r.ts, s.ts FROM rain r ASOF JOIN soil s ON r.x = s.x AND to_hours(r.ts // 50) "
            "> to_days(s.ts // 1000)"
        ),
        (
            "SELECT r.ts, s.ts FROM rain r ASOF JOIN soil s ON r.x = s.x AND -r.ts <= 500 - s.ts "
            "AND r.mm + s.ts > 1009"
        ),
        (
            "SELECT node, ts FROM rain QUALIFY row_number() OVER (PARTITION BY node ORDER BY "
            "nullif(ts, 2000) DESC) = 1"
        ),
        (
            "SELECT node, ts FROM rain QUALIFY row_number() OVER (PARTITION BY x ORDER BY "
            "nullif(ts, 2000) NULLS FIRST) < 3"
        ),
        "SELECT r.ts, s.ts FROM rain r ASOF LEFT JOIN soil s USING (catchment, ts)",
        "SELECT r.ts, s.ts FROM rain r LEFT JOIN soil s NEAREST 1 BY DISTANCE nullif(r.ts, 1000) + s.ts",
    ],
)
def test_where_nothing_ties_the_answer_is_that_of_the_text_as_written(select):
    answerer, random = answerer_of(select), Random(select)
    as_written = replace(answerer.prepared, untied=None)
    assert answerer.prepared.untied and not answerer.open_tie()
    for window in (tied_window(random) for _ in range(4)):
        assert are_same(rows_of(answerer.answer(window)), rows_of(answerer.sandbox.run(as_written, window)))


@pytest.mark.parametrize(
    "select",
    [
        f"SELECT if(r.node + s.node = 5, 'a', 'A') COLLATE NOCASE {JOIN} LIMIT 1",
        f"SELECT arg_max((10 * r.node + s.node)::VARCHAR COLLATE NOCASE, r.mm) {JOIN}",
        f"SELECT r.node, stddev(s.saturation / 7 + r.mm)::TEXT {JOIN} GROUP BY 1 ORDER BY 2 LIMIT 1",
    ],
)
def test_what_no_tie_break_can_fix_is_the_same_under_every_strategy(select):
    answerer = answerer_of(select)
    for dry in (1,), (2,):
        window = tied_window(Random(1), dry)
        assert rows_of(answerer.answer(window)) == from_the_mesh(answerer, window)


@pytest.mark.parametrize(
    ("select", "problem"),
    [
        ("FROM (SELECT node, mm FROM rain ORDER BY mm DESC) LIMIT 3", "does not carry over"),
        ("WITH w AS (FROM rain ORDER BY mm DESC LIMIT 3) SELECT list(node) FROM w", "does not carry over"),
        ("SELECT row_number() OVER () FROM (FROM rain ORDER BY mm)", "does not carry over"),
        ("SELECT sum(mm) OVER (ROWS 1 PRECEDING) FROM (FROM rain ORDER BY ts)", "does not carry over"),
        ("SELECT s.ts FROM rain ASOF JOIN (soil s JOIN thresholds t ON true) USING (ts)", "needs ON"),
        ("SELECT sum(mm) OVER (ORDER BY ts ROWS 1 PRECEDING EXCLUDE TIES) FROM rain", "no ties to exclude"),
        ("SELECT r.mm FROM rain r ASOF FULL JOIN soil s USING (ts)", "needs ON"),
        ("SELECT *, row_number() OVER () FROM (SELECT mm FROM rain) GROUP BY 1", "must name the columns"),
    ],
)
def test_a_tie_that_would_not_go_as_its_writer_expects_is_refused_but_a_stored_query_runs(select, problem):
    answerer = answerer_of(select)
    assert problem in answerer.open_tie().problem
    assert len(answer := answerer.answer(ALL_TIED)) and all(answerer.provisional(answer, [1]))


def test_an_aggregate_that_takes_no_order_is_refused():
    with pytest.raises(QueryError, match="use list"):
        answerer_of("SELECT json_group_array(mm) FROM rain")


@pytest.mark.parametrize("first", range(0, 300, 50))
def test_drawn_orders_with_no_ties_mean_what_they_do_to_duckdb(first):
    outcomes = [outcome_of(seed) for seed in range(first, first + 50)]
    assert not [each for each in outcomes if each[0].startswith("wrong")]
    assert sum(outcome == "agrees" for outcome, _ in outcomes) >= 35


NOCASE = "r.kind COLLATE NOCASE"


@pytest.mark.parametrize(
    "select",
    [
        f"SELECT r.ts, s.node FROM rain r ASOF JOIN soil s ON r.ts >= s.ts WHERE {NOCASE} = 'RAIN'",
        f"SELECT {NOCASE}, s.node FROM rain r ASOF JOIN soil s ON r.ts >= s.ts",
        f"SELECT arg_max(s.node, r.mm, 3) {JOIN} AND {NOCASE} IN ('RAIN')",
        f"SELECT count(DISTINCT {NOCASE}), list(s.node ORDER BY {NOCASE}) {JOIN}",
    ],
)
def test_a_collation_elsewhere_leaves_no_tie_open(select):
    check_one_answer(select)


@pytest.mark.parametrize(
    "select",
    [
        f"SELECT {NOCASE}, median(mm) FROM rain r GROUP BY 1",
        f"SELECT k, count(*) FROM (SELECT {NOCASE} AS k FROM rain r) GROUP BY ALL",
        f"SELECT min({NOCASE}) FROM rain r",
        f"SELECT {NOCASE} FROM rain r UNION SELECT 'RAIN'",
        f"SELECT arg_max(mm, {NOCASE}, 2) FROM rain r",
        f"SELECT s.node FROM rain r ASOF JOIN soil s ON {NOCASE} <= s.kind",
    ],
)
def test_a_choice_that_a_collation_leaves_to_the_plan_is_refused_but_a_stored_query_runs(select):
    answerer = answerer_of(select)
    assert "use lower(...)" in answerer.open_tie().problem
    assert len(answerer.answer(ALL_TIED))


@pytest.mark.parametrize(
    "select",
    [
        f"SELECT if(r.node + s.node = 5, 'a', 'A') COLLATE NOCASE, median(r.mm) {JOIN} GROUP BY 1",
        f"SELECT stddev(s.saturation / 7 + r.mm / (r.node + r.ts))::TEXT {JOIN}",
    ],
)
def test_readings_that_another_query_has_brought_change_no_spelling_and_no_last_digit(select):
    answerer = answerer_of(select)
    for seed in range(12):
        window = tied_window(Random(seed), [1 + seed % 2])
        assert rows_of(answerer.answer(window)) == from_the_mesh(answerer, window)
