import tracemalloc

import numpy as np
import pytest

from meshjoin.query.boxes import Boxes, Readings
from meshjoin.query.code import Op
from meshjoin.query.compile import static_columns_of
from meshjoin.query.join import CHUNK_PAIRS
from meshjoin.query.model import TRUE, Constant, Measured, Operation
from meshjoin.query.rows import unique_rows
from tests.query.sample import SENSORS, STATIONS, bag, block, duckdb_answer, join, select_sql


def everywhere(lo: int, hi: int) -> Boxes:
    return Boxes(np.full((len(STATIONS), 2), lo), np.full((len(STATIONS), 2), hi))


def node_pairs(on: str, tables: tuple[str, str] = ("rain", "soil")) -> list[tuple[int, int]]:
    found = join(select_sql(on=on, tables=tables))
    return [(STATIONS[a].node, STATIONS[b].node) for a, b in zip(found.left, found.right, strict=True)]


def downpour(per_station: int) -> Readings:
    indexes = np.repeat(SENSORS, per_station)
    values = np.random.default_rng(1).integers(0, 1000, (len(indexes), 2)) + 100 * indexes[:, None]
    return Readings(indexes, np.arange(len(indexes)), values)


def test_conjuncts_are_split_by_what_they_mention():
    split = block(select_sql("(a.mm > 8 AND b.x = 0) AND b.ts > b.y AND a.mm > b.y", on="a.x < b.x"))
    assert split.static == block(select_sql("a.x < b.x AND b.x = 0")).static != TRUE
    assert split.own[0] == Operation(Op.LT, (Constant(80), Measured(0, 0)))
    assert static_columns_of(split.own[1]) == static_columns_of(split.joint) == ("y",)


@pytest.mark.parametrize("term", ["a.x = 1 OR a.mm > 2", "a.x = 1 OR a.ts = 1"])
def test_a_conjunct_with_a_measured_column_never_narrows_the_sources(term):
    assert block(select_sql(term)).static == TRUE


def test_distance_is_inclusive():
    assert node_pairs("ST_DWithin(a.pos, b.pos, 5)") == [(2, 3), (2, 9), (7, 8), (12, 3)]
    assert node_pairs("ST_DWithin(a.pos, b.pos, 4.999)") == [(2, 9)]
    assert node_pairs("ST_DWithin(a.pos, b.pos, -5)") == []


def test_a_self_join_pairs_a_station_with_itself():
    assert node_pairs("a.owner = b.owner", ("rain", "rain")) == [(2, 2), (2, 12), (7, 7), (12, 2), (12, 12)]


def test_sources_are_the_stations_of_the_static_pairs():
    sources = join(select_sql("a.mm > 1 AND ST_DWithin(a.pos, b.pos, 2)")).sources
    assert [STATIONS[index].node for index in np.flatnonzero(sources)] == [2, 9]


@pytest.mark.parametrize(
    ("where", "left", "right", "expected"),
    [
        ("a.mm > 2 AND a.mm > 2 * (100 - b.saturation)", (0, 20), (-32_768, 32_767), False),
        ("a.mm > 2 AND a.mm > 2 * (100 - b.saturation)", (0, 21), (0, 9895), False),
        ("a.mm > 2 AND a.mm > 2 * (100 - b.saturation)", (0, 21), (0, 9896), True),
        ("abs(a.mm - b.temp) > 21", (100, 300), (9, 31), False),
        ("abs(a.mm - b.temp) > 21", (99, 300), (9, 31), True),
        ("abs(a.mm - b.temp) > 21", (100, 301), (9, 31), True),
        ("a.mm * a.mm < 0", (-10, 10), (0, 0), False),
        ("NOT (a.mm BETWEEN 1 AND 2 OR b.temp = 7)", (10, 20), (0, 9), False),
        ("TRUE", (1, 0), (0, 9), False),
        ("TRUE", (0, 9), (1, 0), False),
    ],
)
def test_bounds_are_tight(where, left, right, expected):
    may = join(select_sql(where)).may_match(everywhere(*left), everywhere(*right))
    assert may.tolist() == [expected] * 9


def test_bounds_can_be_asked_of_some_pairs_and_a_span():
    late = join(select_sql("a.ts >= 1000 * a.node"))
    boxes = everywhere(0, 0)
    assert late.may_match(boxes, boxes, np.array([3, 0]), span=(0, 7000)).tolist() == [False, True]
    assert late.may_match(boxes, boxes, np.array([3, 0]), span=(0, 7001)).tolist() == [True, True]


def test_may_pass_asks_only_of_one_side_and_its_table():
    both = join(select_sql("a.mm > a.elevation AND b.temp > 99 AND a.mm > b.temp"))
    assert np.flatnonzero(both.may_pass(0, everywhere(0, 30))).tolist() == [4, 7]
    assert not both.may_pass(1, everywhere(0, 30)).any()


@pytest.mark.parametrize("where", ["a.mm > 5 * b.saturation + 50", "a.mm > 110", "b.ts - a.ts = b.temp"])
def test_a_join_of_many_chunks_loses_nothing(where):
    measured = downpour(per_station=150)
    assert 4 * CHUNK_PAIRS < 9 * 150**2
    i, j = join(select_sql(where)).matches(measured, measured)
    truth = sorted(bag(duckdb_answer(select_sql(where, "a.i, b.i"), measured)))
    assert truth and sorted(zip(i.tolist(), j.tolist(), strict=True)) == truth


def test_twenty_million_candidates_need_little_memory():
    measured, rare = downpour(per_station=1500), join(select_sql("a.mm = b.temp AND a.mm > b.saturation"))
    tracemalloc.start()
    rare.matches(measured, measured)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes < 10_000_000


@pytest.mark.parametrize("spread", [1, 2**61])
def test_distinct_rows_whether_or_not_they_pack_into_one_integer(spread):
    rows = np.random.default_rng(2).integers(-3, 4, (500, 3)) * spread
    assert unique_rows(rows).tolist() == np.unique(rows, axis=0).tolist()
