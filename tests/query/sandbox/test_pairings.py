import pytest

from meshjoin.query.model import QueryError
from tests.query.sandbox.sample import SANDBOX
from tests.support.ties import BOTH, TOTALS, tie_in

PAIRS = "FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 300)"
SHOWN = f"SELECT r.node, r.ts, mm, s.node AS probe, s.ts AS probe_ts, saturation {PAIRS}"


def admit(select):
    if tie := SANDBOX.tie_in(SANDBOX.prepare(select), select):
        raise tie


@pytest.mark.parametrize(
    "select",
    [
        f"{SHOWN} ORDER BY mm DESC, node, ts LIMIT 3",
        f"SELECT DISTINCT ON (node) r.*, saturation {PAIRS} ORDER BY node, ts",
        f"SELECT * FROM (SELECT r.*, saturation {PAIRS}) ORDER BY node, ts LIMIT 3",
        f"{SHOWN} ORDER BY mm DESC, r.node, r.ts LIMIT 3",
        f"{SHOWN} ORDER BY r.node, r.ts, s.node LIMIT 3",
        f"SELECT r.node, saturation {PAIRS} ORDER BY r.node, r.ts LIMIT 3",
        f"SELECT s.* {PAIRS} ORDER BY r.node, r.ts LIMIT 3",
        f"SELECT * {PAIRS} ORDER BY r.node, r.ts LIMIT 3",
        f"SELECT DISTINCT ON (r.node) r.node, s.node {PAIRS} ORDER BY r.node, r.ts DESC",
        f"SELECT r.node, first(s.saturation ORDER BY s.ts) {PAIRS} GROUP BY r.node",
        f"SELECT s.node, lag(mm) OVER (PARTITION BY r.node ORDER BY r.ts) {PAIRS}",
        f"SELECT r.node, r.ts, s.node, count(*) {PAIRS} GROUP BY ALL ORDER BY r.node, r.ts LIMIT 3",
        f"SELECT * FROM ({SHOWN}) ORDER BY node, ts LIMIT 3",
        f"WITH pairs AS ({SHOWN}) SELECT DISTINCT ON (node) node, probe FROM pairs ORDER BY node, ts",
    ],
)
def test_under_a_join_one_tables_node_and_ts_do_not_settle_the_others_columns(select):
    with pytest.raises(QueryError, match="of each joined table"):
        admit(select)


@pytest.mark.parametrize(
    "select",
    [
        f"{SHOWN} ORDER BY mm DESC, r.node, r.ts, probe, probe_ts LIMIT 3",
        f"{SHOWN} ORDER BY r.node, r.ts, s.node, s.ts LIMIT 3",
        f"SELECT r.node, mm, s.catchment {PAIRS} ORDER BY r.node, r.ts, s.node LIMIT 3",
        f"SELECT r.*, saturation {PAIRS} ORDER BY saturation DESC, r.node, r.ts LIMIT 3",
        f"SELECT s.node, last(saturation ORDER BY s.ts) {PAIRS} GROUP BY s.node",
        f"SELECT r.node, r.ts, max(saturation) {PAIRS} GROUP BY ALL ORDER BY 3, r.node, r.ts LIMIT 3",
        f"SELECT r.node, sum(saturation) AS wet {PAIRS} GROUP BY r.node ORDER BY wet, r.node LIMIT 3",
        f"SELECT * FROM ({SHOWN}) ORDER BY node, ts, probe, probe_ts LIMIT 3",
        f"{SHOWN} ORDER BY node, ts, probe, probe_ts LIMIT 3",
        f"SELECT * FROM (SELECT r.*, s.node p, s.ts t, saturation {PAIRS}) ORDER BY node, ts, p, t LIMIT 3",
        f"SELECT node, mm FROM ({SHOWN}) ORDER BY node, ts LIMIT 3",
        "SELECT a.mm, b.mm FROM rain a JOIN rain b ON a.node = b.node ORDER BY a.node, a.ts, b.ts LIMIT 3",
        "SELECT b.mm FROM rain a JOIN rain b ON a.node = b.node AND b.ts = a.ts - 10 "
        "ORDER BY a.node, a.ts LIMIT 3",
        "SELECT a.mm, b.mm FROM rain a JOIN rain b USING (node) ORDER BY node, a.ts, b.ts LIMIT 3",
        "SELECT * FROM rain r SEMI JOIN soil s ON r.catchment = s.catchment ORDER BY r.node, r.ts LIMIT 3",
    ],
)
def test_an_order_that_settles_all_that_is_shown_is_let_through(select):
    admit(select)


FIRST_THREE = "ORDER BY r.node, r.ts LIMIT 3"
BY_CATCHMENT = "s ON s.catchment = r.catchment"


