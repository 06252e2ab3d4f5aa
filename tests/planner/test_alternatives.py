import pytest

from meshjoin.lab.bench.mixtures import mixture
from meshjoin.lab.bench.suite import Options
from meshjoin.planner.alternatives import weigh
from meshjoin.planner.placement import place
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.wording import where
from meshjoin.planner.workload import Workload
from meshjoin.query.pushdown.driver import plan_query
from tests.stories.mesh import deployment_of, query, summary

DEPLOYMENT = deployment_of("base", "rain " * 20, "soil " * 20, burst=20)
TOTAL = query("total", select="sum(r.mm * s.saturation)", where="TRUE", size_s=300)


def weighed(*queries, strategy=Strategy.AUTO):
    """The only block of the first."""
    planned = {number: plan_query(sql, DEPLOYMENT) for number, sql in enumerate(queries)}
    [block] = weigh(Workload(DEPLOYMENT), planned, strategy, 30_000, 0)
    return block["why"], {each["where"]: each for each in block["alternatives"]}


def test_the_reason_gives_the_price_of_the_next_best_way():
    why, ways = weighed(TOTAL)
    chosen, rival = ways["in the mesh, from digests"], ways["at the base, from filtered readings"]
    assert (chosen["verdict"], rival["verdict"]) == ("chosen", "possible")
    assert f"from filtered readings, would send {rival['bits'] / chosen['bits'] - 1:.0%} more bits" in why


def test_a_way_that_does_not_fit_is_named():
    why, ways = weighed(query(size_s=300))
    assert ways["in the mesh, from readings"]["verdict"] == "does not fit"
    assert "It does not fit in the mesh, from readings" in why


def test_readings_that_another_query_brings_home_are_joined_there():
    listings = (summary(table, f"SELECT * FROM {table}") for table in ("rain", "soil"))
    why, ways = weighed(TOTAL, *listings)
    assert "in any case" in why and list(ways) == ["at the base, from filtered readings"]


def test_a_forced_strategy_is_given_as_the_reason():
    why, ways = weighed(TOTAL, strategy=Strategy.PATH)
    assert "strategy path" in why and ways["at the base, from filtered readings"]["verdict"] == "not allowed"
    assert weighed(TOTAL, strategy=Strategy.SHIP_ALL) == ("The strategy ship-all allows no other way.", {})


@pytest.mark.parametrize("number", range(1, 5))
def test_the_way_that_is_called_chosen_is_the_one_that_runs(number):
    scenario = mixture(number, 1, Options(nodes=20)).scenario()
    workload = Workload(scenario.deployment)
    queries = {at: plan_query(each.sql, scenario.deployment) for at, each in enumerate(scenario.queries)}
    for strategy in (Strategy.AUTO, Strategy.AT_BASE, Strategy.PATH):
        for (query_id, at), placement in place(workload, queries, strategy, 30_000).items():
            block = weigh(workload, queries, strategy, 30_000, query_id)[at]
            chosen = [each["where"] for each in block["alternatives"] if each["verdict"] == "chosen"]
            assert block["why"] and chosen == [where(placement)]
