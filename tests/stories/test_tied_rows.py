"""Every strategy gives a tie to the smallest row, while a gauge is away and after it is back."""

import pytest

from tests.support.mesh import columns_of, summary

PAIRS = "FROM rain r JOIN soil s ON r.x + 180 = s.x WHERE r.mm > 8 AND s.saturation > 80"
QUERIES = {
    "cut": (f"SELECT DISTINCT -s.node AS a {PAIRS} LIMIT 1", [-5]),
    "one_each": (f"SELECT DISTINCT ON (r.node) -s.node AS a, r.node {PAIRS} ORDER BY r.mm", [-5, -5]),
    "wettest": (f"SELECT arg_max(s.node, saturation) AS a, r.node {PAIRS} GROUP BY r.node", [3, 3]),
    "numbered": (f"SELECT s.node AS a {PAIRS} QUALIFY row_number() OVER (ORDER BY r.mm) = 1", [3]),
    "totals": ("SELECT -node AS a, max(mm) FROM rain GROUP BY node ORDER BY 2 DESC LIMIT 1", [-2]),
}


@pytest.mark.parametrize("strategy", ["auto", "ship-all", "filter-only", "at-base", "path"])
def test_the_smallest_row_wins(strategy):
    mesh = columns_of("base", "rain rain", "soil soil soil", seconds=180)
    mesh.running(*(summary(name, sql) for name, (sql, _) in QUERIES.items()), strategy=strategy, until_s=1)
    mesh.measure(rain=9.0, soil=50.0)
    mesh.measure(at=[3, 5], soil=90.0)
    mesh.run_to(mesh.deployment.settings.warmup_ms // 1000).fault("sleep", 2, for_s=100)
    mesh.keeps_every_promise()
    last = {report.query: report for report in mesh.reports()}
    for name, (_, values) in QUERIES.items():
        assert mesh.archive.rows(last[name])["a"].to_pylist() == values
