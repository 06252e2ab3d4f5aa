"""What is admitted of a drawn workload keeps every promise. journal/checks/drawn-workloads.md has more."""

from dataclasses import replace

import pytest

from meshjoin.deployment import Hardware
from meshjoin.emulator.virtual import Simulation, simulate
from meshjoin.planner.admission import objections
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.verify.verdict import verify
from tests.planner.drawn import FIRST_TIGHT_SEED, drawn_workload
from tests.planner.drawn_trials import draw, play
from tests.support.known_issues import known_issue, promised


def budgets_exceeded(seed, longest_s, names, folder, battery_j=Hardware.battery_j):
    """By some queries of a workload on 900 nodes."""
    scenario = drawn_workload(seed, folder, nodes=900, longest_s=longest_s)
    settings = scenario.deployment.settings
    settings = replace(settings, hardware=replace(settings.hardware, battery_j=battery_j))
    deployment = replace(scenario.deployment, settings=settings)
    queries = [plan_query(query.sql, deployment) for query in scenario.queries if query.name in names]
    found = objections(Workload(deployment), Mesh.mapped(deployment), queries, Strategy.AUTO)
    return [each.budget for each in found]


@pytest.mark.parametrize("seed", [1, 2, 3, *range(FIRST_TIGHT_SEED, FIRST_TIGHT_SEED + 5)])
def test_what_is_admitted_is_complete_in_time_and_lasts_the_season(seed, tmp_path):
    scenario = drawn_workload(seed, tmp_path / "scenario", nodes=25, longest_s=120)
    simulate(scenario, tmp_path / "run", "auto", seed)
    verdict = verify(scenario, tmp_path / "run")
    assert verdict.ok, "\n".join(map(str, verdict.violations))
    assert verdict.delivery.complete_at_first == verdict.delivery.windows
    assert verdict.delivery.windows or seed >= FIRST_TIGHT_SEED


def test_totals_that_outgrow_the_relays_of_a_large_mesh_are_refused_for_energy(tmp_path):
    """On nodes of 8 KB they are on time, and the first battery lasts 164 days."""
    assert budgets_exceeded(904, 600, {"q0", "q1"}, tmp_path) == ["energy"]


def test_probes_that_one_query_keeps_awake_are_priced_for_what_they_send_to_another(tmp_path):
    """Alone, q3 would let them sleep. Beside q0 the first battery lasts 124 days, with no rain."""
    assert budgets_exceeded(909, 300, {"q0", "q2", "q3"}, tmp_path) == ["energy"]


def test_queries_that_fit_the_mean_season_but_not_a_wet_one_are_refused(tmp_path):
    """In steady rain the first battery lasts 175 days."""
    assert budgets_exceeded(954, 600, {"q0", "q1", "q2"}, tmp_path) == ["energy", "air time"]


@pytest.mark.parametrize(("radio_mw", "budgets"), [(0.16, ["energy"]), (0.4, [])])
def test_a_rolling_join_that_is_seldom_due_is_priced_for_sending_every_pair(radio_mw, budgets, tmp_path):
    """Over an hour, the hottest radio draws 0.17 mW."""
    battery_j = (Hardware.idle_mw + radio_mw) * 180 * 86.4
    assert budgets_exceeded(942, 600, {"q0"}, tmp_path, battery_j) == budgets


def test_a_mesh_that_speaks_twice_an_hour_lasts_the_season_on_small_batteries(tmp_path):
    """It has no wear to even out in the rounds between. Orders for that took 200 times the price."""
    scenario = drawn_workload(1102, tmp_path / "scenario")
    settings = scenario.deployment.settings
    settings = replace(settings, hardware=replace(settings.hardware, battery_j=6_000))
    deployment = replace(scenario.deployment, settings=settings)
    scenario = replace(scenario, deployment=deployment, queries=scenario.queries[1:])
    simulate(scenario, tmp_path / "run", "auto", 1)
    verdict = verify(scenario, tmp_path / "run")
    assert verdict.delivery.windows and verdict.energy.days > 180


def test_a_quiet_mesh_on_a_slow_radio_does_not_spend_its_season_on_orders(tmp_path):
    scenario = drawn_workload(1253, tmp_path / "scenario", for_s=3_360)
    simulate(scenario, tmp_path / "run", "auto", 1253)
    verdict = verify(scenario, tmp_path / "run")
    assert verdict.delivery.windows
    assert verdict.ok, verdict.violations


@pytest.mark.parametrize("seed", [5103, 6048])
def test_a_quiet_mesh_is_priced_for_the_repairs_that_bursts_of_loss_take(seed, tmp_path):
    """Without that price, the first battery lasts 172 and 175 days."""
    _, verdict = play(draw(seed, tmp_path), tmp_path / "run")
    assert verdict.ok, verdict.violations


def test_so_is_one_whose_bursts_show_only_after_its_query_is_admitted(tmp_path):
    _, verdict = play(draw(5059, tmp_path), tmp_path / "run")
    assert all("days of a season" in each.detail for each in verdict.violations), verdict.violations
    promised(verdict.ok, verdict.violations)


def test_a_mesh_on_steady_links_is_priced_for_a_fetch_from_the_logs(tmp_path):
    _, verdict = play(draw(6110, tmp_path), tmp_path / "run")
    assert verdict.delivery.windows
    promised(verdict.energy.days >= 180, verdict.energy.days)


@pytest.mark.parametrize(("seed", "budget"), [(6141, "energy"), (8105, "air time")])
def test_bursts_of_seconds_take_air_time_and_drain_nodes_that_send_nothing(seed, budget, tmp_path):
    """With every query admitted, the first lasts 132 days, and the second has windows ten minutes late."""
    simulation = Simulation(draw(seed, tmp_path).scenario, tmp_path / "run", "auto", seed)
    simulation.run_until(240_000)
    reasons = [each.reason for each in simulation.base.catalog.records if each.reason]
    assert any(each.startswith(budget) and "failing in bursts" in each for each in reasons), reasons


@pytest.mark.parametrize("seed", [8021, 8124])
def test_a_small_mesh_has_room_for_orders_over_links_that_are_a_little_worse_than_they_look(seed, tmp_path):
    _, verdict = play(draw(seed, tmp_path), tmp_path / "run")
    assert verdict.ok, verdict.violations


@known_issue("spells-feed-on-their-own-news")
def test_a_slow_mesh_whose_queries_are_all_refused_lasts_the_season_in_bursts_of_loss(tmp_path):
    for seed in 9082, 9136:
        records, verdict = play(draw(seed, tmp_path), tmp_path / str(seed))
        assert not any(each.admitted for each in records)
        promised(verdict.energy.days >= 180, verdict.energy.days)


def test_what_only_just_fits_a_slow_radio_on_steady_links_lasts_the_season(tmp_path):
    _, verdict = play(draw(10174, tmp_path), tmp_path / "run")
    assert verdict.delivery.windows
    assert verdict.energy.days >= 180
