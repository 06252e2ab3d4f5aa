"""A cast is tried on the most extreme readings of the past season."""

from dataclasses import replace

import pytest

from meshjoin.base.catalog.planning import plan_and_price
from meshjoin.deployment import History
from tests.support.mesh import deployment_of, summary


def flaw_in(value, *tenths):
    past = History([1, 2, 1, 2], [0, 0, 60_000, 60_000], (tenths,))
    deployment = replace(deployment_of("base", "rain rain soil"), history={"rain": past})
    return plan_and_price(summary("q", f"SELECT {value} FROM rain"), deployment).flaw


@pytest.mark.parametrize(("value", "tenths"), [("mm::TINYINT", 2_000), ("mm::UINTEGER", -10)])
def test_a_cast_that_a_reading_of_the_past_season_fails_is_refused(value, tenths):
    assert "TRY_CAST" in str(flaw_in(value, 0, 5, tenths, 5))


@pytest.mark.parametrize("value", ["mm::TINYINT", "sum(mm)::TINYINT", "TRY_CAST(9 * mm AS TINYINT)"])
def test_but_none_that_only_made_up_readings_would_fail(value):
    assert not flaw_in(value, 0, 900, 1_000, 5)


@pytest.mark.parametrize(
    "value",
    [
        "regr_slope(mm, ts)::DECIMAL(9, 1)",
        "(sum(mm) / (max(ts) - min(ts)))::INTEGER",
        "count(*) - 3 AS mm_or_more, mm_or_more::UINTEGER",
        "(ts - 1000)::UBIGINT",
    ],
)
def test_nor_one_that_fails_only_because_a_snapshot_has_one_reading_of_each_node(value):
    assert not flaw_in(value, 0, 900, 1_000, 5)


@pytest.mark.parametrize("other", ["sum(mm)::INTEGER", "max(ts)::BIGINT"])
@pytest.mark.parametrize("value", ["max(mm::TINYINT)", "min(CAST(mm AS TINYINT))"])
def test_a_cast_of_a_total_or_of_ts_hides_no_cast_of_a_reading(value, other):
    assert "TRY_CAST" in str(flaw_in(f"{other}, {value}", 0, 5, 2_000, 5))


def test_nor_is_its_own_failure_laid_at_that_ones_door():
    assert not flaw_in("max(mm::TINYINT), regr_slope(mm, ts)::DECIMAL(9, 1)", 0, 900, 1_000, 5)
    assert not flaw_in("(mm::TINYINT + ts - 1000)::UBIGINT", 0, 900, 1_000, 5)
