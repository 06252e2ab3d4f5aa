"""DuckDB binds these, and would fail on the first reading of every window."""

import pytest

from tests.support.answering import Base


def decision_on(condition, tmp_path):
    sql = f"CREATE QUERY q AS SELECT node FROM rain WHERE {condition} WINDOW TUMBLING (SIZE 30 SECONDS)"
    return Base(tmp_path / "base.sqlite").api.submit(0, sql)


@pytest.mark.parametrize(
    "condition",
    [
        "ts = INTERVAL '1 minute 30 seconds'",
        "ts % 60000 IN (INTERVAL 1 WEEK)",
        "mm IS DISTINCT FROM to_seconds(3)",
        "ts = DATE '2027-01-01'",
        "hour(ts::TIMESTAMP) > 6",
        "epoch_ms(ts) <> 5",
        "epoch_ms(ts) = INTERVAL 5 SECONDS",
        "pos = 1",
        "node = [1, 2]",
    ],
)
def test_a_cast_that_no_value_could_pass_is_refused(condition, tmp_path):
    assert "cannot be compared with" in str(decision_on(condition, tmp_path).reason)


@pytest.mark.parametrize(
    "condition",
    [
        "ts = INTERVAL 90 SECONDS",
        "epoch_ms(ts)::DATE = TIMESTAMP '1970-01-01' + INTERVAL (node) DAYS",
        "epoch_ms(ts) - epoch_ms(0) = INTERVAL '1 minute 30 seconds'",
        "TRY_CAST(ts AS DATE) IS NULL",
        "epoch_ms(ts) IN (WITH t AS (SELECT NULL AS d) FROM t UNION ALL SELECT epoch_ms(0))",
    ],
)
def test_one_that_some_could_is_admitted(condition, tmp_path):
    assert decision_on(condition, tmp_path).reason is None


@pytest.mark.parametrize("nan", ["'NaN'::DOUBLE", "(0 / 0)"])
def test_a_nan_in_the_plan_neither_breaks_the_check_nor_hides_a_cast(nan, tmp_path_factory):
    assert decision_on(f"mm * {nan} > 1", tmp_path_factory.mktemp("good")).reason is None
    refused = decision_on(f"mm * {nan} > 1 AND pos = 1", tmp_path_factory.mktemp("bad"))
    assert "cannot be compared with" in str(refused.reason)
