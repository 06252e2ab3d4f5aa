"""Totals over a lookup table in which some stations have several rows, drawn and held against DuckDB."""

from random import Random

import pytest

from tests.query.pushdown.basin import checked
from tests.query.pushdown.lookup_rows import drawn


@pytest.mark.parametrize("seed", range(60))
def test_nodes_add_it_up_rightly(seed):
    query = checked(drawn(Random(seed)))
    assert query.over_partials, query.notes
