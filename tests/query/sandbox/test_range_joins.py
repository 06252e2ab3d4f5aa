"""Joins by distance keep their NULLs, against rows that are worked out with no SQL."""

import math
from random import Random

import numpy as np
import pytest

from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.boxes import Readings
from meshjoin.query.sandbox.process import QueryFailed
from tests.query.pushdown.basin import DEPLOYMENT, STATIONS, plan, random_readings
from tests.support.known_issues import known_issue, promised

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


@known_issue("subquery-in-an-outer-join-fails")
def test_an_outer_join_with_a_subquery_in_its_condition_is_answered():
    query = plan("""
        SELECT c.name FROM rain a
        RIGHT JOIN crews b ON a.zone = b.zone AND a.mm * a.mm > (SELECT max(warn) FROM limits)
        JOIN rain c ON b.zone <= c.zone WHERE c.mm < b.size * c.x""")
    try:
        assert len(Answerer(query, DEPLOYMENT).answer(random_readings(Random(0))))
    except QueryFailed as failure:
        assert "vector" in failure.reason and len(failure.reason) < 200
        promised(False, failure)
