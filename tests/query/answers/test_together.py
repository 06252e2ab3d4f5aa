"""Versions of a window that are answered together have the rows that each gives alone."""

from random import Random

import numpy as np
import pytest

from meshjoin.query.answers import together
from meshjoin.query.answers.derived import Input, InputRows, answerer_of, plan_derived, windows_read
from meshjoin.query.boxes import Readings
from meshjoin.query.sandbox.process import QueryFailed
from tests.query.pushdown.basin import DEPLOYMENT, plan, random_readings, rows_of

FALLEN = plan("SELECT node, sum(mm) AS mm, min(ts) AS first FROM rain GROUP BY node")
FRAGILE = plan("SELECT CASE WHEN max(mm) = 20 THEN error('wet') ELSE max(mm) END AS mm FROM rain")
WINDOW = "WINDOW HOPPING (SIZE 90 SECONDS, ADVANCE BY 30 SECONDS)"


def answer_window(answerer, readings, end_ms):
    """As the base answers it: each input's windows one by one, and then the query."""
    if not answerer.inputs:
        return answerer.answer(readings)
    start_ms, given = answerer.query.windows.first_ending_from(end_ms), {}
    for name, each in answerer.inputs.items():
        given[name] = []
        for from_ms, until_ms in windows_read(each.query, start_ms, end_ms):
            is_within = (each.reach_ms(from_ms) <= readings.ts) & (readings.ts < until_ms)
            own = Readings(*(column[is_within] for column in readings))
            given[name].append(InputRows(from_ms, until_ms, answer_window(each, own, until_ms)))
    return answerer.combine(start_ms, end_ms, given)


def reader(select, query):
    return plan_derived(f"CREATE QUERY r AS {select} {WINDOW}", [Input("q", query.sql)], DEPLOYMENT)


@pytest.mark.parametrize(
    ("make", "may_fail"),
    [
        (lambda: plan("SELECT node, max(ts), sum(mm) FROM rain GROUP BY node", WINDOW[7:]), False),
        (lambda: plan(FRAGILE.select, WINDOW[7:]), True),
        (lambda: reader("SELECT q.*, w.* FROM q, this_window w", FALLEN), False),
        (lambda: reader("SELECT sum(mm) FROM q", FRAGILE), True),
    ],
)
def test_each_version_has_its_own_rows_or_its_own_failure(make, may_fail):
    answerer, random = answerer_of(make(), DEPLOYMENT), Random(1)
    taken, *others = map(random_readings, [random] * 13)
    taken = taken._replace(ts=30_000 + 15_000 * taken.ts)
    values = np.array([np.resize(each.values, taken.values.shape) for each in others])
    answers = together.answer_versions(answerer, taken, values, 120_000)
    assert len(answers.rows) and bool(answers.failures) == may_fail
    for at, readings in enumerate(taken._replace(values=each) for each in values):
        if at in answers.failures:
            with pytest.raises(QueryFailed, match="wet"):
                answer_window(answerer, readings, 120_000)
        else:
            alone = answer_window(answerer, readings, 120_000)
            assert rows_of(answers.rows.filter(answers.window == at), False) == rows_of(alone, False)
