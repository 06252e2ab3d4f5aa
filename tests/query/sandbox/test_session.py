import re
from decimal import Decimal

import pytest

from meshjoin.query.model import QueryError
from tests.query.sandbox.sample import SANDBOX
from tests.support.catchments import STORM


def answer(select: str) -> list[tuple]:
    table = SANDBOX.run(SANDBOX.prepare(select), STORM)
    return list(zip(*(column.to_pylist() for column in table.columns), strict=True))


def refusal(select: str) -> QueryError:
    with pytest.raises(QueryError) as raised:
        SANDBOX.prepare(select)
    return raised.value


def test_a_sensor_table_is_its_readings_beside_their_nodes():
    assert SANDBOX.run(SANDBOX.prepare("SELECT * FROM river"), STORM).to_pylist() == [
        {"node": 6, "ts": 6_000, "level": Decimal("2.75"), "kind": "river", "x": 1000, "y": 300}
        | {"catchment": 2, "name": "Weir", "bank_m": Decimal("2.500"), "pos": {"x": 1000, "y": 300}}
    ]


def test_totals_are_exact_and_in_order():
    assert answer("SELECT catchment, sum(mm) FROM rain GROUP BY catchment ORDER BY 2") == [
        (2, Decimal("13.0")),
        (1, Decimal("16.0")),
    ]


def test_a_lookup_table_gives_each_catchment_its_threshold():
    select = "SELECT node, ts FROM rain JOIN thresholds USING (catchment) WHERE mm > warning_mm ORDER BY ALL"
    assert answer(select) == [(1, 1_000), (1, 11_000), (3, 3_000)]


@pytest.mark.parametrize(
    ("metres", "pairs"), [("200", 3), ("199.99", 2), ("100", 1), ("-200", 0), ("NULL", 0)]
)
def test_the_distance_is_inclusive(metres, pairs):
    on = f"ST_DWithin(r.pos, s.pos, {metres})"
    assert len(answer(f"SELECT DISTINCT r.node, s.node FROM rain r JOIN soil s ON {on}")) == pairs


def test_a_node_on_a_boundary_is_within_no_polygon():
    select = "SELECT DISTINCT node, district FROM rain LEFT JOIN districts ON ST_Within(pos, geometry)"
    assert sorted(answer(select)) == [(1, "West"), (3, "East"), (5, None)]


def test_a_value_that_a_download_could_not_hold_comes_as_text():
    assert answer("SELECT INTERVAL 90 SECONDS, epoch_ms(ts), NULL, [node] FROM river") == [
        ("00:01:30", "1970-01-01 00:00:06", None, [6])
    ]


def test_columns_get_names_of_their_own():
    prepared = SANDBOX.prepare("SELECT r.node, s.node, 1 AS report, 2 AS provisional FROM rain r, soil s")
    assert prepared.schema.names == ["node", "node_1", "report_1", "provisional_1"]


@pytest.mark.parametrize(
    ("select", "at", "problem"),
    [
        ("SELECT 'é', mmm FROM rain", "mmm", "there is no column mmm; did you mean mm?"),
        ("SELECT r.depth FROM rain r", "r.depth", "depth"),
        ("SELECT mm FROM rian", "rian", "there is no table rian; did you mean rain?"),
        ("SELECT abz(mm) FROM rain", "abz", "there is no function abz; did you mean abs?"),
        ("SELECT mm, count(*) FROM rain", "mm", "must appear in the GROUP BY"),
        ("SELECT node FROM rain, soil", "node", "rain.node"),
        ("SELECT mm FROM FROM", "FROM$", "syntax error"),
        ("SELECT mm * random() FROM rain", "random", "is random"),
        ("SELECT now()", "now", "reads the clock"),
        ("SELECT mm FROM rain WHERE CURRENT_DATE > DATE '2020-01-01'", "CURRENT_DATE", "reads the clock"),
        ("SELECT (1).setseed()", "", "is random"),
        ("SELECT system.main.uuid()", "system", "is random"),
        ("SELECT current_setting('threads')", "current_setting", "asks about the SQL engine"),
        ("SELECT approx_count_distinct(mm) FROM rain", "approx", "use the exact aggregate"),
        ("SELECT mm FROM rain USING SAMPLE 1", "", "a sample is random"),
        ("SELECT mm FROM rain TABLESAMPLE 10%", "", "a sample is random"),
        ("SELECT rowid FROM rain", "rowid", "order of rows"),
        ("SELECT * FROM read_csv('/etc/passwd')", "read_csv", "reads a file"),
        ("SELECT * FROM query('SELECT random()')", "query", "reads a file or"),
        ("SELECT * FROM 'nodes.csv'", "'nodes", "looks like a file"),
        ("SELECT * FROM information_schema.tables", "information", "without a schema"),
        ("WITH duckdb_tables AS (FROM duckdb_tables) FROM duckdb_tables", r"duckdb_tables\)", "no table"),
        ("FROM (WITH pg_settings AS (SELECT 1) SELECT 1), pg_settings", "pg_settings$", "no table"),
        ("SELECT * FROM (DESCRIBE rain)", "", "may read only"),
        ("WITH gone AS (DELETE FROM rain RETURNING *) SELECT 1", "", "may not change a table"),
        ("SELECT 1; SELECT 2", "2", "a single SELECT"),
        ("SET threads = 4", "SET", "a single SELECT"),
        ("COPY rain TO 'out.csv'", "COPY", "a single SELECT"),
        ("SELECT $1", r"\$1", "no parameters"),
        ("SELECT 1\0; SELECT 2", "\0", "not text"),
        ("SELECT 1 FROM rain POSITIONAL JOIN soil", "", "POSITIONAL JOIN depends"),
    ],
)
def test_a_refusal_says_what_is_wrong_and_where(select, at, problem):
    error = refusal(select)
    assert problem in error.problem
    assert re.match(at, select[error.column - 1 :])