@pytest.mark.parametrize(
    ("shown", "tables"),
    [
        ("s.node", PAIRS.replace("soil", "(FROM soil WHERE saturation > 85)")),
        ("district", "FROM rain r, districts"),
        ("warning_mm", "FROM rain r JOIN thresholds t ON mm > warning_mm"),
        ("warning_mm", "FROM rain r JOIN thresholds t ON t.catchment = r.catchment OR mm > 9"),
        ("saturation", f"FROM rain r JOIN wet {BY_CATCHMENT}"),
        ("s.node", f"FROM rain r JOIN (SELECT catchment, node FROM soil GROUP BY ALL) {BY_CATCHMENT}"),
        ("n", "FROM rain r, (VALUES (1), (2)) v(n)"),
        ("s.ts", f"FROM rain r JOIN (SELECT catchment, ts FROM soil UNION SELECT 1, 2) {BY_CATCHMENT}"),
    ],
)
def test_nor_do_they_settle_those_of_a_joined_subquery_or_of_several_rows_of_a_lookup(shown, tables):
    select = f"WITH wet AS (FROM soil) SELECT r.node, {shown} {tables} {FIRST_THREE}"
    assert "every column that is shown" in str(tie_in(select))
    assert not tie_in(select.replace(" LIMIT", f", {shown} LIMIT"))


@pytest.mark.parametrize(
    "rest",
    [
        "warning_mm FROM rain r JOIN thresholds USING (catchment)",
        "t.* FROM rain r LEFT JOIN thresholds t ON t.catchment = r.catchment AND mm > warning_mm",
        "warning_mm FROM rain r JOIN (FROM thresholds) USING (catchment)",
        "district FROM rain r JOIN districts ON ST_Within(pos, geometry)",
        "n.x FROM rain r JOIN nodes n USING (node)",
        "mm FROM rain r, districts",
        "mm - mean FROM rain r, (SELECT avg(mm) AS mean FROM rain)",
        f"n FROM rain r JOIN (SELECT catchment, max(saturation) AS n FROM soil GROUP BY 1) {BY_CATCHMENT}",
        "s.node FROM rain r JOIN (SELECT DISTINCT ON (catchment) * FROM soil ORDER BY catchment, node, ts) "
        + BY_CATCHMENT,
        "s.node FROM rain r JOIN (FROM soil QUALIFY row_number() OVER (PARTITION BY catchment "
        f"ORDER BY node, ts) = 1) {BY_CATCHMENT}",
        "s.node FROM rain r, (FROM soil ORDER BY node, ts LIMIT 1) s",
        "b.mm FROM rain r JOIN (FROM rain WHERE mm > 1) b USING (node, ts)",
    ],
)
def test_but_they_do_if_it_has_one_row_for_each_reading(rest):
    assert not tie_in(f"SELECT r.node, {rest} {FIRST_THREE}")


@pytest.mark.parametrize(
    "select",
    [
        "WITH j AS (SELECT node, ts, district FROM rain, districts), k AS (FROM j WHERE ts > 0) "
        "FROM k ORDER BY node, ts LIMIT 1",
        *(
            f"SELECT r.node, n.x FROM {tables} ORDER BY r.node NULLS FIRST, r.ts LIMIT 1"
            for tables in (
                "rain r RIGHT JOIN nodes n ON n.node = r.node AND mm > 5",
                "rain r FULL JOIN nodes n USING (node)",
                "nodes n LEFT JOIN rain r USING (node)",
            )
        ),
        "SELECT (SELECT district FROM (SELECT 1 AS node, district FROM districts) d WHERE d.node = r.node "
        "ORDER BY d.node LIMIT 1) FROM rain r",
    ],
)
def test_a_tie_is_found_behind_layers_outer_joins_and_a_column_that_is_only_called_node(select):
    assert tie_in(select)


@pytest.mark.parametrize(
    "select",
    [
        "SELECT n.x, mm FROM nodes n LEFT JOIN rain r USING (node) ORDER BY n.node, r.ts LIMIT 1",
        "SELECT n.x, mm FROM rain r FULL JOIN nodes n USING (node) ORDER BY node, ts LIMIT 1",
        "WITH j AS (SELECT node, sum(mm) AS total, max(warning_mm) AS most FROM rain JOIN thresholds "
        "USING (catchment) GROUP BY node), k AS (FROM j) FROM k ORDER BY total, node LIMIT 1",
        "SELECT (SELECT warning_mm FROM thresholds t WHERE t.catchment = r.catchment ORDER BY 1 LIMIT 1) "
        "FROM rain r",
    ],
)
def test_and_none_is_imagined_there(select):
    assert not tie_in(select)


WET = "WITH wet AS (SELECT * FROM rain WHERE mm > 2) "


@pytest.mark.parametrize(
    "select",
    [
        f"{WET} SELECT DISTINCT ON (node) node, mm FROM wet",
        f"{WET} SELECT node, mm FROM wet ORDER BY node LIMIT 1",
        f"{WET} SELECT node, last(mm) FROM wet GROUP BY node",
        "SELECT node, ts, mm - lag(mm) OVER (PARTITION BY node) FROM (FROM rain)",
    ],
)
def test_nor_does_a_subquery_hide_a_tie_where_there_is_no_join(select):
    assert tie_in(select)


