"""With no column and no aggregate, DuckDB's GROUP BY ALL does not group."""

import pytest

from tests.stories.mesh import STORM, line_of, summary


@pytest.mark.parametrize(
    ("items", "rows"),
    [("count(*) OVER () AS n", 6), ("'wet' AS a", 6), ("'wet' AS a, count(*) AS n", 1), ("node", 2)],
)
def test_a_select_that_is_not_grouped_after_all_keeps_a_row_for_each_reading(items, rows):
    mesh = line_of("base", "rain rain", seconds=120)
    mesh.running(summary("q", f"SELECT {items} FROM rain WHERE mm > 1 GROUP BY ALL")).measure(**STORM)
    mesh.keeps_every_promise()
    assert mesh.reports()[-1].total_rows == rows
