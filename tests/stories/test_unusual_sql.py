"""SQL that DuckDB reads otherwise than it looks."""

import pytest

from tests.support.mesh import STORM, line_of, summary

DAYS = "(SELECT epoch_ms(ts)::DATE AS ts FROM rain)"


@pytest.mark.parametrize(
    ("items", "rows"),
    [("count(*) OVER () AS n", 6), ("'wet' AS a", 6), ("'wet' AS a, count(*) AS n", 1), ("node", 2)],
)
def test_a_select_that_is_not_grouped_after_all_keeps_a_row_for_each_reading(items, rows):
    mesh = line_of("base", "rain rain", seconds=120)
    mesh.running(summary("q", f"SELECT {items} FROM rain WHERE mm > 1 GROUP BY ALL")).measure(**STORM)
    mesh.keeps_every_promise()
    assert mesh.reports()[-1].total_rows == rows


@pytest.mark.parametrize("depth", [1, 2])
def test_an_order_that_follows_the_parentheses_counts_matches(depth):
    counted = "SELECT r.node, count(*) AS n FROM rain r JOIN soil s ON s.node + r.node > 4 GROUP BY 1"
    select = f"{'(' * depth}{counted}{')' * depth} ORDER BY count(*) DESC, r.node LIMIT 1"
    mesh = line_of("base", "rain rain", "soil soil", seconds=120)
    mesh.running(summary("q", select))
    mesh.measure(**STORM)
    mesh.run_to(280)
    assert mesh.archive.rows(mesh.reports()[-1]).to_pydict()["node"] == [2]


@pytest.mark.parametrize(
    ("item", "last"),
    [
        ("year(lag(epoch_ms(ts)::DATE) OVER (ORDER BY ts) + INTERVAL 1 DAY)", 1970),
        ("epoch_ms(ts) - lag(epoch_ms(ts)) OVER (ORDER BY ts) > INTERVAL 5 SECONDS", True),
        ("ts - lag(ts) OVER (ORDER BY ts) > INTERVAL 15 SECONDS", False),
        ("count(*) OVER (ORDER BY ts RANGE INTERVAL 10 SECONDS PRECEDING)", 2),
        ("ts - min(ts) OVER (ORDER BY epoch_ms(ts) RANGE INTERVAL 10 SECONDS PRECEDING)", 10_000),
        ("year(first(epoch_ms(ts)::DATE + INTERVAL 1 DAY ORDER BY ts) OVER ())", 1970),
        ("(SELECT max(year(ts + INTERVAL 1 DAY)) FROM (SELECT epoch_ms(ts)::DATE AS ts FROM rain))", 1970),
        ("last_value(ts) OVER (ORDER BY ts) - first_value(ts) OVER (ORDER BY ts) > INTERVAL 5 SECONDS", True),
        (f"(SELECT bool_and(ts + INTERVAL 1 DAY = DATE '1970-01-02') FROM {DAYS})", True),
        (f"(SELECT max(year(ts + INTERVAL 1 DAY)) FROM {DAYS}) + (ts < INTERVAL 1 DAY)::INT", 1971),
        (f"(SELECT bool_and(ts = DATE '1969-12-31' + INTERVAL 1 DAY) FROM {DAYS})", True),
        ("ts - lag(ts) OVER (ORDER BY ts) = INTERVAL 10 SECONDS", True),
    ],
)
def test_an_interval_is_milliseconds_only_beside_a_number_of_them(item, last):
    mesh = line_of("base", "rain", seconds=120)
    mesh.running(summary("q", f"SELECT {item} AS a FROM rain ORDER BY ts")).run_to(280)
    assert mesh.archive.rows(mesh.reports()[-1])["a"][-1].as_py() == last
