import subprocess
import sys

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from meshjoin.query.algebra import disjunction, on_left
from meshjoin.query.code import MAX_DEPTH, TAG_BITS, Op, Predicate, Tag
from meshjoin.query.compile import compile_predicate, static_columns_of
from tests.query.sample import block, select_sql

TS = bytes([Tag.LEFT])


def op(operator: int) -> bytes:
    return bytes([operator << TAG_BITS | Tag.OPERATOR])


def test_a_threshold_takes_four_bytes():
    code = compile_predicate(block(select_sql("a.mm > 8")).own[0], ())
    assert len(code) == 4
    assert [Predicate(code).holds((0, mm), ()) for mm in (80, 81)] == [False, True]


def test_the_filters_of_both_sides_merge_into_one_program_over_one_row():
    own = block(select_sql("a.temp < a.y AND b.temp > b.elevation + 50", tables=("soil", "soil"))).own
    either = disjunction(*map(on_left, own))
    columns = static_columns_of(either)
    assert columns == ("elevation", "y")
    predicate = Predicate(compile_predicate(either, columns))
    assert [predicate.holds((0, 10, 5, 0, temp), ()) for temp in (4, 5, 60, 61)] == [True, False, False, True]


def test_a_long_list_does_not_count_as_deep():
    evens = ", ".join(map(str, range(0, 1000, 2)))
    predicate = Predicate(compile_predicate(block(select_sql(f"a.ts IN ({evens})")).own[0], ()))
    assert predicate.holds((998,), ()) and not predicate.holds((997,), ())


@pytest.mark.parametrize(
    "code",
    [
        pytest.param(b"", id="empty"),
        pytest.param(TS, id="leaves a number"),
        pytest.param(op(Op.TRUE) * 2, id="leaves two values"),
        pytest.param(TS + op(Op.LT), id="underflow"),
        pytest.param(TS + TS + op(Op.AND), id="wrong types"),
        pytest.param(op(31), id="unknown operator"),
        pytest.param(op(Op.TRUE) + b"\x80", id="truncated"),
        pytest.param(TS + b"\x82" * 10 + b"\x01" + op(Op.LT), id="overlong constant"),
        pytest.param(TS + TS + op(Op.ABS) * MAX_DEPTH + op(Op.LT), id="deep nesting"),
        pytest.param(op(Op.TRUE) * (MAX_DEPTH + 1) + op(Op.AND) * MAX_DEPTH, id="deep stack"),
    ],
)
def test_malformed_code_is_refused(code):
    with pytest.raises(ValueError):
        Predicate(code)


@settings(max_examples=500, deadline=None, derandomize=True)
@given(st.lists(st.sampled_from([TS, b"\x01", b"\x0a", *map(op, Op)]) | st.binary(max_size=1), max_size=8))
def test_any_bytes_are_refused_or_give_a_truth_value(instructions):
    try:
        predicate = Predicate(b"".join(instructions))
    except ValueError:
        return
    row = tuple(range(4096))
    assert isinstance(predicate.holds(row, row), bool)


def test_a_node_pays_for_no_heavy_import():
    script = "import sys, meshjoin.query.code; sys.exit(bool({'numpy', 'sqlglot'} & set(sys.modules)))"
    subprocess.run([sys.executable, "-c", script], check=True)
