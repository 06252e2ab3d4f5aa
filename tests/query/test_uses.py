"""A digest is as small as the join allows, and gives what the readings give."""

from random import Random

import pytest

from meshjoin.digest import EXACT, GREATEST, LEAST, SUM
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.cost import cost_of
from meshjoin.query.logical import Extremes, Matches, Pairs
from meshjoin.query.pushdown.driver import plan_query
from tests.support.offline import as_tuples
from tests.support.rolling import DEPLOYMENT, SELECTS, Sensor, readings_of, sql_of

ENDS = LEAST | GREATEST


def answerer_of(name, size_s=120):
    return Answerer(plan_query(sql_of(name, size_s, 60), DEPLOYMENT), DEPLOYMENT)


@pytest.mark.parametrize(
    ("name", "uses"),
    [
        ("bit", ((0,), (0, 0))),
        ("peak", ((GREATEST,), (0, LEAST))),
        ("range", ((0, ENDS), (ENDS, 0))),
        ("two peaks", ((LEAST,), (GREATEST, EXACT))),
        ("near", ((EXACT,), (EXACT, 0))),
        ("signed", ((LEAST,), (ENDS, 0))),
        ("sums", ((SUM,), (SUM, 0))),
        ("ends", ((ENDS,), (SUM | ENDS, 0))),
        ("product", ((0,), (EXACT, SUM | GREATEST))),
        ("bag", ((EXACT,), (SUM, EXACT))),
        ("listing", ((GREATEST,), (0, LEAST))),
    ],
)
def test_a_digest_has_no_more_than_the_join_needs(name, uses):
    assert answerer_of(name).joins[0].uses == uses


@pytest.mark.parametrize("name", sorted(SELECTS.keys() - {"listing"}))
def test_digests_give_the_rows_that_the_sql_gives_over_the_readings(name):
    answerer, answers = answerer_of(name), set()
    [join] = answerer.joins
    for seed in range(25):
        random = Random(seed)
        sensors = [Sensor(node, random, 120_000) for node in range(1, 10)]
        readings = readings_of(sensors, random.choice((0, 90_000)), 120_000)
        partials = join.of_digests(join.digests(0, readings), join.digests(1, readings), slice(None))
        rows = as_tuples(answerer.answer(readings, partials))
        assert rows == as_tuples(answerer.answer(readings))
        answers.add(repr(rows))
    assert len(answers) > 3


def test_the_base_joins_the_readings_of_a_long_window_by_digests_too(monkeypatch):
    answerer, sensors = answerer_of("sums", 3_600), [Sensor(n, Random(n), 3_600_000) for n in range(1, 10)]
    readings = readings_of(sensors, 0, 3_600_000)
    monkeypatch.setattr("meshjoin.query.join.MOST_PAIRS", 100_000)
    partials = answerer.joins[0].partials(readings)
    assert as_tuples(answerer.answer(readings, partials)) == as_tuples(answerer.answer(readings))
    sums, bag = (cost_of(answerer_of(name, 86_400), DEPLOYMENT) for name in ("sums", "bag"))
    assert sums.time_s < 1 < 5 < bag.time_s


def test_only_a_rolling_join_has_a_flag_for_each_pair():
    results = [plan_query(sql_of("range", size_s, 60), DEPLOYMENT).blocks[0].result for size_s in (60, 120)]
    assert results == [Matches(), Pairs()]


def extremes_of(terms, where):
    select = f"SELECT w.node, {terms} FROM rain r JOIN well w ON ST_DWithin(r.pos, w.pos, 150) WHERE {where}"
    sql = f"CREATE QUERY q AS {select} GROUP BY 1 WINDOW HOPPING (SIZE 2 MINUTES, ADVANCE BY 1 MINUTE)"
    return Answerer(plan_query(sql, DEPLOYMENT), DEPLOYMENT)


@pytest.mark.parametrize(
    ("terms", "uses"),
    [
        ("max(r.mm)", ((GREATEST,), (LEAST, 0))),
        ("max(r.mm - w.depth), min(w.depth)", ((GREATEST,), (LEAST, 0))),
        ("min(r.mm)", ((EXACT,), (LEAST, 0))),
        ("max(r.mm), count(*)", ((EXACT,), (EXACT, 0))),
        ("max(r.mm) + 0 * count(r.mm)", ((EXACT,), (EXACT, 0))),
    ],
)
def test_minima_and_maxima_need_no_bag_unless_matches_are_counted(terms, uses):
    assert extremes_of(terms, "r.mm > 3 OR w.depth < -2").joins[0].uses == uses


@pytest.mark.parametrize(
    "where",
    [
        "r.mm > 2 OR w.depth < -2",
        "r.mm > w.depth + w.flow",
        "abs(r.mm - w.depth) > 2 AND w.flow > -9",
        "abs(r.mm - w.depth) < 1",
        "r.mm * w.crest > w.depth",
    ],
)
@pytest.mark.parametrize(
    "terms",
    [
        "max(r.mm)",
        "min(r.mm), max(w.depth)",
        "max(r.mm - w.depth), min(w.depth)",
        "max(r.mm * w.depth)",
        "min(w.depth + r.crest)",
    ],
)
def test_and_their_digests_give_the_rows_that_the_sql_gives(terms, where):
    [join] = (answerer := extremes_of(terms, where)).joins
    assert isinstance(join.block.result, Extremes)
    for seed in range(8):
        readings = readings_of(
            [Sensor(node, Random(9 * seed + node), 120_000) for node in range(1, 10)], 0, 120_000
        )
        partials = join.of_digests(join.digests(0, readings), join.digests(1, readings), slice(None))
        assert as_tuples(answerer.answer(readings, partials)) == as_tuples(answerer.answer(readings))
