"""Windows that are answered together have the rows that the base gives for each alone."""

from random import Random

import numpy as np
import pytest

from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.boxes import Readings
from meshjoin.query.model import QueryError
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.rehearsal.record import Record
from meshjoin.rehearsal.windows import Windows
from meshjoin.scenario.measurements import Measurements
from tests.query.pushdown.basin import DEPLOYMENT, STATIONS, chosen, plan, random_readings, rows_of
from tests.query.pushdown.random_sql import RandomSql

SHAPES = "TUMBLING (SIZE 30 SECONDS)", "HOPPING (SIZE 50 SECONDS, ADVANCE BY 20 SECONDS)"
END_MS = 180_000


def readings_with_a_silence(random):
    parts = [random_readings(random) for _ in range(6)]
    parts = [
        each._replace(ts=each.ts * 5_000 + 30_000 * at) for at, each in enumerate(parts) if at not in (2, 3)
    ]
    rows = Readings(*map(np.concatenate, zip(*parts, strict=True)))
    return chosen(rows, np.lexsort((rows.ts, rows.indexes)))


def record_of(readings):
    def load(table, day):
        own = chosen(readings, np.array([each.kind == table.name for each in STATIONS])[readings.indexes])
        return Measurements(np.array([each.node for each in STATIONS])[own.indexes], own.ts, own.values)

    return Record(DEPLOYMENT, load, lambda _: (0, END_MS))


def check(query, random):
    """Returns whether the windows were answered together."""
    answerer, readings, steps = Answerer(query, DEPLOYMENT), readings_with_a_silence(random), []
    [answers] = Windows(answerer, record_of(readings), (0, END_MS), lambda: steps.append(1)).answers()
    assert len(answers.spans) >= 6
    for at, (start_ms, end_ms) in enumerate(answers.spans):
        try:
            alone = answerer.answer(chosen(readings, (start_ms <= readings.ts) & (readings.ts < end_ms)))
        except QueryFailed as failure:
            assert answers.failures[at].reason == failure.reason
        else:
            assert at not in answers.failures
            assert rows_of(answers.rows.filter(answers.window == at), False) == rows_of(alone, False), (
                query.sql
            )
    return len(steps) == 1


@pytest.mark.parametrize("seed", range(4))
def test_random_queries(seed):
    random, together = Random(seed), []
    while len(together) < 40:
        try:
            query = plan(RandomSql(random).select(), random.choice(SHAPES))
        except QueryError:
            continue
        together.append(check(query, random))
    assert sum(together) >= 36


@pytest.mark.parametrize(
    "select",
    [
        "SELECT count(*) AS n, max(mm) FROM rain",
        "SELECT count(*) FROM nodes",
        "SELECT n.node, count(r.ts) FROM nodes n LEFT JOIN rain r USING (node) GROUP BY ALL",
        "SELECT node, mm - lag(mm) OVER (PARTITION BY node ORDER BY ts) AS d FROM rain QUALIFY d > 0",
        "SELECT DISTINCT ON (node) node, mm FROM rain ORDER BY node, ts DESC",
        "SELECT node, arg_max(mm, ts), first(mm), list(mm) FROM rain GROUP BY node",
        "SELECT node, mm FROM rain ORDER BY mm LIMIT 2 OFFSET 1",
        "SELECT node, mm FROM rain ORDER BY mm LIMIT 50 PERCENT",
        "SELECT r.node, s.node, s.temp FROM rain r ASOF JOIN soil s ON r.zone = s.zone AND r.ts >= s.ts",
        "SELECT zone, name, sum(mm) FROM rain GROUP BY CUBE (zone, name)",
        "SELECT node FROM rain WHERE mm > (SELECT avg(mm) FROM rain)",
        "SELECT zone FROM nodes WHERE zone NOT IN (SELECT zone FROM river)",
        "SELECT zone, crew FROM rain FULL JOIN crews USING (zone)",
        "SELECT zone FROM limits EXCEPT SELECT zone FROM rain",
        "WITH rain AS (SELECT node, 2 * mm AS mm FROM rain) SELECT node, sum(mm) FROM rain GROUP BY node",
        "WITH RECURSIVE t(n) AS (SELECT count(*) FROM rain UNION SELECT n // 2 FROM t) SELECT n FROM t",
        'SELECT r, ts AS began, 1 AS "rehearsed window" FROM rain r',
        "SELECT * FROM rain r, unnest([1, 2]) -- a remark",
        "SELECT node, median(mm), epoch_ms(max(ts)) FROM rain GROUP BY node",
    ],
)
@pytest.mark.parametrize("shape", SHAPES)
def test_what_a_subquery_may_get_wrong(select, shape):
    check(plan(select, shape), Random(select))


def test_a_window_that_fails_spoils_no_other():
    select = "SELECT CASE WHEN min(ts) // 30000 = 1 THEN error('wet') ELSE count(*) END FROM rain"
    assert not check(plan(select), Random(1))
