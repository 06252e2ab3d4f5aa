"""The fast path for plain listings gives DuckDB's own rows and types."""

from collections import Counter
from random import Random

import numpy as np
import pytest

from meshjoin.query.answers import pair_listing
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.sandbox.process import QueryFailed
from tests.query.pushdown.basin import DEPLOYMENT, chosen, plan, random_readings

PAIRS = "FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 5)"


def bag(table):
    return Counter(map(repr, table.to_pylist()))


@pytest.mark.parametrize(
    "select",
    [
        f"SELECT r.node, r.ts, mm, s.node, s.ts, temp, saturation {PAIRS} WHERE mm > saturation",
        f"SELECT DISTINCT r.zone, s.name, s.bank, r.pos {PAIRS} WHERE r.name LIKE '%r%' OR temp > 2",
        "SELECT DISTINCT b.mm, a.node AS One FROM rain a, rain b WHERE a.ts < b.ts",
        "SELECT zone, level, mm FROM river JOIN rain USING (zone)",
    ],
)
def test_rows_and_revisions_are_those_that_duckdb_gives(select):
    answerer, random, rows = Answerer(plan(select), DEPLOYMENT), Random(1), 0
    fast = answerer.pair_listing
    for _ in range(10):
        readings = random_readings(random)
        is_new = np.array([random.random() < 0.3 for _ in readings.ts])
        whole, earlier = answerer.answer(readings), answerer.answer(chosen(readings, ~is_new))
        assert fast.to_arrow(fast.rows(readings)).schema == whole.schema
        assert (bag(fast.to_arrow(fast.rows(readings))), fast.count(readings)) == (bag(whole), len(whole))
        assert bag(fast.to_arrow(fast.rows(readings, is_new))) == bag(whole) - bag(earlier)
        rows += len(whole)
    assert rows


@pytest.mark.parametrize(
    "select",
    [
        f"SELECT mm + 1, temp {PAIRS}",
        f"SELECT * {PAIRS}",
        f"SELECT mm, temp {PAIRS} ORDER BY mm",
        f"SELECT mm, temp {PAIRS} WHERE sqrt(abs(mm)) > temp",
        f"SELECT mm, temp {PAIRS} JOIN crews c ON c.zone = r.zone",
    ],
)
def test_anything_more_is_left_to_duckdb(select):
    assert Answerer(plan(select), DEPLOYMENT).pair_listing is None


def test_a_window_with_too_many_rows_fails_before_they_are_made(monkeypatch):
    monkeypatch.setattr(pair_listing, "MOST_ROWS", 3)
    fast = Answerer(plan("SELECT mm, temp FROM rain, soil"), DEPLOYMENT).pair_listing
    with pytest.raises(QueryFailed, match="more than 3 rows"):
        fast.count(random_readings(Random(1)))
