"""Whatever the query and the readings, what a plan keeps at home does not change DuckDB's answer."""

from collections import Counter
from random import Random

import duckdb
import pytest

from meshjoin.query.model import QueryError
from tests.query.pushdown.basin import answer, check_promise, plan, random_readings
from tests.query.pushdown.random_sql import RandomSql

QUERIES_PER_SEED = 60
WINDOWS_PER_QUERY = 3


def check_queries(seed: int) -> Counter[str]:
    """Counts the kinds of result among the queries for which some rows came while some readings did not."""
    random, telling = Random(seed), Counter[str]()
    for _ in range(QUERIES_PER_SEED):
        select = RandomSql(random).select()
        try:
            query = plan(select)
        except QueryError:
            with pytest.raises(duckdb.Error):
                answer(select, random_readings(random))
            continue
        if any([all(check_promise(query, random)) for _ in range(WINDOWS_PER_QUERY)]):
            telling.update({type(block.result).__name__ for block in query.blocks})
    return telling


@pytest.mark.parametrize("seed", range(3))
def test_random_queries_give_the_same_rows_from_what_the_mesh_sends(seed):
    assert check_queries(seed).keys() - {"Extremes"} == {"Matches", "Flags", "Totals"}