@pytest.mark.parametrize(
    "select",
    [
        "SELECT node, max(mm) AS mm FROM rain GROUP BY node ORDER BY max(mm) DESC, node LIMIT 5",
        "SELECT catchment, sum(mm) AS total FROM rain GROUP BY ALL ORDER BY total DESC, 1 LIMIT 1",
        "SELECT node, x, max(mm) FROM rain GROUP BY node, x ORDER BY 3, node LIMIT 1",
        "SELECT * FROM rain ORDER BY mm DESC, node, ts LIMIT 3",
        "SELECT mm FROM rain ORDER BY mm DESC LIMIT 1",
        "SELECT max(mm) FROM rain LIMIT 1",
        "SELECT * FROM (SELECT node, max(mm) AS m FROM rain GROUP BY node) ORDER BY m, node LIMIT 1",
        "SELECT 1 WHERE EXISTS (SELECT mm FROM rain LIMIT 1)",
        "SELECT DISTINCT ON (node) node, mm FROM rain ORDER BY node, ts DESC",
        "SELECT node, last(mm ORDER BY ts), any_value(catchment) FROM rain GROUP BY node",
        "SELECT string_agg(DISTINCT node::TEXT, ',' ORDER BY node::TEXT) FROM rain",
        "SELECT name, arg_max(level, ts) FROM river GROUP BY name",
        "SELECT level - lag(level) OVER (PARTITION BY name ORDER BY ts) FROM river",
        "SELECT node, rank() OVER (ORDER BY mm), sum(mm) OVER (PARTITION BY catchment) FROM rain",
        "SELECT r.node, s.ts FROM rain r ASOF JOIN soil s ON r.catchment = s.catchment AND r.ts >= s.ts",
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3) SELECT * FROM n",
        "WITH wet AS (FROM rain), wetter AS (FROM wet) SELECT count(*) FROM wetter, range(3)",
    ],
)
def test_an_order_that_leaves_no_tie_is_admitted(select):
    assert answer(select)


def test_a_place_counts_from_the_start_of_the_statement():
    select = "SELECT mm\n  FROM snow"
    with pytest.raises(QueryError, match="line 3, column 8: there is no table snow"):
        SANDBOX.prepare(select, f"CREATE QUERY q AS\n{select} WINDOW TUMBLING (SIZE 1 HOUR)")


def test_a_with_name_hides_only_what_duckdb_takes_it_to_hide():
    """Python's lower case of the Kelvin sign is k, but DuckDB's is not."""
    select = 'WITH "duc\u212adb_tables" AS (SELECT 1) SELECT * FROM duckdb_tables'
    assert "there is no table duckdb_tables" in refusal(select).problem
    assert answer('WITH "Rain" AS (SELECT 1) SELECT * FROM rAIN') == [(1,)]


def test_contains_is_within_the_other_way_round():
    select = "SELECT DISTINCT node, district FROM rain LEFT JOIN districts ON ST_Contains(geometry, pos)"
    assert sorted(answer(select)) == [(1, "West"), (3, "East"), (5, None)]


@pytest.mark.parametrize(
    ("select", "advice"),
    [
        ("SELECT ^time_bucket(INTERVAL 1 MINUTE, ts), avg(mm) FROM rain GROUP BY 1", "ts // 60000 * 60000"),
        ("SELECT ^time_bucket('1 minute', ts) FROM rain", "WINDOW TUMBLING (SIZE 1 MINUTE)"),
        ("SELECT ^date_trunc('minute', ts) FROM rain", "WINDOW TUMBLING (SIZE 1 MINUTE)"),
        ("SELECT ^window_start, avg(mm) FROM rain GROUP BY window_start", "leave window_start out"),
        ("SELECT ^r.window_end FROM rain r", "leave window_end out"),
        ("SELECT ^window_start() FROM rain", "each report says its window_start"),
        ("SELECT ^ST_Buffer(pos, 5) FROM rain", "ST_DWithin(a.pos, b.pos, metres)"),
        ("SELECT ^ST_Distance(pos) FROM rain", "ST_Distance(a.pos, b.pos)"),
        ("SELECT ^ST_Distance(x, y) FROM rain", "ST_Distance(a.pos, b.pos)"),
        ("SELECT ^ST_Contains(pos, geometry) FROM rain, districts", "ST_Contains(t.geometry, a.pos)"),
    ],
)
def test_a_habit_from_another_engine_is_answered_with_what_to_write(select, advice):
    error = refusal(select.replace("^", ""))
    assert advice in error.problem and error.column == select.index("^") + 1


def test_no_advice_is_given_where_the_mistake_is_another():
    select = "SELECT time_bucket(INTERVAL 1 MINUTE, epoch_ms(ts)) AS window_start, {} FROM river"
    assert answer(select.format("node")) == [("1970-01-01 00:00:00", 6)]
    assert "did you mean node?" in refusal(select.format("nod")).problem


@pytest.mark.parametrize(
    "item", ["mm.json_group_array()", "r.mm.approx_count_distinct()", "max(rowid.abs())"]
)
def test_a_chained_call_is_screened_like_any_other(item):
    assert "order of rows" in refusal(f"SELECT catchment, {item} FROM rain r GROUP BY catchment").problem


def test_only_the_joins_of_sql_reach_the_engine():
    assert "a join must be" in refusal("FROM rain r JOIN BY (TYPE right_semi) soil s ON r.x = s.x").problem
    for kind in ("LEFT", "RIGHT", "FULL", "FULL OUTER", "SEMI", "ANTI"):
        assert answer(f"SELECT r.node FROM rain r {kind} JOIN soil s ON r.x = s.x")
