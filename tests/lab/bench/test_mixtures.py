from dataclasses import replace

import pytest

from meshjoin.lab.bench import mixtures
from meshjoin.lab.bench.case import Figures
from meshjoin.lab.bench.runner import STUDIES, Bench
from meshjoin.lab.bench.suite import Options
from meshjoin.planner.strategy import Strategy
from meshjoin.query.pushdown.driver import plan_query


def test_a_mixture_keeps_its_joins_and_windows_while_the_seed_changes_its_map():
    one, other = (mixtures.mixture(2, seed, Options()).scenario() for seed in (1, 2))
    assert one.queries == other.queries and one.deployment.stations != other.deployment.stations


def test_the_mixtures_are_valid_and_have_weak_filters_and_odd_windows():
    scenarios = [mixtures.mixture(n, 1, Options(nodes=20)).scenario() for n in range(1, 11)]
    queries = [plan_query(each.sql, s.deployment) for s in scenarios for each in s.queries]
    assert any("mm >= 0" in query.sql for query in queries)
    assert any(query.size_ms % query.advance_ms for query in queries)
    assert any(query.size_ms == query.advance_ms and query.size_ms % 30_000 for query in queries)


def test_auto_is_set_against_the_best_mean_and_a_miss_or_a_broken_promise_shows():
    days = {"auto": (470, 470), "path": (600, 380), "at-base": (500, 500)}
    outcomes = {
        (1, strategy, seed): Figures((), each, 1, 1, 1, 1, 1, ("somewhere",))
        for strategy, own in days.items()
        for seed, each in enumerate(own)
    }
    outcomes[1, "path", 0] = replace(outcomes[1, "path", 0], problems=("a wrong row",))
    each, overall = mixtures.tables(outcomes)
    assert each.cells[0][1:] == ["470", "490", "500", "-6.0% MISS", "1 somewhere"]
    assert overall.cells == [["1", "1", "-6.0%", "-6.0%", "6", "1"]]


@pytest.mark.slow
def test_a_mixture_is_simulated_and_verified():
    options = Options(strategies=(Strategy.AUTO, Strategy.SHIP_ALL), nodes=20, minutes=3, quick=True)
    bench = Bench([STUDIES["mixtures"]], options)
    assert len(list(bench.run())) == 2 and not bench.problems
    assert "\n| 1 (" in bench.markdown()
