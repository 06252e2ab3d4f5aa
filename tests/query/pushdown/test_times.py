"""A query is said to read no times only if it gives the same rows whenever its readings were taken."""

from contextlib import suppress
from random import Random

import pytest

from meshjoin.query.model import QueryError
from tests.query.pushdown.basin import answer, plan, random_readings, rows_of
from tests.query.pushdown.random_sql import RandomSql


@pytest.mark.parametrize(
    "select",
    [
        "SELECT median(mm) FROM rain",
        "SELECT count(ts) FROM rain",
        "SELECT mm, count(*) FROM (SELECT * FROM rain) GROUP BY 1",
        "SELECT r.node, s.node, count(*) FROM rain r JOIN soil s ON r.mm > s.saturation GROUP BY 1, 2",
        "SELECT node, max(mm) FROM rain GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
    ],
)
def test_these_read_none(select):
    assert not plan(select).reads_times


@pytest.mark.parametrize(
    "select",
    [
        "SELECT TS FROM rain",
        "SELECT * FROM rain",
        "SELECT r.* FROM rain r",
        "SELECT count(*) FROM (SELECT DISTINCT * FROM rain)",
        "SELECT count(DISTINCT r) FROM rain r",
        "SELECT max(COLUMNS('t.')) FROM rain",
        "SELECT max(#2) FROM rain",
        "SELECT median(b) FROM rain r(a, b)",
        "SELECT count(*) FROM rain JOIN soil USING (ts)",
        "SELECT count(*) FROM rain a NATURAL JOIN rain b",
        "SELECT first(mm) FROM rain",
        "SELECT median(mm) FROM rain WHERE ts % 2 = 0",
    ],
)
def test_these_may(select):
    assert plan(select).reads_times


def test_nor_does_any_random_query_that_is_said_not_to():
    random, checked = Random(1), 0
    for _ in range(120):
        with suppress(QueryError):
            if not (query := plan(RandomSql(random).select())).reads_times:
                readings, checked = random_readings(random), checked + 1
                both = (
                    answer(query.select, each) for each in (readings, readings._replace(ts=0 * readings.ts))
                )
                assert rows_of(next(both), False) == rows_of(next(both), False), query.select
    assert checked > 20
