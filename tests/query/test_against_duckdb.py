"""Random queries mean the same in numpy, in node code and in DuckDB, and bounds never hide a match."""

from itertools import product

import numpy as np
import pytest
from hypothesis import given, reject, settings
from hypothesis import strategies as st

from meshjoin.query.algebra import conjunction
from meshjoin.query.boxes import Boxes, Readings
from meshjoin.query.code import Predicate
from meshjoin.query.compile import compile_predicate, static_columns_of
from meshjoin.query.join import Join
from tests.query import sample
from tests.query.sample import STATIONS, bag, duckdb_answer, select_sql
from tests.query.strategies import conditions, measurements, table_pairs

predicates = table_pairs.flatmap(lambda tables: st.tuples(st.just(tables), conditions(tables)))
thorough = settings(max_examples=200, deadline=None, derandomize=True)


def admitted(select: str) -> Join:
    """Of these conditions, only one that could overflow is left to the base, and that takes a product."""
    query = sample.query(select)
    if any("left to the base" in note for note in query.notes):
        assert "*" in select or "ST_DWithin" in select
        reject()
    return Join(query.blocks[0], sample.DEPLOYMENT)


def matches_on_a_node(join: Join, measured: Readings) -> list[tuple[int, int]]:
    whole = conjunction(join.block.static, *join.block.own, join.block.joint)
    columns = static_columns_of(whole)
    predicate = Predicate(compile_predicate(whole, columns))
    rows = [
        (int(ts), *join.static_row(index, columns), *values.tolist())
        for index, ts, values in zip(*measured, strict=True)
    ]
    kinds = [STATIONS[index].kind for index in measured.indexes]
    sides = ([i for i, kind in enumerate(kinds) if kind == table] for table in join.block.tables)
    return [(i, j) for i, j in product(*sides) if predicate.holds(rows[i], rows[j])]


def boxes_around(measured: Readings) -> Boxes:
    lo, hi = np.full((len(STATIONS), 2), 32_767), np.full((len(STATIONS), 2), -32_768)
    np.minimum.at(lo, measured.indexes, measured.values)
    np.maximum.at(hi, measured.indexes, measured.values)
    return Boxes(lo, hi)


def pairs_of(a: np.ndarray, b: np.ndarray) -> list[tuple[int, int]]:
    return sorted(zip(a.tolist(), b.tolist(), strict=True))


@thorough
@given(predicates, measurements)
def test_the_base_and_the_nodes_find_the_matches_that_duckdb_finds(predicate, measured):
    tables, where = predicate
    join = admitted(select_sql(where, tables=tables))
    truth = sorted(bag(duckdb_answer(select_sql(where, "a.i, b.i", tables), measured)))
    assert pairs_of(*join.matches(measured, measured)) == truth
    assert matches_on_a_node(join, measured) == truth


@thorough
@given(predicates, measurements)
def test_bounds_never_rule_out_a_match(predicate, measured):
    join = admitted(select_sql(predicate[1], tables=predicate[0]))
    i, j = join.matches(measured, measured)
    a, b = measured.indexes[i], measured.indexes[j]
    boxes = boxes_around(measured)
    for span in (None, (int(measured.ts.min()), int(measured.ts.max()) + 1)):
        may = join.may_match(boxes, boxes, span=span)
        assert set(pairs_of(a, b)) <= set(pairs_of(join.left[may], join.right[may]))
    assert join.may_pass(0, boxes)[a].all() and join.may_pass(1, boxes)[b].all()


@thorough
@given(predicates, measurements)
def test_bounds_that_are_points_give_the_exact_answer(predicate, measured):
    join = admitted(select_sql(predicate[1], tables=predicate[0]))
    indexes, first = np.unique(measured.indexes, return_index=True)
    single = Readings(indexes, np.full(len(first), 5), measured.values[first])
    i, j = join.matches(single, single)
    may = join.may_match(boxes_around(single), boxes_around(single), span=(5, 6))
    assert pairs_of(join.left[may], join.right[may]) == pairs_of(indexes[i], indexes[j])


@pytest.mark.parametrize("comparator", ["<", "<=", ">", ">=", "=", "<>"])
@pytest.mark.parametrize("threshold", ["0.15", "-0.15", "0.10"])
def test_a_threshold_finer_than_its_column_is_rounded_the_right_way(comparator, threshold):
    measured = sample.readings(*((1, 0, mm, 0) for mm in range(-3, 4)), (2, 0, 0, 0))
    where = f"a.mm {comparator} {threshold}"
    truth = sorted(bag(duckdb_answer(select_sql(where, "a.i, b.i"), measured)))
    assert pairs_of(*sample.join(select_sql(where)).matches(measured, measured)) == truth