@pytest.mark.parametrize(
    "select",
    [
        f"{WET} SELECT DISTINCT ON (node) node, mm FROM wet ORDER BY node, ts DESC",
        f"{WET} SELECT node, last(mm ORDER BY ts), any_value(x) FROM wet GROUP BY node",
        f"{WET} SELECT node, sum(mm) AS total FROM wet GROUP BY node ORDER BY total, node LIMIT 2",
        f"{WET} SELECT DISTINCT node, x FROM wet ORDER BY node LIMIT 2",
        f"{WET}, steps AS (SELECT node, ts, mm - lag(mm) OVER (PARTITION BY node ORDER BY ts) AS d FROM wet) "
        "FROM steps ORDER BY d DESC, node, ts LIMIT 3",
        "FROM (SELECT *, row_number() OVER (PARTITION BY node ORDER BY ts DESC) AS n FROM rain) WHERE n = 1 "
        "ORDER BY mm DESC, node LIMIT 3",
        "FROM (SELECT DISTINCT ON (node) * FROM rain ORDER BY node, ts) ORDER BY mm, node LIMIT 3",
        f"FROM {TOTALS} ORDER BY total DESC, node LIMIT 2",
        f"SELECT *, row_number() OVER (ORDER BY total, node) FROM {TOTALS}",
        f"SELECT list(total ORDER BY node) FROM {TOTALS}",
        f"FROM {BOTH} ORDER BY v, node, ts LIMIT 2",
        f"FROM ({TOTALS} UNION ALL SELECT node, max(saturation) FROM soil GROUP BY 1) ORDER BY node LIMIT 2",
        "WITH t(node, total) AS (SELECT node, sum(mm) FROM rain GROUP BY 1) FROM t ORDER BY node LIMIT 2",
    ],
)
def test_and_an_order_that_settles_it_is_admitted_there(select):
    assert not tie_in(select)


SLOTS = "(SELECT node, {} AS ts, sum(mm) AS mm FROM rain GROUP BY node, {})"
RISE = "SELECT node, ts, mm - lag(mm) OVER (PARTITION BY node ORDER BY ts) FROM "
THEN_SOIL = f"{TOTALS} UNION ALL SELECT node, saturation FROM soil"


@pytest.mark.parametrize(
    ("select", "is_tied"),
    [
        (f"FROM {BOTH} ORDER BY node LIMIT 2", True),
        (f"{BOTH[1:-1]} ORDER BY node LIMIT 2", True),
        (f"WITH t AS {BOTH} SELECT node, last(v) FROM t GROUP BY node", True),
        (f"FROM ({THEN_SOIL}) ORDER BY node LIMIT 2", True),
        ("FROM (FROM rain WHERE mm > 9 UNION FROM rain WHERE mm < 1) ORDER BY node LIMIT 2", True),
        ("FROM (FROM rain WHERE mm > 9 UNION FROM rain WHERE mm < 1) ORDER BY node, ts LIMIT 2", False),
        (f"SELECT r.node, r.ts, mm {PAIRS} UNION ALL FROM {BOTH} ORDER BY node, ts LIMIT 2", False),
        (f"SELECT r.node, r.ts, mm {PAIRS} EXCEPT FROM {BOTH} ORDER BY node, ts LIMIT 2", False),
        (f"SELECT s.node, s.ts, mm {PAIRS} UNION ALL FROM {BOTH} ORDER BY node, ts LIMIT 2", True),
        (f"{BOTH[1:-1]} ORDER BY 1, ts LIMIT 2", False),
        (f"SELECT node, last(v ORDER BY ts) FROM {BOTH} GROUP BY node", False),
        (f"SELECT node, max(v) AS most FROM {BOTH} GROUP BY node ORDER BY most, node LIMIT 2", False),
        (f"FROM ({THEN_SOIL}) ORDER BY total, node LIMIT 2", False),
        (f"{THEN_SOIL} ORDER BY total, node LIMIT 2", False),
        (f"FROM (SELECT node, mm FROM rain INTERSECT {TOTALS}) ORDER BY node LIMIT 2", False),
        (
            f"FROM ({TOTALS} UNION BY NAME SELECT max(mm) AS m, node FROM rain GROUP BY 2) "
            "ORDER BY m, node LIMIT 2",
            False,
        ),
        (
            "SELECT 'r' AS k, r.node, r.ts, mm FROM rain r UNION SELECT 's', s.node, s.ts, saturation "
            "FROM soil s ORDER BY node, ts LIMIT 2",
            False,
        ),
    ],
)
def test_a_tie_within_one_part_of_a_union_is_found(select, is_tied):
    assert bool(tie_in(select)) == is_tied


@pytest.mark.parametrize(
    ("time", "slot", "is_tied"),
    [
        ("min(ts)", "ts // 10000", False),
        ("max(ts)", "ts // 10000", False),
        ("min(ts)", "ts // 10000 + mm", True),
        ("min(ts) FILTER (mm > 5)", "ts // 10000", True),
        ("count(ts)", "ts // 10000", True),
    ],
)
def test_the_first_time_of_a_slot_tells_it_from_the_others(time, slot, is_tied):
    assert bool(tie_in(RISE + SLOTS.format(time, slot))) == is_tied
