"""Each wall is tried alone: the worker without the screening, and then the screening by fuzzing."""

import os
import signal
from contextlib import suppress
from pathlib import Path

import duckdb
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from meshjoin.query.model import QueryError
from meshjoin.query.sandbox.process import QueryFailed, ask
from meshjoin.query.sandbox.session import Sandbox
from tests.support.catchments import BASIN, STORM

SANDBOX = Sandbox(BASIN)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM read_text('{folder}/secret.csv')",
        "SELECT * FROM '{folder}/secret.csv'",
        "SELECT * FROM glob('{folder}/*')",
        "SELECT * FROM read_csv('http://127.0.0.1:9/a.csv')",
        "COPY (SELECT 1) TO '{folder}/out.csv'",
        "ATTACH '{folder}/out.db'",
        "SET enable_external_access = true",
        "SELECT 1; DROP MACRO ST_DWithin",
        "WITH gone AS (DELETE FROM nodes RETURNING *) SELECT 1",
        "SELECT * FROM tables",  # a Python variable in the worker
    ],
)
def test_the_worker_is_shut_in_even_without_the_screening(sql, tmp_path):
    (tmp_path / "secret.csv").write_text("a\n1\n")
    with pytest.raises(QueryFailed, match=r"disabled by config|a single SELECT|read-only|does not exist"):
        ask("run", sql.format(folder=tmp_path), {"nodes": SANDBOX.nodes})
    assert [path.name for path in tmp_path.iterdir()] == ["secret.csv"]


@pytest.mark.parametrize(
    ("sql", "limit_s", "reason"),
    [
        ("SELECT count(*) FROM range(100000000000) a(i) WHERE i % 7 = 3", 0.2, "processor time"),
        ("SELECT length(repeat('x', 2000000000))", 5, "memory"),
        ("SELECT length(range(500000000))", 5, "memory"),
        ("SELECT * FROM range(10000000)", 5, "larger than 64 MB"),
    ],
)
def test_a_query_that_overruns_fails_alone(sql, limit_s, reason):
    with pytest.raises(QueryFailed, match=reason):
        ask("run", sql, {}, limit_s=limit_s)
    assert ask("run", "SELECT 1 AS one", {}).to_pylist() == [{"one": 1}]


def test_no_query_is_blamed_for_a_worker_that_was_killed():
    ask("run", "SELECT 1", {})
    children = [
        pid for path in Path("/proc/self/task").glob("*/children") for pid in path.read_text().split()
    ]
    workers = [int(pid) for pid in children if b"sandbox.worker" in Path(f"/proc/{pid}/cmdline").read_bytes()]
    assert workers
    for pid in workers:
        os.kill(pid, signal.SIGKILL)
    assert ask("run", "SELECT 1 AS one", {}).to_pylist() == [{"one": 1}]


def catalog_names(condition: str) -> list[str]:
    sql = f"SELECT function_name FROM duckdb_functions() GROUP BY ALL HAVING {condition} ORDER BY ALL"
    return [name for (name,) in duckdb.sql(sql).fetchall()]


def test_every_function_that_duckdb_knows_to_be_unstable_is_refused():
    harmless = {
        "error",
        "make_timestamptz",
        "timezone",
        "timezone_hour",
        "timezone_minute",
    }  # the zone is UTC
    for name in set(catalog_names("bool_and(stability <> 'CONSISTENT')")) - harmless:
        with pytest.raises(QueryError, match=f"column 8: {name} (reads|is random|changes|asks)"):
            SANDBOX.prepare(f'SELECT "{name}"()')


def test_every_table_function_but_three_is_refused():
    for name in set(catalog_names("bool_or(function_type LIKE 'table%')")) - {
        "range",
        "generate_series",
        "unnest",
    }:
        with pytest.raises(QueryError, match="which a query may not"):
            SANDBOX.prepare(f'SELECT * FROM "{name}"()')


POISONS = [
    *("random()", '"RANDOM"()', "main.random()", "now()", "current_timestamp", "uuid()", "txid_current()"),
    *("(FROM read_text('/etc/hostname') SELECT size)", "(SELECT count(*) FROM duckdb_settings())"),
    *("(SELECT count(*) FROM sqlite_master)", "(FROM rain SELECT mm USING SAMPLE 1)", "ago(INTERVAL 1 DAY)"),
]
NESTS = [
    *("({})", "coalesce({}, NULL)", "CASE WHEN true THEN {} END", "[{}][1]", "({{'a': {}}}).a", "({})::TEXT"),
    *("(SELECT {})", "(WITH t AS (SELECT {} AS v) SELECT v FROM t)", "(SELECT 1 WHERE {} IS NULL)"),
    *("list_transform([1], lambda v: {})", "(SELECT 1 ORDER BY {})", "(SELECT count(*) FILTER ({} IS NULL))"),
    *("(FROM (VALUES ({})))", "(FROM unnest([{}]))", "(SELECT 1 UNION SELECT 1 WHERE {} IS NULL)"),
    *(
        "(SELECT rank() OVER w WINDOW w AS (ORDER BY {}))",
        "(SELECT * REPLACE ({} AS a) FROM (SELECT 1 AS a))",
    ),
    *("/* ' */ {} -- \"\n", "TRY({})", "(SELECT count(*) FROM nodes a JOIN nodes b ON {} IS NULL)"),
]


@given(st.sampled_from(POISONS), st.lists(st.sampled_from(NESTS), max_size=4))
@settings(max_examples=300, deadline=None)
def test_no_nesting_hides_what_is_forbidden(expression, nests):
    for nest in nests:
        expression = nest.format(expression)
    with pytest.raises(QueryError, match=r"random|clock|SQL engine|no table sqlite_master"):
        SANDBOX.prepare(f"SELECT {expression}")


FUNCTIONS = catalog_names("bool_or(function_type IN ('scalar', 'aggregate', 'macro'))")
ARGUMENTS = ["mm", "ts", "kind", "pos", "[node, 1]", "1", "0.5", "'/etc/passwd'", "NULL", "DATE '2020-01-02'"]


@given(st.sampled_from(FUNCTIONS), st.lists(st.sampled_from(ARGUMENTS), max_size=3))
@settings(max_examples=400, deadline=None)
def test_any_call_is_refused_or_gives_the_same_answer_twice(name, arguments):
    with suppress(QueryError, QueryFailed):
        prepared = SANDBOX.prepare(f'SELECT "{name}"({", ".join(arguments)}) FROM rain')
        assert str(SANDBOX.run(prepared, STORM)) == str(SANDBOX.run(prepared, STORM))


WORDS = (
    "SELECT FROM rain nodes mm * , ( ) ' \" ; -- /* */ $$ 1 é \ud800 \0 AS WITH LIMIT OVER UNION JOIN ON BY"
)


@given(st.lists(st.sampled_from([*WORDS.split(), "ORDER BY", "GROUP BY", "first(mm)"]), max_size=10))
@settings(max_examples=400, deadline=None)
def test_any_text_is_prepared_or_refused(words):
    with suppress(QueryError):
        SANDBOX.prepare(" ".join(["SELECT", *words]))
