"""Normal forms are equal only for expressions that agree on every reading."""

from itertools import product
from random import Random

import pytest

from meshjoin.base.evidence.meaning import condition, spelt_out
from meshjoin.query.code import Op, Predicate
from meshjoin.query.compile import compile_predicate
from meshjoin.query.model import Constant, Measured, Operation
from tests.support.mesh import deployment_of, join_of, summary


def number(dice, depth):
    if not depth or dice.random() < 0.3:
        return dice.choice((Constant(dice.randint(-4, 4)), Measured(0, dice.randrange(2))))
    op = dice.choice((Op.ADD, Op.SUB, Op.MUL, Op.ABS))
    return Operation(op, tuple(number(dice, depth - 1) for _ in range(1 if op is Op.ABS else 2)))


def predicate(dice):
    if dice.random() < 0.2:
        return Operation(dice.choice((Op.AND, Op.OR)), (predicate(dice), predicate(dice)))
    return Operation(dice.choice((Op.LT, Op.LE, Op.EQ, Op.NE)), (number(dice, 2), number(dice, 1)))


def test_predicates_with_one_normal_form_pass_the_same_readings_on_a_node():
    dice, rows, passed = Random(1), [(0, *values) for values in product(range(-5, 6), repeat=2)], {}
    exprs = {predicate(dice) for _ in range(4_000)}
    for expr in exprs:
        holds = Predicate(compile_predicate(expr, ())).holds
        own = [bool(holds(row, row)) for row in rows]
        assert passed.setdefault(condition(expr, {}), own) == own, expr
    assert len(passed) < len(exprs) / 2, "many share a form"


@pytest.mark.parametrize(
    ("other", "is_same"),
    [("mm >= 7.1", True), ("2 * mm > 14.05", True), ("mm > 7 * node OR node = 2", True), ("mm >= 7", False)],
)
def test_a_threshold_means_the_same_however_it_is_written(other, is_same):
    deployment = deployment_of("base", "rain rain")
    joins = (join_of(summary("q", f"SELECT * FROM rain WHERE {w}"), deployment) for w in ("mm > 7", other))
    assert (len({spelt_out((join, join.block.own[0]), 1, True) for join in joins}) == 1) == is_same


def test_a_weight_has_a_normal_form_that_agrees_with_it():
    dice, rows, passed = Random(2), [(0, *values) for values in product(range(-5, 6), repeat=2)], {}
    for _ in range(3_000):
        less = Operation(Op.SUB, (d := number(dice, 2), Constant(dice.choice((1, 1, 1, 0, 2, -1)))))
        weight = Operation(Op.SUB, tuple(Operation(Op.ABS, (each,)) for each in (d, less)), is_step=True)
        expr = Operation(dice.choice((Op.LT, Op.EQ)), (weight, number(dice, 0)))
        holds = Predicate(compile_predicate(expr, ())).holds
        own = [bool(holds(row, row)) for row in rows]
        assert passed.setdefault(condition(expr, {}), own) == own, expr
