"""The plans that only the base runs, drawn and held against DuckDB."""

from random import Random

import pytest

from meshjoin.query.logical import RowFlags
from meshjoin.query.pushdown import constants
from meshjoin.query.pushdown.driver import plan_for_base
from tests.query.pushdown import basin
from tests.query.pushdown.lookup_rows import BODIES, CONDITIONS, drawn

BY_RADIUS = "rain r JOIN crews c ON c.zone = r.zone JOIN soil s ON ST_DWithin(r.pos, s.pos, 3 * c.size)"


@pytest.fixture(autouse=True)
def for_the_base(monkeypatch):
    monkeypatch.setattr(basin, "plan_query", plan_for_base)
    monkeypatch.setattr(constants, "MOST_ROWS", 1)


@pytest.mark.parametrize("seed", range(30))
def test_totals_are_right_with_more_rows_than_a_node_could_have(seed):
    query = basin.checked(drawn(Random(seed)))
    assert query.over_partials, query.notes


@pytest.mark.parametrize("condition", CONDITIONS)
@pytest.mark.parametrize(
    "items", ["r.node, sum(mm * temp), max(mm)", "c.crew, count(*)", "s.node, min(mm)", "r.node"]
)
def test_or_where_each_row_has_its_own_radius(items, condition):
    query = basin.checked(f"SELECT {items} FROM {BY_RADIUS} WHERE {condition} GROUP BY 1")
    assert query.over_partials, query.notes


@pytest.mark.parametrize("condition", CONDITIONS[2:])
@pytest.mark.parametrize("body", [*BODIES[:6], BY_RADIUS])
def test_flags_show_which_row_matched(body, condition):
    query = basin.checked(f"SELECT DISTINCT r.node, c.crew, c.size FROM {body} WHERE {condition}")
    assert isinstance(query.blocks[0].result, RowFlags), query.notes
