"""A join that ignores repeats gives the same rows from one reading of each station as from all of them."""

from collections import Counter
from random import Random

import pytest

from meshjoin.query.answers.answerer import Answerer
from tests.query.pushdown.basin import DEPLOYMENT, answer, plan, random_readings

THREE = "FROM rain g JOIN soil p ON ST_DWithin(g.pos, p.pos, 5) JOIN rain w ON ST_DWithin(p.pos, w.pos, 7)"
PLACES = f"SELECT DISTINCT w.node, p.node AS probe {THREE}"


def bag(table):
    return Counter(zip(*(column.to_pylist() for column in table.columns), strict=True))


@pytest.mark.slow_after(4)
@pytest.mark.parametrize(
    ("select", "thinned"),
    [
        (f"{PLACES} WHERE g.mm > 0.1 AND saturation >= 0.1 AND w.mm > g.mm", "gpw"),
        (f"{PLACES} WHERE w.mm <= g.mm AND w.mm BETWEEN 0.1 AND 2 AND temp < saturation", "gpw"),
        (f"{PLACES} WHERE g.ts < p.ts AND w.mm >= 2 * w.bank", "gpw"),
        (f"{PLACES} WHERE w.mm < 1 - g.mm", "pw"),
        (f"{PLACES} WHERE w.mm > g.mm AND w.mm < saturation", "gp"),
        (f"{PLACES} WHERE w.mm > g.mm AND w.ts < g.ts", "p"),
        (f"{PLACES} WHERE w.mm = g.mm", "p"),
        (f"{PLACES} WHERE w.mm > g.mm OR temp > 50", ""),
        (f"{PLACES} JOIN limits l ON l.zone = w.zone AND w.mm > l.warn ORDER BY probe", "gpw"),
        (f"SELECT w.zone, count(DISTINCT p.node) {THREE} WHERE w.mm > g.mm GROUP BY ALL", "gpw"),
        (
            f"SELECT w.zone, max(temp) AS t, min(g.bank) {THREE} WHERE w.mm > g.mm GROUP BY 1 HAVING t > 1",
            "gw",
        ),
        (f"SELECT w.node {THREE} GROUP BY w.node HAVING count(DISTINCT g.ts) > 3", "pw"),
        (f"SELECT DISTINCT w.mm AS wet, p.node {THREE} WHERE w.mm > g.mm", "gp"),
        (f"SELECT DISTINCT w.mm AS wet, p.node {THREE} WHERE wet > g.mm", ""),
        (f"SELECT w.node, p.node AS probe {THREE}", ""),
        (f"SELECT w.node, count(*) {THREE} GROUP BY 1", ""),
        (f"SELECT w.node, count(p.node), count(DISTINCT g.node) {THREE} GROUP BY 1", ""),
        (f"SELECT w.node, sum(g.bank) {THREE} GROUP BY 1", ""),
        (f"SELECT w.node, len(max(g.bank, 20)) {THREE} GROUP BY 1", ""),
        (f"SELECT DISTINCT w.node, count(*) OVER () {THREE}", ""),
        (f"SELECT DISTINCT p.* EXCLUDE (pos) {THREE}", ""),
        (f"SELECT DISTINCT w.node {THREE} WHERE EXISTS (FROM river v WHERE v.ts > g.ts AND level > 1)", ""),
    ],
)
def test_the_rows_are_those_of_the_whole_join(select, thinned):
    answerer, random = Answerer(plan(select), DEPLOYMENT), Random(1)
    assert "".join(sorted(source.alias for source in answerer.thinned_sources)) == thinned
    answers = []
    for _ in range(12):
        readings = random_readings(random)
        answers.append(bag(answer(select, readings)))
        assert bag(answerer.answer(readings)) == answers[-1]
    assert any(each != answers[0] for each in answers)
