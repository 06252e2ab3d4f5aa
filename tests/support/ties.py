"""Windows that are full of ties, and the ways in which a SELECT can be answered over one."""

from pathlib import Path
from random import Random

import numpy as np

from meshjoin.deployment import Deployment, Lookup
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.needed import needed
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.query.sandbox.process import ask
from meshjoin.scenario.model import Scenario, ScheduledQuery, Trace
from meshjoin.verify.question import understand
from meshjoin.verify.truth import Truth
from meshjoin.verify.values import beyond
from tests.support import catchments
from tests.support.mesh import summary

CREWS = Lookup(("catchment", "crew"), ((2, "D"), (1, "B"), (None, "C"), (1, "A"), (2, "A"), (1, "B")))
BASIN = Deployment(
    catchments.BASIN.settings, catchments.STATIONS, lookups={**catchments.LOOKUPS, "crews": CREWS}
)
WET = {1: (90, 100), 3: (90, 100), 5: (90, 100), 2: (970, 990), 4: (970, 990), 6: (275, 290)}
JOIN = "FROM rain r JOIN soil s ON r.ts = s.ts WHERE r.mm > 8 AND s.saturation > 95"


def answerer_of(select):
    return Answerer(plan_query(summary("q", select), BASIN), BASIN)


def tied_window(random, dry=()):
    """Each sensor has one of two values, at some of three moments. Those that are `dry` add many zeros."""
    wet = [
        (n, ts, random.choice(WET[n])) for n in WET for ts in (1_000, 2_000, 3_000) if random.random() < 0.8
    ]
    return catchments.readings(*wet, *((node, ts, 0) for node in dry for ts in range(4_000, 4_300)))


def rows_of(table):
    return list(zip(*(column.to_pylist() for column in table.columns), strict=True))


def are_same(one, other):
    return not beyond(one, other) and not beyond(other, one)


def over_shuffled_tables(answerer, readings, random):
    prepared = answerer.prepared
    tables = answerer.sandbox._tables(prepared.tables, readings, None)
    shuffled = {n: t.take(np.array(random.sample(range(len(t)), len(t)), int)) for n, t in tables.items()}
    return rows_of(ask("run", prepared.untied or prepared.select, shuffled))


def from_the_mesh(answerer, readings):
    """From what the most frugal strategy brings to the base."""
    if answerer.query.over_partials:
        return rows_of(answerer.answer(answerer.sandbox.no_readings, answerer.joins[0].partials(readings)))
    return rows_of(answerer.answer(needed(answerer.joins, readings)))


def by_the_verifier(select, readings):
    own = {node: readings.indexes == node for node in WET}
    traces = {node: Trace(readings.ts[at], readings.values[at].astype(np.int32)) for node, at in own.items()}
    query = ScheduledQuery("q", summary("q", select))
    truth = Truth(Scenario(Path(), BASIN, 0, frozenset(), (query,), (), None, traces), None)
    return truth.window_rows(truth.meaning_of(understand(query, BASIN.settings)), 0)


def check_one_answer(select):
    """Whatever the order of the tables' rows, whatever else has reached the base, and for the verifier."""
    random, answerer = Random(select), answerer_of(select)
    assert not answerer.open_tie()
    for dry in (), (1,), (2,):
        readings = tied_window(random, dry)
        rows = rows_of(answerer.answer(readings))
        assert are_same(rows, from_the_mesh(answerer, readings))
        for _ in range(2):
            assert are_same(rows, over_shuffled_tables(answerer, readings, random))
    assert are_same(rows, by_the_verifier(select, readings))
