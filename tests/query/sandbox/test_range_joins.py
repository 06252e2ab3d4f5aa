"""Joins with no equality, which DuckDB has got wrong, against rows that are worked out in another way."""

import math
from random import Random

import numpy as np
import pytest

from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.together import answer_versions
from meshjoin.query.boxes import Readings
from tests.query.pushdown.basin import DEPLOYMENT, STATIONS, plan, random_readings, rows_of

PROBES = [at for at, each in enumerate(STATIONS) if each.kind == "soil"]
NEAR = "ST_DWithin(n.pos, s.pos, 3)"
OWN = "s.x >= n.x - 3 AND s.x <= n.x + 3 AND (n.x - s.x) ** 2 + (n.y - s.y) ** 2 <= 9"


@pytest.mark.parametrize("samples", [2, 400])
@pytest.mark.parametrize(
    ("join", "is_near"),
    [
        (f"SEMI JOIN soil s ON {NEAR}", True),
        (f"semi join soil s ON {OWN}", True),
        (f"WHERE EXISTS (FROM soil s WHERE {NEAR})", True),
        (f"ANTI JOIN soil s ON {NEAR}", False),
        (f"WHERE NOT EXISTS (FROM soil s WHERE {NEAR})", False),
    ],
)
def test_a_station_keeps_its_empty_cells(join, is_near, samples):
    indexes = np.repeat(PROBES, samples)
    readings = Readings(indexes, np.arange(len(indexes)), np.ones((len(indexes), 2), np.int64))
    answer = Answerer(plan(f"SELECT n.node, n.zone, n.name, n.bank FROM nodes n {join}"), DEPLOYMENT).answer(
        readings
    )
    assert sorted(tuple(row.values()) for row in answer.to_pylist()) == [
        (each.node, *each.static.values())
        for each in STATIONS
        if is_near == any(math.dist((each.x, each.y), (STATIONS[at].x, STATIONS[at].y)) <= 3 for at in PROBES)
    ]


TESTS = {
    "{}.zone >= (SELECT min(zone) + 1 FROM limits)": "{}.zone >= 1",
    "{}.zone IN (SELECT zone FROM limits WHERE zone = 1)": "{}.zone = 1",
    "a.zone + b.zone > (SELECT min(zone) + 1 FROM limits)": "a.zone + b.zone > 1",
}


@pytest.mark.parametrize("side", ["LEFT", "RIGHT", "FULL", "SEMI", "ANTI"])
@pytest.mark.parametrize("test", TESTS)
@pytest.mark.parametrize("end", ["", "ORDER BY c.x LIMIT 9"])
def test_a_subquery_in_an_outer_join_gives_the_rows_of_its_value(side, test, end):
    readings, count = random_readings(Random(0)), 0
    for table in "ab":
        given, expected = (
            Answerer(
                plan(f"""SELECT a.node, c.node, c.x FROM rain a
                    {side} JOIN crews b ON a.zone = b.zone AND {each.format(table)}
                    JOIN soil c ON a.zone <= c.zone {end}"""),
                DEPLOYMENT,
            )
            for each in (test, TESTS[test])
        )
        rows = rows_of(expected.answer(readings), False)
        assert rows_of(given.answer(readings), False) == rows
        together = answer_versions(given, readings, np.array([readings.values] * 2), given.query.size_ms)
        assert rows_of(together.rows.filter(together.window == 1), False) == rows
        count += len(rows)
    assert count


def test_and_one_that_had_failed_in_every_window_is_answered():
    query = plan("""
        SELECT c.name FROM rain a
        RIGHT JOIN crews b ON a.zone = b.zone AND a.mm * a.mm > (SELECT max(warn) FROM limits)
        JOIN rain c ON b.zone <= c.zone WHERE c.mm < b.size * c.x""")
    assert len(Answerer(query, DEPLOYMENT).answer(random_readings(Random(0))))
