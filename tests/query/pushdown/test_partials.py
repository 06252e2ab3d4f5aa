"""What a `Join` does for blocks of one table, for flags and for totals."""

from random import Random

import numpy as np
import pytest

from meshjoin.query.boxes import Boxes, Readings
from meshjoin.query.join import CHUNK_PAIRS, Join
from tests.query.pushdown.basin import DEPLOYMENT, STATIONS, chosen, plan, random_readings

PAIRS = "FROM rain r JOIN river v ON TRUE"
GAUGE, RIVER = (next(i for i, s in enumerate(STATIONS) if s.kind == kind) for kind in ("rain", "river"))


def join(select: str) -> Join:
    return Join(plan(select).blocks[0], DEPLOYMENT)


def test_one_table_pairs_each_station_with_itself_and_ignores_the_right_boxes():
    wet = join("SELECT node, ts FROM rain WHERE zone = 1 AND mm > 1")
    assert [STATIONS[index].node for index in wet.left] == [2, 12] and (wet.left == wet.right).all()
    lo, hi = np.zeros((2, len(STATIONS), 2), np.int64)
    hi[wet.left] = [[10], [11]]
    assert wet.may_match(Boxes(lo, hi), Boxes(lo + 1, lo)).tolist() == [False, True]


@pytest.mark.parametrize("tables", ["FROM rain r", PAIRS])
def test_the_partials_of_some_pairs_and_of_the_rest_add_up(tables):
    sums, readings = join(f"SELECT sum(r.mm) {tables}"), random_readings(Random(1))
    every = np.arange(len(sums.left))
    parts = [sums.partials(readings, pairs) for pairs in (every[:3], every[3:])]
    assert all(parts) and not sums.partials(readings, every[:0])
    for index, whole in sums.partials(readings).items():
        assert tuple(np.sum([part.get(index, (0, 0)) for part in parts], axis=0)) == whole


def test_a_sum_over_many_chunks_is_exact_beyond_64_bits():
    each = 400
    assert each * each > 4 * CHUNK_PAIRS
    values = np.array([[-32_768, 0], [32_767, 0]]).repeat(each, axis=0)
    readings = Readings(np.array([GAUGE, RIVER]).repeat(each), np.arange(2 * each), values)
    product = -32_768 * 32_767**3
    sums = join(f"SELECT sum(mm * level * level * level), min(mm * level * level * level) {PAIRS}")
    assert sums.partials(readings) == {GAUGE: (each * each, each * each * product, product)}


@pytest.mark.parametrize(
    ("where", "directions"),
    [
        ("mm > 1 AND level < 1", (1, -1)),
        ("mm > 0.2 AND mm > 2 * (1 - level)", (1, 1)),
        ("NOT (-0.5 * mm < level OR level > v.bank)", (-1, -1)),
        ("mm > 1", (1, 1)),
        ("mm BETWEEN 1 AND 2 AND level = 1", (0, 0)),
        ("abs(mm - level) > 1", (0, 0)),
        ("mm * level > 1", (0, 0)),
    ],
)
def test_where_there_is_a_direction_one_extreme_reading_raises_the_same_flags(where, directions):
    flags = join(f"SELECT DISTINCT v.node {PAIRS} WHERE {where}")
    assert (flags.direction(0), flags.direction(1)) == directions
    for seed in range(20):
        readings = random_readings(Random(seed))
        is_river = np.array([station.kind == "river" for station in STATIONS])[readings.indexes]
        signed = readings.values[:, 0] * np.where(is_river, directions[1], directions[0])
        best = np.full(len(STATIONS), -(2**15))
        np.maximum.at(best, readings.indexes, signed)
        assert flags.partials(chosen(readings, signed == best[readings.indexes])) == flags.partials(readings)


@pytest.mark.parametrize(
    "select", ["SELECT count(*) FROM rain WHERE mm > 1", "SELECT DISTINCT node FROM soil WHERE temp > 1"]
)
def test_there_is_no_direction_for_totals_or_for_a_table_of_two_columns(select):
    assert join(select).direction(0) == 0
